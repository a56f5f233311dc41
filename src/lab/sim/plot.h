#pragma once

#include "sim/casting.h"

namespace harborline::sim {

// When a ring lies, and about what. It depends on the world alone and not on anyone's sensors, so that
// accomplices in different processes agree.
class Plot {
 public:
  Plot(Ring ring, const City& city, const Witnesses& witnesses, Random random);

  void advance(const Moment& moment, Sight& sight);

  const Ring& ring() const { return ring_; }
  const LiarSpec& spec() const { return *ring_.spec; }
  bool under_way() const { return began_ && !ended_; }
  // Whether this step's reports should carry the lie.
  bool telling() const { return telling_; }
  // While it is under way: the true object as last seen, or the phantom.
  const Body& target() const { return target_; }
  bool witnessed() const { return witnessed_; }
  Vec2 shift() const { return shift_; }
  Vec2 direction() const { return shift_direction_; }
  // Since the lie began, and no longer growing once it has ended.
  float told_for_s() const { return told_for_s_; }
  bool silent() const { return silent_; }
  // The car far away that reports under the ringleader's identity now, if one does.
  BodyId twin() const { return twin_; }

 private:
  bool is_ready(const Moment& moment, const Body& leader, Sight& sight);
  bool suits(const Body& body, const Body& leader) const;
  bool is_in_plain_view(const Snapshot& snapshot, const Body& leader, const Body& body, Sight& sight) const;
  bool has_its_audience(const Snapshot& snapshot, const Body& body, Sight& sight) const;
  bool choose_target(const Moment& moment, const Body& leader, Sight& sight);
  std::optional<Body> choose_object(const Snapshot& snapshot, const Body& leader, Sight& sight);
  std::optional<Body> choose_unseen_object(const Snapshot& snapshot, const Body& leader) const;
  std::optional<Body> place_phantom(const Snapshot& snapshot, const Body& leader, Sight& sight);
  bool nears_boundary(const Body& leader) const;
  bool follow_target(const Snapshot& snapshot, const Body& leader);
  void tell(const Moment& moment, const Body* leader, Sight& sight);
  void recruit_twin(const Snapshot& snapshot);

  Ring ring_;
  const City* city_;
  const Witnesses* witnesses_;
  Random random_;
  float looks_from_s_;
  float roadside_within_m_ = 0;
  std::optional<std::int64_t> began_;  // Steps.
  std::optional<std::int64_t> ended_;
  std::int64_t chosen_ = 0;
  Body target_;
  Vec2 shift_direction_;
  Vec2 shift_;
  float told_for_s_ = 0;
  bool telling_ = false;
  bool witnessed_ = false;
  bool silent_ = false;
  BodyId twin_ = kNoBody;
};

}  // namespace harborline::sim
