// One vehicle's honest detector, tracker and positioning.
#pragma once

#include "flatland/sight.h"
#include "model/report.h"

namespace harborline::flatland {

// Why a body is in the list or not. The first two are listed.
enum class Outcome : std::uint8_t {
  kDetected,
  kCoasting,
  kOccluded,
  kPartlyHidden,
  kMissRun,
  kTooFar,
  kUnconfirmed,
  kCut
};

// What a sensor remembers of one body.
struct Track {
  Outcome outcome = Outcome::kTooFar;
  ObjectClass kind{};
  int since = 0;  // The frame in which `outcome` began.
  int in_range_at = -100, detected_at = -100, first_listed_at = -1;
  int frames_in_view = 0, miss_frames_left = 0, clear_misses = 0;
  std::uint32_t id = 0;
  float error_scale = 1, size_scale = 1;
  Vec2 bias, position, velocity;  // The bias is in sigmas, and the others are as last detected.

  bool listed() const { return outcome <= Outcome::kCoasting; }
};

struct Listed {
  int body = kNothing;  // A ghost of this sensor alone has none.
  Detection detection;
};

// How a sensor has erred so far, in clear view.
struct Tally {
  std::array<int, 2> frames{}, misses{};  // Vehicles, then pedestrians.
  int longest_miss = 0, longest_ghost = 0, reports = 0, ghost_frames = 0, listed = 0;
  double object_error_m2 = 0, pose_error_m2 = 0;  // Sums.
};

class Sensor {
 public:
  struct Ghost {
    Body body;
    std::uint32_t id = 0;
    int age = 0, frames = 0;
  };

  // The make must outlive it.
  Sensor(const Make& make, int body, std::size_t body_count, Dice dice);

  void sense(std::span<const Body> bodies, Sight& sight, int frame);
  // Detects the body whether it is there or not, with this sensor's usual errors.
  Detection invent(const Body& body);
  // The list as it stands, with the pose that the vehicle believes.
  Report report(const Plane& plane, WallTime frame_time) const;
  bool sees_clearly(const Sighting& sighting, ObjectClass kind) const;
  const Sighting* sighting_of(int body) const;
  std::string explain(std::span<const Body> bodies, Vec2 place) const;

  const Track& track(int body) const { return tracks_[body]; }
  const std::vector<Sighting>& sightings() const { return sightings_; }
  std::vector<Listed>& list() { return list_; }
  const Body& self() const { return self_; }
  float phase_s() const { return phase_s_; }
  const Tally& tally() const { return tally_; }

 private:
  void drift();
  void begin(Track& track, const Body& body);
  Outcome detect(const Sighting& sighting, const Body& body, Track& track);
  void follow(const Sighting& sighting, const Body& body);
  Detection measure(const Body& body, Track& track, bool ghost);
  void add_ghosts();
  void cut_list();
  void count(std::span<const Body> bodies);
  std::string explain_body(std::span<const Body> bodies, int index) const;

  const Make& make_;
  Dice dice_;
  int body_;
  float quality_, fov_deg_, phase_s_, clock_error_s_;
  std::array<float, 2> mean_miss_frames_;
  float bias_kept_;
  Vec2 pose_error_;
  float heading_error_deg_;
  Vec2 heading_error_;  // As a direction.
  float reach_m_ = 0;   // The range, or where the list was cut.
  int frame_ = 0;
  std::uint32_t last_id_ = 0;
  Body self_;
  std::vector<Sighting> sightings_;
  std::vector<Track> tracks_;
  std::vector<Ghost> ghosts_;
  std::vector<Listed> list_;
  Tally tally_;
};

// A ghost of a likely class that stands 5 to 50 m from the viewer, within its field of view.
Body draw_ghost(const Body& viewer, float fov_deg, Dice& dice);

}  // namespace harborline::flatland
