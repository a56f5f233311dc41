// A vehicle's runs of sightings that the others don't share.
//
// An honest one is a ghost, which is short, or a real object that the others can't see, which lasts. So a run
// keeps two accounts: how long it has lasted, witnessed or not, and how firmly it has been refuted.
#pragma once

#include "trust/examiner.h"

namespace harborline::trust {

class LoneRuns {
 public:
  // Takes up the runs that another leader or holder began, whose last report was `elapsed_s` ago.
  void take_up(std::span<const Pair> pairs, float elapsed_s);
  void expect() const { hint_items(runs_); }
  // Starts a report that stands for this long.
  void step(float step_s);
  // Adds the look to its run, and gives it the run's accounts.
  void follow(const fusion::Claim& claim, const fusion::Track& track, Look& look);

 private:
  struct Run {
    ObjectId track{};
    ObjectClass object{};
    std::uint8_t returns = 0;
    bool lingered = false;  // It has been too long for a flash.
    Vec2 place;
    Vec2 velocity;
    float lasted_s = 0;
    float unbroken_s = 0;  // Of its latest sightings.
    float quiet_s = 0;     // Since it was last claimed.
    float unheard_s = 0;   // Since its witnesses were last counted.
    float unrefuted_s = 0;
    float since_refuted_s = 0;
    float support = 0;  // The most other vehicles that have lately seen it too.
    float sureness = 0;

    float distance_m(const fusion::Claim& claim) const;
  };

  Run& run_of(const fusion::Claim& claim, const fusion::Track& track, const Look& look);
  void lengthen(const fusion::Claim& claim, const Look& look, Run& run) const;
  void hear_witnesses(const Look& look, Run& run) const;

  std::vector<Run> runs_;
  float step_s_ = 0;
};

}  // namespace harborline::trust
