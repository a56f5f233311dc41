// How long a run must last, and how strong it is, by its make's model and live rates.
#pragma once

#include "trust/pair.h"
#include "trust/sensor_model.h"

namespace harborline::trust {

constexpr Rate long_runs_of(Lie lie) {
  return lie == Lie::kHidden ? kLongLapses : lie == Lie::kPhantom ? kLongGhosts : kLongErrors;
}

// Whether the vehicle has been seen never to err, and nothing says that its make does.
bool is_spotless(const Rates& rates, const Tallies& own);
// Whether the vehicle's make, by the other groups' traffic, and the vehicle itself have been seen never to
// err.
bool is_flawless(const Rates& learnt, const Tallies& own);
// Whether the vehicle or its make has been seen to err often, and it is not sharp.
bool is_apt_to_slip(const Rates& learnt, const Tallies& own);
// Whether it places things far better than any make is assumed to.
bool is_sharp(const Tallies& own);
// Whether it is both spotless and sharp.
bool is_exact(const Rates& rates, const Tallies& own);

// Whether it is sharp, and has gone without a slip for so long that its make's record could add little.
bool is_proved(const Tallies& own);
// A radar may list no people at all, so only its own sightings show that a sensor does.
bool lists_people(const Tallies& own);

// What one report counts for.
struct Scales {
  float step_s = 0;  // The time that it stands for.
  const MakeModel& model;
  const Rates& rates;
  Method method{};
  Rates learnt{};  // Those of `rates` that a region has counted. The rest are zero.
  bool flawless = false;
  float heard_s = step_s;  // Of that time, what may count in its vehicle's favour. An outage never does.
  bool spotless = false;
  bool lists_people = false;  // The vehicle has been seen to list people or riders nearby.
  bool record_holds = false;  // It is spotless, and nothing shows that it has become harder to see.
  bool slips = false;         // It is apt to.
  bool proved = false;        // Its record holds, and is long.

  // The make's limit, lengthened where its vehicles now show more long runs than its model says. A flawless
  // vehicle's is shorter, and so is a spotless one's for a phantom or a miss.
  float limit_s(Lie lie, Family family) const;
  // Exact sensors guess headings too, but one with a good record doesn't give up a right one for a guess.
  float limit_s(const Pair& pair) const;
  // From 0 to 1. An error that a make shows for long says little in one report.
  float rarity(Lie lie, Family family) const;
  float dim_stretch() const;
  float strength_of(const Pair& pair) const;
  // A run of misses has the greater of these. The trees know only what generated liars did, and a liar picks
  // its moment, so one in plain view convicts whatever they say.
  float fitted_strength(const Pair& pair) const;
  float plain_strength(const Pair& pair) const;
  // What a run leaves to its pair. Honest sensors seldom lose a vehicle in a clear view, even for one report.
  float piece_of(const Pair& pair) const;
};

}  // namespace harborline::trust
