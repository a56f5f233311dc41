// In a crowd, a vehicle has hundreds of tracks in range, and each track has dozens of nearer witnesses. So a
// track is looked for only by its audience: those that are as near as the first two dozen. For the rest it is
// scenery, which is worked out once a round. Trucks and buses never are.
#pragma once

#include "city/levels.h"
#include "sight/look_list.h"
#include "tracker/tracker.h"

namespace harborline::fusion {

class Backdrop {
 public:
  void end_round(const tracker::Tracker& tracker, const LevelIndex& levels, Instant now);

  // Beyond this, the track is scenery. A report that is being sampled looks farther.
  float audience_m(tracker::Slot slot, bool sampled) const {
    if (slot >= audiences_.size()) return INFINITY;
    return sampled ? audiences_[slot].sampled_m : audiences_[slot].usual_m;
  }
  const sight::Prop* prop(tracker::Slot slot) const { return slot < props_.size() ? &props_[slot] : nullptr; }
  bool has_props() const { return has_props_; }

 private:
  struct Audience {
    float usual_m = INFINITY;
    float sampled_m = INFINITY;
    float crowd_m = INFINITY;  // Enough witnesses were so near,
    ObjectId object{};         // to this one.
  };

  void find_witnesses(const tracker::Voters& voters);

  std::vector<Audience> audiences_;  // By slot, like the next.
  std::vector<sight::Prop> props_;
  std::vector<float> x_, y_;  // Of the witnesses.
  std::uint32_t round_ = 0;
  bool has_props_ = false;
};

}  // namespace harborline::fusion
