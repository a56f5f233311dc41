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
  float tallest_m = 0;  // Of the vehicles that may be in the way.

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

// Finds one vehicle's standing views by their objects, for the length of a report.
class StandingIndex {
 public:
  // Drops the views that have run out in `elapsed_s`.
  void open(StandingViews& standing, float elapsed_s) {
    views_ = &standing.views;
    std::size_t kept = 0;
    for (StandingView view : *views_) {
      view.left_s -= elapsed_s;
      (*views_)[kept] = view;
      places_[hash(view.object)] = static_cast<std::uint16_t>(kept);
      kept += view.left_s > 0;
    }
    views_->resize(kept);
  }
  // Valid until the next put(). Of two objects with one hash, it finds only the later.
  StandingView* find(ObjectId object) {
    const std::size_t place = places_[hash(object)];
    return place < views_->size() && (*views_)[place].object == object ? &(*views_)[place] : nullptr;
  }
  void put(const StandingView& view) {
    if (StandingView* old = find(view.object)) {
      *old = view;
      return;
    }
    places_[hash(view.object)] = static_cast<std::uint16_t>(views_->size());
    views_->push_back(view);
  }

 private:
  static constexpr int kHashBits = 10;
  static std::size_t hash(ObjectId object) { return raw(object) * 0x9E3779B1U >> (32 - kHashBits); }

  std::vector<StandingView>* views_ = nullptr;
  std::array<std::uint16_t, 1 << kHashBits> places_{};
};

}  // namespace harborline::trust
