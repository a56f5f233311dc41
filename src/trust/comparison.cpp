#include "trust/comparison.h"

#include "trust/weighing.h"

namespace harborline::trust {
namespace {

using fusion::Claim;
using fusion::Family;
using fusion::Slot;
using fusion::square;
using fusion::Stance;
using fusion::Track;

// A sighting is moved when it lies this many sigmas from its reference. Fewer catches smaller shifts, and
// blames more honest drift.
constexpr float kMovedSigmas = 4;
// The sigma that a sighting claims for itself, once clamped, excuses this many of itself.
constexpr float kClaimedSigmas = 1.9F;
// Errors grow with range, and with speed, since no clock is aligned exactly.
constexpr float kMovedPerM = 0.008F;
constexpr float kMovedPerMps = 0.03F;
// A sighting within this share of the moved distance fits well.
constexpr float kCloseShare = 0.65F;
// A lone sighting this near a missed object is that object, moved.
constexpr float kFarthestMoveM = 8;

constexpr float kResizedSigmas = 4;
constexpr float kLeastResizeM = 0.7F;
// The share of witnesses that must give one family for it to be the reference.
constexpr float kFamilyMajority = 0.7F;
// A ghost of the least confidence that a profile allows counts for this much.
constexpr float kDiffidentClarity = 0.9F;

bool resized(float claimed, float reference, float ratio) {
  const auto [low, high] = std::minmax(claimed, reference);
  return high > low * ratio && high - low > kLeastResizeM;
}

bool resized(const Claim& claim, const fusion::Tally& others, const SensorModel& model) {
  if (claim.size.length == 0 || others.boxes < 2) return false;
  const Size claimed = claim.size.value();
  const Size reference = others.size();
  const float ratio = 1 + kResizedSigmas * model.size_sigma;
  return resized(claimed.length, reference.length, ratio) || resized(claimed.width, reference.width, ratio) ||
         resized(claimed.height, reference.height, ratio);
}

// Pedestrians and riders are told apart too poorly to blame anyone.
bool reclassified(ObjectClass called, ObjectClass kind, const fusion::Tally& others) {
  const Family family = fusion::family_of(kind);
  const Family claimed = fusion::family_of(called);
  if (claimed == family || called == ObjectClass::kUnknown || kind == ObjectClass::kUnknown) return false;
  if (is_small(family) && is_small(claimed)) return false;
  int agreeing = 0;
  int all = 0;
  for (std::size_t index = 1; index < kObjectClassCount; ++index) {
    all += others.classes[index];
    if (fusion::family_of(static_cast<ObjectClass>(index)) == family) agreeing += others.classes[index];
  }
  return agreeing >= 2 && static_cast<float>(agreeing) >= kFamilyMajority * static_cast<float>(all);
}

// Whether a box of the track's size at this offset from it would lie well inside it.
bool overlaps(const Track& track, Vec2 offset) {
  const Vec2 axis = fusion::kDirections[track.heading];
  return track.has_heading && std::abs(dot(offset, axis)) < 0.8F * track.size.length &&
         std::abs(cross(offset, axis)) < 0.6F * track.size.width;
}

}  // namespace

Fit Comparison::compare(const Matched& matched, fusion::View& view, std::vector<Slot>& slots) {
  looks_.clear();
  lone_.clear();
  slots.clear();
  unseen_ = 0;
  Fit fit;
  look_again(matched);
  for (std::size_t index = 0; index < view.claims.size(); ++index) {
    slots.push_back(matched.matches.slot_of(index));
    if (slots.back() != fusion::kNoSlot) look_at_sighting(matched, index, view.claims[index], fit);
  }
  for (const fusion::Glimpse& glimpse : matched.glimpses) look_at_glimpse(matched, glimpse, view, slots);
  fit.astray += std::min(static_cast<int>(lone_.size()), unseen_);
  for (const std::size_t index : lone_) join_moved(matched, view, looks_[index]);
  std::erase_if(looks_, [&](const Look& look) {
    return look.slot == fusion::kNoSlot || !judged_.contains(look.position);
  });
  return fit;
}

// Witnesses can only deny a new track after its first report, so a one-report phantom is judged a report
// late.
void Comparison::look_again(const Matched& matched) {
  for (const fusion::Vote& vote : matched.voter.votes) {
    if (!vote.unwitnessed || !tracks_.holds(vote.slot, vote.object)) continue;
    const Look look{.track = vote.object,
                    .slot = vote.slot,
                    .finding = Finding::kSaw,
                    .object = vote.claim.kind,
                    .position = vote.claim.position,
                    .others = voters_.others(matched.voter, vote.slot).ballot};
    if (verdict_of(look) == Verdict::kDisagrees) looks_.push_back(look);
  }
}

void Comparison::look_at_sighting(const Matched& matched, std::size_t index, Claim& claim, Fit& fit) {
  const Slot slot = matched.matches.slot_of(index);
  const Track& track = tracks_[slot];
  const fusion::Tally& others = voters_.others(matched.voter, slot);
  Look& look = looks_.emplace_back(Look{.track = track.id,
                                        .slot = slot,
                                        .finding = Finding::kSaw,
                                        .object = others.ballot.seen > 0 ? track.kind : claim.kind,
                                        .claim = static_cast<std::int16_t>(index),
                                        .position = claim.position,
                                        .others = others.ballot});
  if (others.ballot.seen >= 2) return check_details(matched, others, claim, look, fit);
  if (others.ballot.seen == 0) lone_.push_back(static_cast<std::uint16_t>(looks_.size() - 1));
  if (index == 0) {
    look.clarity = conditions_.connected_are_listed() ? 1 : 0;
  } else if (matched.report.objects[index - 1].confidence <= matched.profile.min_confidence) {
    look.clarity = kDiffidentClarity;
  }
}

void Comparison::check_details(const Matched& matched, const fusion::Tally& others, Claim& claim, Look& look,
                               Fit& fit) {
  const Family family = fusion::family_of(look.object);
  const Family called = fusion::family_of(claim.kind);
  look.position = others.position_at(matched.forecast.since_epoch_s);
  const float squared_m = norm_squared(claim.position - look.position);
  const float sigma_m =
      look.claim == 0 ? matched.report.sigma_m : matched.report.objects[look.claim - 1].sigma_m;
  const float moved_m = std::max(kMovedSigmas * conditions_.position_sigma_m(family),
                                 kClaimedSigmas * std::min(sigma_m, matched.profile.max_sigma_m)) +
                        kMovedPerM * norm(claim.position - matched.forecast.standpoint) +
                        kMovedPerMps * norm(claim.velocity);
  ++(squared_m < square(kCloseShare * moved_m) ? fit.close : fit.astray);
  const bool detected = claim.stance == Stance::kSaw;
  const bool wrong_size = detected && resized(claim, others, model_);
  if (squared_m > square(moved_m)) {
    look.finding = Finding::kMoved;
  } else if (detected && reclassified(claim.kind, look.object, others)) {
    look.finding = Finding::kReclassified;
    look.clarity = conditions_.reclassify_clarity(family, called);
  } else if (wrong_size) {
    look.finding = Finding::kResized;
    look.clarity = conditions_.resize_clarity(family);
  }
  claim.outlier = look.finding != Finding::kSaw || (!detected && resized(claim, others, model_));
  if (matched.sampled && detected) {
    conditions_.note_offset(family, std::min(squared_m, square(moved_m)));
    conditions_.note_label(family, claim.kind == ObjectClass::kUnknown ? family : called, wrong_size);
  }
}

void Comparison::look_at_glimpse(const Matched& matched, const fusion::Glimpse& glimpse, fusion::View& view,
                                 std::vector<Slot>& slots) {
  const Track& track = tracks_[glimpse.slot];
  const Family family = fusion::family_of(track.kind);
  const fusion::Ballot& others = voters_.others(matched.voter, glimpse.slot).ballot;
  const bool missed = matched.matches.claim_on(glimpse.slot) < 0;
  const bool connected = track.occupied(matched.now);
  if (connected && matched.sampled && glimpse.sight == fusion::Sight::kOpen)
    conditions_.note_connected(missed);
  if (connected && !conditions_.connected_are_listed()) return;
  if (matched.sampled && others.seen >= 2) conditions_.note_look(family, glimpse, missed);
  if (!missed) return;
  unseen_ += others.seen >= 2;
  const MissWorth& worth = conditions_.miss_worth(family, glimpse);
  if (worth.surprise == 0 || slots.size() > matched.report.objects.size() + fusion::kMaxMisses) return;
  const Vec2 position = matched.forecast.standpoint + matched.forecast.offset(glimpse.slot);
  view.claims.push_back({.position = position,
                         .kind = track.kind,
                         .stance = worth.clear ? Stance::kMissed : Stance::kDoubted,
                         .strength = worth.surprise});
  slots.push_back(glimpse.slot);
  looks_.push_back({.track = track.id,
                    .slot = glimpse.slot,
                    .finding = Finding::kMissed,
                    .object = track.kind,
                    .band = glimpse.band,
                    .clarity = worth.clarity,
                    .position = position,
                    .others = others});
}

// An object moved beyond its gate shows as a lone sighting and a miss. They are one disagreement, and it
// holds if either half does, or if the two boxes couldn't both be there.
void Comparison::join_moved(const Matched& matched, const fusion::View& view, Look& lone) {
  const Claim& claim = view.claims[lone.claim];
  const bool refuted = verdict_of(lone) == Verdict::kDisagrees && lone.clarity > 0;
  const Vec2 offset = claim.position - matched.forecast.standpoint;
  Slot nearest = fusion::kNoSlot;
  float least = square(kFarthestMoveM);
  for (std::size_t slot = 0; slot < tracks_.slots(); ++slot) {
    const float squared_m = norm_squared(matched.forecast.offset(slot) - offset);
    if (squared_m >= least || matched.matches.claim_on(slot) >= 0) continue;
    const Track& track = tracks_[slot];
    if (track.tally.ballot.seen < 2 || fusion::family_of(track.kind) != fusion::family_of(claim.kind))
      continue;
    least = squared_m;
    nearest = static_cast<Slot>(slot);
  }
  if (nearest == fusion::kNoSlot) return;
  const Track& track = tracks_[nearest];
  const auto miss = std::ranges::find(looks_, track.id, &Look::track);
  const bool was_missed = miss != looks_.end() && miss->finding == Finding::kMissed && miss->clarity > 0;
  const bool small = is_small(fusion::family_of(track.kind));
  const bool overlapping = !small && overlaps(track, matched.forecast.offset(nearest) - offset);
  if (!(overlapping || (was_missed && refuted) || (!small && (was_missed || refuted)))) return;
  const float clarity = overlapping || refuted ? 1 : miss->clarity;
  if (miss != looks_.end()) miss->slot = fusion::kNoSlot;
  for (Look& look : looks_) {
    if (look.track == lone.track && look.claim < 0) look.slot = fusion::kNoSlot;
  }
  lone = {.track = track.id,
          .slot = nearest,
          .finding = Finding::kMoved,
          .object = track.kind,
          .claim = lone.claim,
          .clarity = clarity,
          .position = matched.forecast.standpoint + matched.forecast.offset(nearest),
          .others = voters_.others(matched.voter, nearest).ballot};
}

}  // namespace harborline::trust
