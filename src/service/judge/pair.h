#pragma once

#include "base/error.h"
#include "judge/pair_states.h"
#include "judge/rule_parameters.h"
#include "ratio/run.h"
#include "sight/cues.h"

namespace harborline::judge {

inline constexpr float kStepsPerUnit = 1000;  // Of a second or a share, in a stored pair.

// From about 1, a look is a clear disagreement.
inline float strength_of(Lie lie, const Cues& look) {
  return look[kEvidence] / (lie == Lie::kHidden ? kClearNats : 1);
}

inline float opening_nats(Family family, bool vanished) {
  return kOpeningNats[vanished ? 1 : 0][raw(family)];
}

// A vehicle's standing disagreement about one object. Evidence is log odds of a lie, in units of a
// conviction. It comes in runs, and the pair keeps it from one run to the next for as long as its sum is
// above zero.
struct Pair {
  Lie lie{};
  ObjectClass object{};
  Family family{};
  bool sudden = false;       // Its run began with a vanishing, or with a jump of place.
  bool flooded = false;      // Its vehicle has sent reports in a flood during the run.
  bool interrupted = false;  // By a silence, so that the run's length says nothing of the vehicle's make.
  bool relisted = false;     // Its phantom is back, and witnesses have yet to answer that sighting.
  bool orphaned = false;     // Those that contradicted it have since gone unheard.
  bool flashes = false;      // Its phantom has come back in this run, after a pause that was heard.
  bool came_back_elsewhere = false;  // Its phantom, since it was last charged.
  Vec2 position;                     // At the vehicle's last judged report.
  Vec2 velocity;
  Cues cues{};              // Means over the run's last limit. Old looks fade as new ones come.
  float strength = 0;       // Of the run. At 1, it convicts once it has lasted its horizon.
  float piece = 0;          // The run's evidence as one piece of a longer lie, which outlasts it.
  float length_s = 0;       // Of the current run.
  float limit_s = 1;        // That the run was last measured against.
  float quiet_s = 0;        // Of reports since the vehicle last disagreed.
  float provisional_s = 0;  // Of disagreement that counts only if all the witnesses uphold it.
  float adrift_m = 0;       // How far from its place an absence may have left its object.
  float kept = 0;           // The pieces of the runs that have ended.
  float agreed_s = 0;       // Between those runs and since.
  // The most guilt that it has had in the second tier, since the claim was last dropped or borne out. It sets
  // the score, and convicts of nothing.
  float peak = 0;
  std::uint32_t serial = 0;  // Of the flag that it raised, if it has.

  ratio::Run run{};

  // What the stored form lacks, so that a new leader or holder begins it afresh.
  struct Unsaved {
    bool pending = false;  // See PairState::kPending.
    float uncontradicted_s =
        INFINITY;         // Of reports since witnesses that this judge could name contradicted it.
    float counted_s = 0;  // For the last report that disagreed.
  } unsaved{};

  bool has_run() const { return length_s > 0; }
  bool is_pending() const { return unsaved.pending; }
  bool is_flagged() const { return serial != 0; }
  bool was_just_contradicted() const { return unsaved.uncontradicted_s == 0; }
  // Witnesses have contradicted it lately enough for a flag to name them.
  bool may_convict() const {
    return has_run() && unsaved.uncontradicted_s <= (lie == Lie::kPhantom ? kRefutationStandsS : 0);
  }
  PairState state() const;
  // Makes a change, which the table of transitions must allow.
  void undergo(PairEvent event, const auto& change) {
    const PairState before = state();
    change();
    invariant(is_allowed(before, event, state()), "a pair changes only as its table allows");
  }
  // What the judge keeps true of every pair. Stored data need not have come from it, so this is no assertion.
  bool is_sound() const;

  FlagKind kind() const { return flag_kind_of(lie); }
  // The error in a standing object's velocity must not take its pair away during a long absence.
  Vec2 velocity_through(float absent_s) const {
    return absent_s > kLongestCreepS && norm(velocity) < kCreepMps ? velocity * (kLongestCreepS / absent_s)
                                                                   : velocity;
  }
  float limits() const { return length_s / limit_s; }
  // The run's strength, as far as it has lasted.
  float weight() const { return strength * std::min(limits() / kHorizon, 1.0F); }
  // Its evidence as a steady lie. A run must be both strong and long to reach 1.
  float run_guilt() const { return std::min(weight(), limits()); }

  // The screen: the cumulative sum of what each look added, less a drift for each that agreed.
  float sum() const { return kept + std::max(piece, run_guilt()) - kDriftPerS * agreed_s; }
  bool second_tier() const { return is_flagged() || peak > 0 || sum() >= kPromotion; }
  // Nothing has yet shown the dispute to be over, or some of it waits for what is not heard.
  bool is_open() const { return peak > 0 || provisional_s > 0; }

  // The second tier's Beta. Agreement counts only against pieces, so it banks no credit for a steady lie.
  float alpha() const { return 1 + kAgreementPerS * agreed_s; }
  float beta() const { return std::max(kept + piece, run_guilt() * alpha()); }
  float score() const { return 1 / (1 + std::max(guilt(), peak)); }
  // At 1 the score is a half, which convicts.
  float guilt() const { return beta() / alpha(); }

  // Adds a look that stands for this long.
  void lengthen(const Cues& look, float span_s);
  // The same for the latest part of `waited_s`, which does not count yet.
  void note_cues(const Cues& look, float span_s, float waited_s);
};

// g++ 12 has been seen to copy a larger one wrongly.
static_assert(sizeof(Pair) <= 256);

inline PairState Pair::state() const {
  if (is_flagged()) return PairState::kFlagged;
  if (is_pending()) return PairState::kPending;
  if (length_s == 0) return PairState::kResting;
  return provisional_s > 0 ? PairState::kWaiting : PairState::kRunning;
}

}  // namespace harborline::judge
