// What the stage `sight` is told of a vehicle, and what it finds of one report. Both are plain values.
#pragma once

#include <array>
#include <optional>
#include <span>
#include <vector>

#include "sight/forest.h"
#include "sight/rates.h"
#include "sight/reach.h"
#include "sight/skyline.h"

namespace harborline::sight {

struct Look;

// A place at which the vehicle has a standing disagreement, so that its view of it always matters.
struct Watch {
  Vec2 position;
  float length_s = 0;          // Of the run that is under way.
  bool is_miss = false;        // The rest is of such a one.
  bool is_large = false;       //
  bool vanished = false;       // The run began just after the object was listed.
  bool began_in_view = false;  // Some of the object showed then.
};

// The vehicle, as its dossier and its make's model have it.
struct Viewer {
  const Forest& forest;         // Gives the odds of seeing.
  const Forest& truck_forest;   // The same from a closer look. It may be empty.
  const Forest* common_forest;  // That of all makes, if `forest` is another.
  const Rates& rates;           // Its make's.
  const Rates& learnt;          // Those of them that a region has counted. The rest are zero.
  const Precedent& precedent;
  std::span<const Watch> watches;
  bool spotless = false;  // It has been seen never to err, and `rates` don't say that its make does.
  bool spotless_as_learnt = false;  // The same by `learnt`.
  bool exact = false;               // It is spotless, and places things well.
  bool down_weighted = false;
  bool sampled = false;      // Its views of all objects are worked out, listed or not.
  bool keeps_views = false;  // And are returned, to fit a model on.
};

// The shares of an object that show, by the rules that say most beside the odds.
enum class Shown : std::uint8_t {
  kExpected,
  kWider,
  kAtCentre,
  kPastPeople,
  kInMiddle,
  kPastDiscs,
  kPlainly,  // Past everything that might hide it, and short of the end of the list.
  kOver,     // At half its height, with no margins.
  kPastTall,
  kIfTaller,
  kLast = kIfTaller
};

// What a vehicle answers for, of an object that it didn't list.
struct Miss {
  float nats =
      0;  // The odds that an honest sensor would have seen it. Zero if they are poor, or it is excused.
  float tallest_m = 0;  // Of the vehicles that may be in the way.
  std::array<std::uint8_t, raw(Shown::kLast) + 1> shown_percent{};
  bool behind_clutter = false;  // That only this vehicle lists.

  float shown(Shown rule) const { return static_cast<float>(shown_percent[raw(rule)]) / 100; }
};

// Its say against the others' word for such an object.
struct Vote {
  float nats = 0;        // How surprising the miss of a real object would be. Zero casts no vote.
  bool covered = false;  // Its view was good enough to count it among the scene's witnesses.
  bool inconclusive =
      false;           // Its sensors may not show such a thing there, so no scene refutes it on this vote.
  bool plain = false;  // Nothing was in the way, though the object may be far off.
  bool contested = false;  // It is a vehicle that few see, and the report denies such a one in a good view.
};

// Of one look. All is zero if the report lists the object.
struct Glance {
  Miss miss;
  float direct_nats = 0;     // The vote by what is in the way alone,
  float unweighed_nats = 0;  // then with the boxes that are in dispute,
  Vote vote;                 // and then with the weather and what the vehicle is seen to detect.
};

// A sampled view of an object that two others see, listed or not.
struct Sample {
  const Look* look = nullptr;
  Rate rate{};  // Of which the view is a pure example.
  bool missed = false;
};

// The same in full. Only a truck or bus has a close one.
struct KeptView {
  const Look* look = nullptr;
  View view;
  std::optional<CloseView> close;
};

struct Sight {
  std::vector<Glance> glances;  // By look.
  Reach reach;                  // What the vehicle answers for.
  std::uint32_t in_view = 0;    // The objects that it lists or votes on.
  float sensor_m = 0;           // The height of its sensor,
  float body_m = 0;             // and its own, as two witnesses see it if they do.
  bool blinded = false;         // By a box over its sensor, so that it has no say.
  bool entangled = false;       // That may be so, and then nobody can say which box is whose.
  bool hazy = false;
  bool record_holds = false;  // It is spotless, and nothing shows that it has become harder to see.

  // What the report teaches of its vehicle.
  Precedent precedent;
  std::vector<Sample> samples;
  std::vector<KeptView> views;
};

}  // namespace harborline::sight
