#include "variants/one_stage.h"

#include <utility>

#include "trust/charges.h"
#include "trust/hearing.h"

namespace harborline::variants {
namespace {

// These are close to the product's second tier, so that only the structure differs.
constexpr float kForgivenNatsPerS = 1.5F;
constexpr float kOutOfViewS = 2.5F;
constexpr float kSamePlaceM = 3.5F;

// By its track, or by its place if it has come from another region.
trust::Pair* find_pair(const trust::Look& look, std::vector<trust::Pair>& pairs) {
  auto found = std::ranges::find(pairs, look.track, &trust::Pair::track);
  if (found != pairs.end()) return &*found;
  found = std::ranges::find_if(pairs, [&](const trust::Pair& pair) {
    return pair.slot == fusion::kNoSlot && pair.object == look.object &&
           norm(pair.position - look.position) < kSamePlaceM;
  });
  return found != pairs.end() ? &*found : nullptr;
}

}  // namespace

void OneStage::hear(const trust::Examination& examination, const trust::Look& look,
                    std::vector<trust::Pair>& pairs) const {
  const trust::Weighed weighed = trust::weigh(look, examination.model);
  const bool disagrees = weighed.verdict == trust::Verdict::kDisagrees;
  if (disagrees && !trust::is_blamed(look)) return;
  trust::Pair* known = find_pair(look, pairs);
  if (known == nullptr && stage_ == Stage::kSums && !disagrees) return;
  trust::Pair& pair =
      known != nullptr ? *known : pairs.emplace_back(trust::Pair{.leniency = kForgivenNatsPerS});
  pair.track = look.track;
  pair.slot = look.slot;
  pair.object = look.object;
  pair.position = look.position;
  if (weighed.verdict != trust::Verdict::kUnwitnessed) charge(examination, look, weighed, pair);
  pair.quiet_s = 0;
}

void OneStage::charge(const trust::Examination& examination, const trust::Look& look,
                      const trust::Weighed& weighed, trust::Pair& pair) const {
  const float step_s = trust::step_of(examination);
  if (weighed.verdict == trust::Verdict::kDisagrees) {
    const float nats = trust::lengthen_run(look, weighed, step_s, examination.conditions, pair);
    pair.kind = weighed.kind;
    pair.leniency = weighed.leniency;
    (nats > 0 ? pair.against : pair.credit) +=
        std::abs(nats) * (stage_ == Stage::kSums ? 1 : weighed.reference);
  } else {
    pair.run_s = 0;
    pair.proven = false;
    pair.credit += pair.leniency * step_s;
  }
  if (stage_ == Stage::kSums) {
    pair.against = std::max(0.0F, pair.against - std::exchange(pair.credit, 0.0F));
  } else {
    pair.against *= 1 - step_s / trust::kPairMemoryS;
    pair.credit *= 1 - step_s / trust::kPairMemoryS;
  }
}

void OneStage::examine(const trust::Examination& examination, trust::Dossier& dossier,
                       std::vector<trust::Conviction>& convictions) {
  const trust::Agreement agreement = trust::agreement_of(examination.looks);
  const float step_s = trust::step_of(examination);
  trust::update_broad(agreement, step_s, dossier.broad);
  trust::move_trust(dossier.broad.mean(), agreement, step_s, dossier);
  if (stage_ == Stage::kNone) return;
  for (trust::Pair& pair : dossier.pairs) pair.quiet_s += step_s;
  for (const trust::Look& look : examination.looks) hear(examination, look, dossier.pairs);
  std::erase_if(dossier.pairs, [&](const trust::Pair& pair) {
    const bool convicted = pair.score() <= kDownWeightedBelow;
    if (convicted) convictions.push_back({pair.kind, pair.object, pair.position, pair.track, pair.slot});
    return convicted || pair.quiet_s > kOutOfViewS || (stage_ == Stage::kSums && pair.against == 0);
  });
}

}  // namespace harborline::variants
