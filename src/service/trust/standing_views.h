// A vehicle's view of an object changes little from one report to the next, so it stands for a few.
#pragma once

#include <array>
#include <vector>

#include "base/ids.h"
#include "trust/run.h"

namespace harborline::trust {

inline constexpr std::array kShownCues{kShown,         kShownWider,     kShownAtCentre, kShownPastPeople,
                                       kShownInMiddle, kShownPastDiscs, kShownPlainly,  kShownOver,
                                       kShownPastTall, kShownIfTaller};

// A vehicle's view of an object that it didn't list.
struct Miss {
  float nats = 0;  // The odds that an honest sensor would have seen it. Zero if they are poor.
  std::array<std::uint8_t, kShownCues.size()> shown_percent{};
  float tallest_m = 0;          // Of the vehicles that may be in the way.
  bool behind_clutter = false;  // That only this vehicle lists.

  float shown(Cue cue) const {
    return static_cast<float>(shown_percent[std::ranges::find(kShownCues, cue) - kShownCues.begin()]) / 100;
  }
};

struct StandingView {
  ObjectId object{};
  float left_s = 0;
  bool hidden = false;  // Next to nothing of the object shows.
  bool open = false;    // Nothing known is in the way.
  float vote_nats = 0;
  Miss miss;
};

// One vehicle's. They only save time: without them every view is worked out afresh.
struct StandingViews {
  std::vector<StandingView> views;
};

}  // namespace harborline::trust
