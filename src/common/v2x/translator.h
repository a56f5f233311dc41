// Turns the standard messages of known senders into reports. It has no I/O and no clock.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "v2x/cpm_report.h"
#include "v2x/motion.h"
#include "v2x/segments.h"

namespace harborline::v2x {

// No transport of these messages carries more than Orange's JSON for 255 objects.
inline constexpr std::size_t kMaxMessageBytes = 256 << 10;

struct Translation {
  enum Outcome : std::uint8_t { kReport, kSegment, kRepeat, kRefused };

  Outcome outcome = kRefused;
  std::optional<std::size_t> sender;  // Its place in the order of adding.
  Report report;
  std::size_t left_out = 0;  // Objects beyond a report's limits.
  std::string cause;         // Of a refusal.
};

class Translator {
 public:
  // All of a sender's station ids are one sender. No id may be another's.
  void add_sender(const Outfit& outfit, std::span<const std::uint32_t> station_ids);

  Translation translate(ByteView message, WallTime arrives);
  std::size_t incomplete_lists(std::size_t sender) const { return senders_[sender].segments.incomplete(); }

 private:
  struct Sender {
    Outfit outfit;
    Segments segments;
    CpmReader cpms;
    Motion motion;
    std::deque<WallTime> passed_on;  // The dates of its latest reports.
  };

  Sender& identify(std::uint32_t station_id, std::initializer_list<Format> formats, Translation& result);
  void translate_cpm(cpm::Payload payload, Sender& sender, Translation& result);
  void translate_bytes(ByteView message, WallTime arrives, Translation& result);
  static void finish(Report report, Sender& sender, Translation& result);

  std::vector<Sender> senders_;
  absl::flat_hash_map<std::uint32_t, std::size_t> by_id_;
};

// The messages in which such a sender would send the report. Throws Error for Orange's format, which is only
// read, and for a date that the format can't give.
std::vector<Bytes> messages_of(const Report& report, const Outfit& outfit, std::uint32_t station_id);

}  // namespace harborline::v2x
