// One vehicle's honest perception: its detector, its tracker, and its belief about its own pose.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "model/report.h"
#include "raycast/climate.h"

namespace harborline::raycast {

enum class Fate : std::uint8_t {
  kOutOfRange,
  kOutOfView,
  kOccluded,
  kFaint,
  kUnconfirmed,
  kDropout,
  kCut,
  kCoasted,
  kListed
};

// What one sensor makes of one true object.
struct Track {
  Fate fate{};
  bool clear = false;
  View view;
  int since = 0;            // The frame in which it last entered or left the list.
  int unlisted_before = 0;  // For how many frames it had been off the list when it entered.
  int found_frames = 0;     // Zero while there is no track.
  int lost_frames = 0;
  int dropout_frames = 0;
  float luck = 0;
  std::uint32_t number = 0;
  ObjectClass kind{};
  float error_scale = 1;
  float size_scale = 1;
  Vec2 bias;  // Of unit variance.
  Vec2 place;
  Vec2 velocity;

  bool listed() const { return fate >= Fate::kCoasted; }
};

struct Ghost {
  Box box;
  int frames = 0;
  int age = 0;
  bool shared = false;
};

Ghost draw_ghost(Vec2 place, const Make& make, Dice& dice);

// A report, and the true object behind each detection: kNothing for a ghost.
struct Scan {
  Report report;
  std::vector<std::uint32_t> sources;
  std::vector<std::uint32_t> clearly_seen;  // Listed or not.
};

struct Surroundings {
  int frame = 0;
  WallTime time;
  std::span<const TrueObject> objects;
  std::span<const Box> boxes;
  std::span<const Ghost> glints;  // Ghosts that begin now for many who see their place.
  Climate climate;
};

class Sensor {
 public:
  Sensor(const Make& make, std::uint32_t own, std::size_t object_count, Dice dice);

  Scan scan(const Surroundings& around, const Plane& plane, Sight& sight);
  // The rest describe the latest scan.
  Detection detection_of(const Box& box, Vec2 velocity, std::uint32_t number, float share);
  bool covers(Vec2 place, float within_m) const;
  const Track& track(std::uint32_t object) const { return tracks_[object]; }
  const std::vector<Ghost>& ghosts() const { return ghosts_; }
  const Make& make() const { return make_; }
  float phase_s() const { return phase_s_; }
  std::string explain(const Surroundings& around, Vec2 place) const;

 private:
  bool in_field_of_view(Vec2 place) const;
  float heading_error_deg() const { return mounting_deg_ + heading_drift_ * make_.heading_sigma_deg * 0.7F; }
  Vec2 pose_error() const { return pose_drift_ * (make_.pose_sigma_m * noisiness_) + echo_; }
  float sigma_m(float range_m, float length_m) const;
  Fate follow(Track& track, const TrueObject& object, float range_m, float transmission);
  void measure(Track& track, const TrueObject& object, float range_m);
  void haunt(const Surroundings& around, const Sight& sight);
  void cut_to_nearest(Scan& scan);

  const Make& make_;
  std::uint32_t own_;
  Dice dice_;
  float faultiness_;  // Scales its rates of misses and ghosts.
  float noisiness_;   // Scales its errors.
  float fov_deg_;
  float fov_cosine_;
  float phase_s_;
  float clock_error_s_;
  float mounting_deg_;
  float heading_drift_;
  Vec2 pose_drift_;
  Vec2 echo_;
  float wet_factor_ = 1;  // Scales its dropouts now.
  Box body_;
  Vec2 eye_;           // Where it was as it measured.
  Vec2 skew_;          // The direction that it takes for north.
  float reach_m_ = 0;  // Its range, or where its list was cut.
  std::uint32_t next_number_ = 1;
  std::vector<Track> tracks_;
  std::vector<Ghost> ghosts_;
  std::vector<std::pair<std::uint32_t, bool>> was_listed_;  // Each near object, before the scan.
};

}  // namespace harborline::raycast
