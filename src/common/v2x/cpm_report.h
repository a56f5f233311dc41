// Between CPMs and reports.
#pragma once

#include <bitset>

#include "v2x/cpm.h"
#include "v2x/outfit.h"
#include "v2x/outlook.h"

namespace harborline::v2x {

// Orange's JSON follows the older one.
constexpr cpm::Dictionary dictionary_of(Format format) {
  return format == Format::kCpm241 ? cpm::Dictionary::kCdd241 : cpm::Dictionary::kCdd211;
}

WallTime time_of(const cpm::Payload& payload);
cpm::Time cpm_time_of(WallTime time);

// Reads one sender's CPMs. Only about one a second describes its sensors, so it remembers those.
class CpmReader {
 public:
  // The segments of a list must have been joined. Objects that it heard of from others are left out. Throws
  // Error, with only its cause, if those can't be told from its own.
  Report report_of(const cpm::Payload& payload, const Outfit& outfit);
  // Whether any object has said which sensors it came from.
  bool has_named_sensors() const { return has_named_sensors_; }

 private:
  void read_outlook(const cpm::Payload& payload, const Outfit& outfit, Vec2 centre, Report& report);
  bool is_hearsay(const cpm::Object& object) const;

  std::optional<Sector> sector_;
  Outlook searched_{{}};  // For that, when its sender had this heading.
  std::optional<float> searched_heading_deg_;
  std::bitset<256> relaying_;  // The ids of its sensors that are others' messages.
  bool only_relays_ = false;
  bool has_named_sensors_ = false;
};

// The most that common stacks can read.
inline constexpr std::size_t kObjectsInASegment = 200;
inline constexpr std::size_t kMaxObjectsInAList = 8 * kObjectsInASegment;

// One message, or several segments that each repeat the head.
std::vector<cpm::Message> with_objects(const cpm::Message& head, std::span<const cpm::Object> objects);
std::vector<cpm::Message> cpms_of(const Report& report, const Outfit& outfit, std::uint32_t station_id);

}  // namespace harborline::v2x
