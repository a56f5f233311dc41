#include "trust/weighing.h"

#include "trust/logarithm.h"

namespace harborline::trust {
namespace {

// The weighted share of witnesses that makes a reference. Two against one is enough, so that an accomplice
// has no veto.
constexpr float kClearMajority = 0.6F;
// t0 in run_surprise(). Less counts many short runs for more against one long one.
constexpr float kRunScaleS = 0.7F;
// An object that this share of its witnesses see is an easy one, and missing it counts in full.
constexpr float kEasyShare = 0.75F;
// A phantom counts in full when its witnesses' misses of a real object would be this surprising, in nats,
// after the allowance for each other vehicle that reports it.
constexpr float kFullRefutationNats = 5.5F;
constexpr float kFellowReporterNats = 1.5F;

float share(std::int32_t part, std::int32_t rest) {
  return static_cast<float>(part) / static_cast<float>(part + rest);
}

bool affirmed(const fusion::Ballot& others) {
  return others.seen >= 2 && share(others.seen_weight, others.missed_weight) >= kClearMajority;
}

bool refuted(const fusion::Ballot& others) {
  return others.doubted >= 2 && share(others.doubted_weight, others.seen_weight) >= kClearMajority;
}

float firmness_of_sighting(const fusion::Ballot& others) {
  return std::min(share(others.seen_weight, others.missed_weight) / kEasyShare, 1.0F);
}

float firmness_of_refutation(const fusion::Ballot& others) {
  const float nats = static_cast<float>(others.surprise) / fusion::kStrengthPerNat -
                     kFellowReporterNats * static_cast<float>(others.seen);
  return std::clamp(nats / kFullRefutationNats, 0.0F, 1.0F);
}

}  // namespace

Verdict verdict_of(const Look& look) {
  if (affirmed(look.others)) return look.finding == Finding::kSaw ? Verdict::kAgrees : Verdict::kDisagrees;
  if (refuted(look.others)) return look.finding == Finding::kMissed ? Verdict::kAgrees : Verdict::kDisagrees;
  return Verdict::kUnwitnessed;
}

Weighed weigh(const Look& look, const SensorModel& model) {
  const Verdict verdict = verdict_of(look);
  if (verdict != Verdict::kDisagrees) return {verdict};
  const FamilyModel& family = model.of(fusion::family_of(look.object));
  if (!affirmed(look.others)) {
    return {verdict, FlagKind::kPhantom, family.ghost_limit_s, firmness_of_refutation(look.others)};
  }
  const float reference = firmness_of_sighting(look.others);
  if (look.finding == Finding::kMissed)
    return {verdict, FlagKind::kHidden, family.miss_limit_s[look.band], reference};
  return {verdict, FlagKind::kAltered,
          look.finding == Finding::kMoved ? model.moved_limit_s : model.mislabel_limit_s, reference};
}

float run_surprise(float run_s, float limit_s) {
  return kConvictionNats * ln(1 + run_s / kRunScaleS) / ln(1 + limit_s / kRunScaleS);
}

}  // namespace harborline::trust
