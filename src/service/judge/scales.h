// How long a run must last, and how strong it is, by its make's model and live rates.
#pragma once

#include "judge/pair.h"
#include "judge/sensor_model.h"
#include "ratio/features.h"

namespace harborline::judge {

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
// Whether its own record, and its make's, leave room for an honest error in a plain view. Anyone can feign
// slips, so its own do only until others of its make are heard.
bool is_apt_to_err(const Rates& rates, bool make_is_heard, const Tallies& own);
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
  bool sampled = false;       // Its errors are tallied.
  bool errs = false;  // It may have an honest reason for a plain error, so the ratio alone weighs its runs.
  bool thinned = false;
  Tallies own{};

  // The plain rule's limit: the make's, lengthened where its vehicles now show more long runs than its model
  // says. A flawless vehicle's is shorter, and so is a spotless one's for a phantom or a miss.
  float limit_s(Lie lie, Family family) const;
  // The ratio's, if it alone weighs the run, or else the plain rule's.
  float limit_s(const Pair& pair) const;
  // From 0 to 1. An error that a make shows for long says little in one report.
  float rarity(Lie lie, Family family) const;
  float dim_stretch() const;

  // The ratio weighs the runs of a sensor that errs, and any sensor's miss of a truck, which shows over much.
  bool weighs(const Pair& pair) const;
  ratio::Features features_of(const Pair& pair) const;
  // Brings the run's ratio up to date, if that is due. The run has just grown by this much.
  void weigh(Pair& pair, float span_s) const;
  float strength_of(const Pair& pair) const;
  // Zero until the ratio has weighed the run.
  float learnt_strength(const Pair& pair) const;
  // By how plain the error is, which is all that matters in a sensor that doesn't err.
  float plain_strength(const Pair& pair) const;
  // What a run leaves to its pair. Honest sensors seldom lose a vehicle in a clear view, even for one report.
  float piece_of(const Pair& pair) const;
};

}  // namespace harborline::judge
