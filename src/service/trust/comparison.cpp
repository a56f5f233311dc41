#include "trust/comparison.h"

#include "trust/weighing.h"

namespace harborline::trust {

using fusion::Claim;
using fusion::Slot;
using fusion::Track;

namespace {

constexpr float kEngulfedM = 1.8F;
constexpr int kFewObjects = 4;

// Whether the view puts another vehicle where the sensor is. One that it has moved there is no excuse.
bool engulfed(const fusion::View& view, std::span<const Look> looks) {
  return std::ranges::any_of(looks, [&](const Look& look) {
    return look.claim > 0 && look.finding == Finding::kSaw &&
           !is_small(fusion::family_of(view.claims[look.claim].kind)) &&
           norm_squared(view.claims[look.claim].position - view.standpoint) < fusion::square(kEngulfedM);
  });
}

}  // namespace

Fit Comparison::compare(const Matched& matched, fusion::View& view, std::vector<Slot>& slots) {
  looks_.clear();
  lone_.clear();
  plainly_missed_ = 0;
  slots.clear();

  Fit fit;
  look_again(matched);
  matched.lone_runs.step(matched.step_s);
  for (std::size_t index = 0; index < view.claims.size(); ++index) {
    slots.push_back(matched.matches.slot_of(index));
    if (slots.back() != fusion::kNoSlot) look_at_sighting(matched, index, view.claims[index], fit);
  }
  Matched surveyed = matched;
  if (blind_alone(matched, fit)) surveyed.paced = surveyed.sampled = false;
  for (const fusion::Glimpse& glimpse : matched.glimpses) {
    if (matched.matches.claim_on(glimpse.slot) >= 0) {
      learn_from_sighting(surveyed, glimpse);
    } else {
      look_at_glimpse(surveyed, glimpse, fit, view, slots);
    }
  }
  matched.miss_runs.settle(matched.matches, matched.step_s, matched.trust >= kDownWeightedBelow, conditions_);
  int moved = 0;
  for (const std::size_t index : lone_) {
    if (!join_renamed(matched, view, looks_[index])) join_moved(matched, view, looks_[index]);
    moved += looks_[index].finding == Finding::kMoved && looks_[index].others.seen >= 2;
  }
  // An object out of place is a lone sighting and a miss, though about half of the misses are in poor view,
  // and all may be when the misplaced copies hide them. Coarse sensors have many of both anyway.
  const auto unpaired = static_cast<float>(std::min(lone_.size(), 2 * plainly_missed_));
  fit.astray +=
      std::max(moved, static_cast<int>(std::lround(unpaired / std::sqrt(conditions_.coarseness()))));
  follow_lone(matched, view);
  fit.blinded = blinded(matched, view, fit);
  std::erase_if(looks_, [&](const Look& look) {
    return look.slot == fusion::kNoSlot || !judged_.contains(look.position);
  });
  return fit;
}

bool Comparison::blinded(const Matched& matched, const fusion::View& view, const Fit& fit) const {
  const auto altered = [](const Look& look) { return look.finding > Finding::kMissed; };
  if (matched.hemmed_in && (plainly_missed_ > 0 || std::ranges::any_of(looks_, altered))) return true;
  if (plainly_missed_ == 0 || !engulfed(view, looks_)) return false;
  // On its own word alone, a sensor that sees all else is not blind to a truck.
  const auto plain_truck = [](const Look& look) {
    return look.finding == Finding::kMissed && look.clarity > 0 &&
           fusion::family_of(look.object) == fusion::Family::kLarge;
  };
  return plainly_missed_ > 1 || fit.close < kFewObjects || std::ranges::none_of(looks_, plain_truck);
}

// Witnesses can only deny a new track after its first report, so a one-report phantom is judged a report
// late.
void Comparison::look_again(const Matched& matched) {
  for (const fusion::Vote& vote : matched.voter.votes) {
    if (!vote.unwitnessed || !tracks_.holds(vote.slot, vote.object) ||
        matched.now < tracks_[vote.slot].corroborated_until)
      continue;
    Look look{.track = vote.object,
              .slot = vote.slot,
              .finding = Finding::kSaw,
              .object = vote.claim.kind,
              .range_m = norm(vote.claim.position - matched.voter.standpoint),
              .position = vote.claim.position,
              .others = voters_.others(matched.voter, vote.slot).ballot};
    if (verdict_of(look) != Verdict::kDisagrees) continue;
    matched.lone_runs.follow(vote.claim, tracks_[vote.slot], look);
    looks_.push_back(look);
  }
}

void Comparison::follow_lone(const Matched& matched, const fusion::View& view) {
  for (Look& look : looks_) {
    if (look.claim >= 0 && look.finding == Finding::kSaw && look.slot != fusion::kNoSlot &&
        !affirmed(look.others) && matched.now >= tracks_[look.slot].corroborated_until)
      matched.lone_runs.follow(view.claims[look.claim], tracks_[look.slot], look);
  }
}

void Comparison::look_at_sighting(const Matched& matched, std::size_t index, Claim& claim, Fit& fit) {
  const Slot slot = matched.matches.slot_of(index);
  const Track& track = tracks_[slot];
  const fusion::Tally& others = voters_.others(matched.voter, slot);
  Look& look = looks_.emplace_back(
      Look{.track = track.id,
           .slot = slot,
           .finding = Finding::kSaw,
           .object = others.ballot.seen > 0 ? track.apparent_kind()
                                            : fusion::apparent_class(claim.kind, claim.size.value().length),
           .claim = static_cast<std::int16_t>(index),
           .position = claim.position,
           .others = others.ballot});
  if (others.ballot.seen >= 2 && !refuted(others.ballot))
    return check_details(matched, others, claim, look, fit);
  if (others.ballot.seen == 0) lone_.push_back(static_cast<std::uint16_t>(looks_.size() - 1));
  if (matched.now < track.corroborated_until) {
    look.clarity = 0;
  } else if (index == 0) {
    look.clarity = conditions_.connected_are_listed() ? 1 : 0;
  }
  look.range_m = norm(claim.position - matched.forecast.standpoint);
  const fusion::Family family = fusion::family_of(look.object);
  // The middle of a long vehicle is hard to place, and it may get two tracks.
  if (family == fusion::Family::kLarge && refuted(others.ballot) && may_be_another(matched, claim, slot))
    look.clarity = 0;
  if (is_small(family) && refuted(others.ballot)) {
    const std::optional<int> beside = neighbours_witnesses(matched, slot);
    if (beside > 0) look.clarity = 0;
    look.crowded = beside == 0;
  }
  if (index > 0)
    look.confidence = std::max(matched.report.objects[index - 1].confidence, matched.profile.min_confidence);
}

}  // namespace harborline::trust
