// Who lies in a district, and who can bear witness against them.
#pragma once

#include <absl/container/flat_hash_set.h>

#include "sim/sensor.h"

namespace harborline::sim {

// Vehicles that tell one lie together.
struct Ring {
  const LiarSpec* spec = nullptr;
  std::vector<BodyId> members;  // The ringleader, then its accomplices.
};

struct Circle {
  Vec2 centre;
  float radius_m = 0;

  bool contains(Vec2 place) const { return norm_squared(place - centre) <= radius_m * radius_m; }
};

// Draws the liars from the connected vehicles of the first step. Throws Error if there are too few.
std::vector<Ring> cast_liars(const std::vector<LiarSpec>& specs, const Snapshot& snapshot,
                             const std::optional<Circle>& hot_spot, Random random);

// Stands them where pedestrians are, which is the pavement in any traffic. Throws Error if there are too few.
std::vector<Body> roadside_posts(const RoadsideSpec& spec, const Snapshot& snapshot, std::uint64_t seed);
void add_post(Vec2 place, float height_m, std::vector<Body>& posts);

// Whether everything real is farther than this from the place.
bool has_room(const Snapshot& snapshot, Vec2 place, float room_m);

// A place is at an equipped junction if a roadside sensor is this near. From the corners of a wide one, that
// takes in its middle, its crossings and the heads of its queues.
inline constexpr float kNearRoadsideM = 25;

class Witnesses {
 public:
  explicit Witnesses(const Rigs& rigs) : rigs_(rigs) {}

  void exclude(const Ring& ring) { liars_.insert(ring.members.begin(), ring.members.end()); }
  void add_roadside(const Body& post) { roadside_.push_back(post); }
  void set_sky(const Sky& sky) { sky_ = sky; }
  bool has_roadside_within(float reach_m, Vec2 place) const;
  bool is_honest(BodyId vehicle) const { return !liars_.contains(vehicle); }
  bool sees_clearly(const Snapshot& snapshot, const Body& viewer, const Body& target, Sight& sight) const;
  // Whether two independent honest vehicles do. The target need not be real.
  bool two_see_clearly(const Snapshot& snapshot, const Body& target, Sight& sight,
                       BodyId besides = kNoBody) const;

 private:
  Rig rig_of(const Body& viewer) const {
    return is_roadside(viewer) ? rigs_.of_roadside(viewer.id) : rigs_.of(viewer.id);
  }

  const Rigs& rigs_;
  Sky sky_;
  std::vector<Body> roadside_;
  absl::flat_hash_set<BodyId> liars_;
};

}  // namespace harborline::sim
