// Turns standard messages into reports. It has no I/O and no clock.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <set>

#include "v2x/awareness_report.h"
#include "v2x/cpm_report.h"
#include "v2x/envelope.h"
#include "v2x/long_objects.h"
#include "v2x/motion.h"
#include "v2x/parts.h"
#include "v2x/poles.h"
#include "v2x/segments.h"

namespace harborline::v2x {

struct Translation {
  // A message is merged if it only tells of a sender whose lists are coming, and will go into those.
  enum Outcome : std::uint8_t { kReport, kSegment, kMerged, kRepeat, kOtherService, kUntimely, kRefused };
  enum Flaw : std::uint8_t { kMalformed, kWrongFormat, kUnusable };

  Outcome outcome = kRefused;
  std::optional<std::size_t> sender;  // Its place in the order of adding.
  Report report;
  bool is_list = true;       // Or else the report tells only of its sender.
  std::size_t left_out = 0;  // Objects beyond a report's limits.
  bool is_too_long = false;  // The list that it is a segment of has been given up.
  float farthest_m = 0;      // That any object reaches, with those.
  Flaw flaw = kMalformed;    // These two are of a refusal.
  std::string cause;
};

// An unbound sender is itself an object only if it has a size, so this fills in what it lacks.
void give_a_length(Report& report);

// For all the messages of one sender, whatever their station ids.
class SenderTranslator {
 public:
  // A message whose date it declines leaves no trace.
  using IsTimely = absl::FunctionRef<bool(WallTime date)>;

  // Without an outfit, it takes the format and the kind of station from the messages.
  explicit SenderTranslator(const std::optional<Outfit>& outfit);

  Translation translate(const Envelope& envelope, WallTime arrives, IsTimely is_timely);
  // Whether a list waits for a part that may never come. If so, call end_wait after
  // Parts::kLongestWait, with the time at which the message arrived.
  bool is_waiting() const { return parts_.is_waiting(); }
  std::optional<Translation> end_wait(WallTime part_came);

  const Outfit& outfit() const { return outfit_; }
  std::size_t incomplete_lists() const { return segments_.incomplete(); }
  bool knows_sensors() const { return knows_sensors_; }
  bool names_a_new_sensor() const { return cpms_.names_a_new_sensor(); }
  bool has_named_sensors() const { return cpms_.has_named_sensors(); }
  const HeaderCheck& header() const { return motion_.header(); }
  const std::set<std::string>& unknown_fields() const { return unknown_fields_; }
  bool has_unchecked_signature() const { return has_unchecked_signature_; }

 private:
  void translate_awareness(const Envelope& envelope, WallTime arrives, IsTimely is_timely,
                           Translation& result);
  cpm::Payload decode_cpm(const Envelope& envelope, Translation& result);
  // Its first containers are `inherited` from earlier parts.
  Report read_cpm(const cpm::Payload& payload, std::size_t inherited, const Envelope& envelope);
  void translate_cpm(const Envelope& envelope, WallTime arrives, IsTimely is_timely, Translation& result);
  void translate_sdsm(const Envelope& envelope, WallTime arrives, IsTimely is_timely, Translation& result);
  bool admits(WallTime date, IsTimely is_timely, Translation& result) const;
  void note_passed_on(WallTime date, WallTime arrives);
  void add_motion(const Envelope& envelope, Report& report);
  void note_pole(Report& part, bool is_scattered);
  void finish(Report report, Translation& result);

  Outfit outfit_;  // With the size that the sender tells, where none is enrolled.
  Size enrolled_size_;
  bool is_enrolled_;
  bool knows_sensors_ = false;
  bool has_unchecked_signature_ = false;  // Its last message.
  std::size_t json_messages_ = 0;
  std::set<std::string> unknown_fields_;
  Segments segments_;
  Parts parts_;
  Poles poles_;
  cpm::Containers heads_;  // Sensors and regions, from the unnumbered CPMs of the latest date.
  CpmReader cpms_;
  Motion motion_;
  LongObjects long_objects_;
  std::deque<WallTime> passed_on_;  // The dates of its latest lists.
  AwarenessReader awareness_;
  std::optional<Report> self_;        // What it last told of itself.
  std::optional<WallTime> stood_in_;  // The date of the last such report that went on since its last list.
  bool has_listed_ = false;
  std::optional<WallTime> list_came_;  // The last that makes a report. No other stands for its sender.
};

// For a capture, in which a station id is taken at its word and no signature is checked.
class Translator {
 public:
  // All of a sender's station ids are one sender. No id may be another's.
  void add_sender(const Outfit& outfit, std::span<const std::uint32_t> station_ids);

  Translation translate(ByteView message, WallTime arrives);
  // A list that has waited for its next part for as long as it may, by then, and when that time was up.
  std::optional<std::pair<Translation, WallTime>> take_overdue(WallTime now);
  const SenderTranslator& sender(std::size_t index) const { return senders_[index]; }
  std::size_t incomplete_lists(std::size_t index) const { return senders_[index].incomplete_lists(); }

 private:
  std::vector<SenderTranslator> senders_;
  absl::flat_hash_map<std::uint32_t, std::size_t> by_id_;
  std::deque<std::pair<WallTime, std::size_t>> waits_;
};

// The messages in which such a sender would send the report. Throws Error for Orange's format, which is only
// read, and for a date that the format can't give.
std::vector<Bytes> messages_of(const Report& report, const Outfit& outfit, std::uint32_t station_id);

}  // namespace harborline::v2x
