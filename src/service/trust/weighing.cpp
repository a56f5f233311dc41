#include "trust/weighing.h"

#include "base/ramp.h"
#include "trust/logarithm.h"

namespace harborline::trust {
namespace {

// The weighted share of witnesses that makes a reference. It is well short of all, so that an accomplice has
// no veto.
constexpr float kClearMajority = 0.6F;
// t0 in run_surprise(). Less counts many short runs for more against one long one.
constexpr float kRunScaleS = 0.7F;
constexpr float kRunScaleShare = 0.27F;  // Of the limit, where that is more.
// An object that this share of its witnesses see is an easy one, and missing it counts in full.
constexpr float kEasyShare = 0.75F;
constexpr int kEasyObjectPrior = 20;

// What a second of agreement takes off a pair, at the least. More forgets honest lapses sooner, and lets
// on-off lying last. Not reporting a phantom is much less to a vehicle's credit than seeing a real object.
constexpr float kLeniency = 2.6F;
constexpr float kPhantomLeniency = 0.4F;
// Where honest sensors miss more than kSteadyMissRate, some flicker all the time. Grace and leniency grow
// with the excess, so that flicker never adds up.
constexpr float kSteadyMissRate = 0.02F;
constexpr float kGraceSPerMissRate = 12;
constexpr float kLeniencyPerMissRate = 120;
constexpr float kMostGraceShare = 0.3F;  // Of the limit.
// Some objects flicker even in the open, and any may in a broken view, so these rates are always allowed for.
constexpr float kFlickerMissRate = 0.035F;
constexpr float kBrokenViewMissRate = 0.055F;
// Only a large object in a steady view gets no such allowance, so that hiding it half the time adds up.
constexpr float kSteadyLeniency = 1.3F;
constexpr float kSteadyBelowMissRate = 0.045F;
// A sighting that may be of a real, hard object is weighed as flicker at this rate.
constexpr float kDoubtfulGhostRate = 0.05F;
// The leniency for an error of place or size, which drifts in and out of blame.
constexpr float kErrorLeniency = 4;

// What the limit is multiplied by unless the error is plain: for a large object that is missed, and a move.
constexpr float kBrokenViewStretch = 1.25F;
constexpr float kShortMoveStretch = 1.4F;
// And for a smaller object that every vehicle finds hard to see. A large one still convicts in time.
constexpr float kHardObjectStretch = 2.5F;

// Most honest ghosts are faint or far, so those get longer limits. A liar can choose its confidence, so that
// stretches a limit only as far as kDiffidentLimitS, which still convicts in time.
constexpr float kConfident = 0.85F;
constexpr float kDiffident = 0.7F;
constexpr float kDiffidentLimitS = 2.7F;
constexpr float kNearGhostM = 40;
constexpr float kFarGhostM = 55;
constexpr float kFarGhostStretch = 0.4F;
// Farther still, a real object is often placed beyond its gate. From the first range to the second, every
// limit grows by up to this many times itself.
constexpr float kRemoteGhostM = 48;
constexpr float kRemotestGhostM = 60;
constexpr float kRemoteGhostStretch = 2;
// Also for a ghost that another vehicle shares, or that stands by a like object.
constexpr float kDoubtfulGhostStretch = 0.35F;

Weighed allow_flicker(Weighed weighed, float miss_rate) {
  const float excess = std::max(miss_rate - kSteadyMissRate, 0.0F);
  weighed.grace_s = std::min(kGraceSPerMissRate * excess, kMostGraceShare * weighed.limit_s);
  weighed.leniency = kLeniency + kLeniencyPerMissRate * excess;
  return weighed;
}

float share(std::int32_t part, std::int32_t rest) {
  return static_cast<float>(part) / static_cast<float>(part + rest);
}

// In an even split each side, less the vehicle being judged, is a minority. Blaming both would flag the
// honest.
Verdict outvoted(int allies, int opponents) {
  return opponents > allies + 1 ? Verdict::kDisagrees : Verdict::kUnwitnessed;
}

float firmness_of_sighting(const fusion::Ballot& others) {
  return std::min(share(others.seen_weight, others.missed_weight) / kEasyShare, 1.0F);
}

// A dark or odd object flickers for everyone. The prior keeps one witness's lapse from saying so.
float missed_by_others(const fusion::Ballot& others) {
  return share(others.missed, others.seen + kEasyObjectPrior);
}

Weighed weigh_phantom(const Look& look, const FamilyModel& family) {
  const bool maybe_real = look.crowded || look.others.seen > 0;
  const float stretch = kFarGhostStretch * ramp(look.range_m, kNearGhostM, kFarGhostM) +
                        (maybe_real ? kDoubtfulGhostStretch : 0);
  const float diffident_s =
      std::lerp(family.ghost_limit_s, kDiffidentLimitS, ramp(look.confidence, kConfident, kDiffident));
  const float remote = 1 + kRemoteGhostStretch * ramp(look.range_m, kRemoteGhostM, kRemotestGhostM);
  const Weighed ghost{.verdict = Verdict::kDisagrees,
                      .kind = FlagKind::kPhantom,
                      .limit_s = remote * std::max(std::min(family.ghost_limit_s * (1 + stretch),
                                                            std::max(family.ghost_limit_s, kDiffidentLimitS)),
                                                   diffident_s),
                      .leniency = kPhantomLeniency,
                      .reference = 1};
  return maybe_real ? allow_flicker(ghost, kDoubtfulGhostRate) : ghost;
}

Weighed weigh_miss(const Look& look, const FamilyModel& family) {
  const bool large = fusion::family_of(look.object) == fusion::Family::kLarge;
  const float stretch = !large                    ? std::lerp(1.0F, kHardObjectStretch, look.hardness)
                        : look.plain && look.open ? std::lerp(1.0F, kBrokenViewStretch, look.hardness)
                                                  : kBrokenViewStretch;
  const Weighed hidden{.verdict = Verdict::kDisagrees,
                       .kind = FlagKind::kHidden,
                       .limit_s = family.miss_limit_s[look.band] * stretch,
                       .leniency = kSteadyLeniency,
                       .reference = firmness_of_sighting(look.others)};
  const float miss_rate = std::max(look.miss_rate, missed_by_others(look.others));
  if (large && look.plain && look.steady && miss_rate < kSteadyBelowMissRate) return hidden;
  return allow_flicker(hidden, std::max(miss_rate, look.steady ? kFlickerMissRate : kBrokenViewMissRate));
}

Weighed weigh_alteration(const Look& look, const SensorModel& model) {
  const float moved_limit_s = model.moved_limit_s * (look.plain ? 1 : kShortMoveStretch);
  return {.verdict = Verdict::kDisagrees,
          .kind = FlagKind::kAltered,
          .limit_s = look.finding == Finding::kMoved ? moved_limit_s : model.mislabel_limit_s,
          .leniency = look.finding == Finding::kReclassified ? kLeniency : kErrorLeniency,
          .reference = firmness_of_sighting(look.others)};
}

}  // namespace

bool affirmed(const fusion::Ballot& others) {
  return others.seen >= 2 && share(others.seen_weight, others.missed_weight) >= kClearMajority;
}

bool refuted(const fusion::Ballot& others) {
  return others.doubted >= 2 && share(others.doubted_weight, others.seen_weight) >= kClearMajority &&
         !affirmed(others);
}

bool vindicated(const fusion::Ballot& others) { return others.seen > 0 && others.missed < 2; }

Verdict verdict_of(const Look& look) {
  const fusion::Ballot& others = look.others;
  const bool missed = look.finding == Finding::kMissed;
  if (affirmed(others)) {
    if (missed) return outvoted(others.missed, others.seen);
    return look.finding == Finding::kSaw ? Verdict::kAgrees : Verdict::kDisagrees;
  }
  if (look.lately_refuted) return Verdict::kDisagrees;
  if (refuted(others)) return missed ? Verdict::kAgrees : outvoted(others.seen, others.doubted);
  return Verdict::kUnwitnessed;
}

bool is_blamed(const Look& look) {
  // A plain or open miss of a vehicle opens a pair before it is sure, so that the run outlives its leader.
  if (look.finding == Finding::kMissed)
    return look.lasted_s > 0 &&
           (look.sureness > 0 || ((look.plain || look.open) && !is_small(fusion::family_of(look.object))));
  return look.lately_refuted || look.clarity + look.clarity_after_jump > 0;
}

Weighed weigh(const Look& look, const SensorModel& model) {
  const Verdict verdict = verdict_of(look);
  if (verdict != Verdict::kDisagrees) return {verdict};
  const fusion::Family family = fusion::family_of(look.object);
  // A ghost of no class gets the longest limit, which is a car's.
  if (!affirmed(look.others))
    return weigh_phantom(look,
                         model.of(look.object == ObjectClass::kUnknown ? fusion::Family::kCar : family));
  return look.finding == Finding::kMissed ? weigh_miss(look, model.of(family))
                                          : weigh_alteration(look, model);
}

float run_surprise(float run_s, const Weighed& weighed) {
  const float scale_s = std::max(kRunScaleS, kRunScaleShare * weighed.limit_s);
  return kConvictionNats * ln(1 + std::max(run_s - weighed.grace_s, 0.0F) / scale_s) /
         ln(1 + (weighed.limit_s - weighed.grace_s) / scale_s);
}

}  // namespace harborline::trust
