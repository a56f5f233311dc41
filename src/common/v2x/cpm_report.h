// Between CPMs and reports.
#pragma once

#include <absl/functional/function_ref.h>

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
std::optional<float> sigma_of(const cpm::ReferencePosition& reference);
cpm::ReferencePosition reference_at(LatLon place, float sigma_m);

// Zero unless the report has a heading.
Vec2 centre_from_reference(const Report& report, const Outfit& outfit);

// Reads one sender's CPMs. Only about one a second describes its sensors, so it remembers those.
class CpmReader {
 public:
  // The segments of a list must have been joined. Objects that it heard of from others are left out. Throws
  // Error, with only its cause, if those can't be told from its own. `add_motion` gives the report what else
  // is known of its sender's speed and heading.
  Report report_of(
      const cpm::Payload& payload, const Outfit& outfit,
      absl::FunctionRef<void(Report&)> add_motion = [](Report&) {});
  // Whether any object has said which sensors it came from.
  bool has_named_sensors() const { return has_named_sensors_; }
  // Whether an object of the last list came only from sensors that are newer than the last description.
  bool names_a_new_sensor() const { return names_a_new_sensor_; }

 private:
  // An object that stands for several, none of which its sender lists by itself.
  struct Crowd {
    WallTime listed;
    LatLon place;
    float radius_m = 0;
  };

  void note_crowd(const cpm::Object& object, const Report& report);
  Outlook read_sensors(const cpm::Payload& payload, const Outfit& outfit, Vec2 centre, const Report& report);
  std::optional<Vista> read_regions(const cpm::Payload& payload, Outlook now, const Outfit& outfit,
                                    Vec2 centre, const Report& report) const;
  void take_sector(Vista vista, bool is_fixed, Report& report);
  bool is_hearsay(const cpm::Object& object) const;

  std::optional<Vista> vista_;
  Outlook searched_{{}};  // For that, when its sender had this heading.
  std::optional<float> searched_heading_deg_;
  // Where it has stood since a search with no heading, whose rays count from north.
  std::optional<LatLon> unturned_at_;
  // The ids of its sensors that were others' messages when they were last described.
  std::bitset<256> relaying_;
  bool describes_a_relay_ = false;
  std::bitset<256> named_;    // By any object or description.
  std::bitset<256> settled_;  // Those, as of its last description.
  bool names_a_new_sensor_ = false;
  WallTime listed_;
  float unexplained_ = 0;  // The share of its latest objects that lay off its ground.
  std::vector<Crowd> crowds_;
  bool only_relays_ = false;
  bool has_named_sensors_ = false;
};

// The most that common stacks can read.
inline constexpr std::size_t kObjectsInASegment = 200;
inline constexpr std::size_t kMostSegments = 8;

// One message, or several segments that each repeat the head.
std::vector<cpm::Message> with_objects(const cpm::Message& head, std::span<const cpm::Object> objects,
                                       std::size_t in_a_segment = kObjectsInASegment);
std::vector<cpm::Message> cpms_of(const Report& report, const Outfit& outfit, std::uint32_t station_id);

}  // namespace harborline::v2x
