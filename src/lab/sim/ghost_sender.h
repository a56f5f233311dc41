#pragma once

#include "sim/announcer.h"
#include "sim/casting.h"

namespace harborline::sim {

// They are numbered from here, and are in no snapshot.
inline constexpr BodyId kFirstGhostSender = 800'000;

// An announcer that says that a car or a person stands on open ground, which two witnesses see as it begins.
class GhostSender {
 public:
  GhostSender(std::string name, BodyId id, const Scenario& scenario, std::uint64_t seed);

  // Adds this step's report and lie, if it has any.
  void step(const Moment& moment, const Plane& plane, const Witnesses& witnesses, Sight& sight,
            std::vector<RecordedReport>& reports, std::vector<Lie>& lies);

 private:
  bool finds_a_place(const Snapshot& snapshot, const Witnesses& witnesses, Sight& sight);

  Body body_;
  Announcer announcer_;
  Random random_;
  std::optional<float> began_s_;
  bool has_spoken_ = false;
};

}  // namespace harborline::sim
