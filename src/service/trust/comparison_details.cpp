// Sightings of an object that the others see too: its place, size and class.
#include "base/ramp.h"
#include "fusion/likeness.h"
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

// A sighting is moved from this many sigmas from its reference. Fewer catches smaller shifts, and blames more
// honest drift. Blame starts and is full at these multiples of that distance, and the move is plain from the
// last.
constexpr float kMovedSigmas = 3.6F;
constexpr float kBlameFrom = 1.1F;
constexpr float kFullyWrong = 1.45F;
constexpr float kPlainlyMoved = 2.3F;
// Blame needs this many times the distance unless the error came in a step, of this share of it.
constexpr float kDriftAllowance = 1.45F;
constexpr float kJumpShare = 0.9F;
// The sigma that a sighting claims for itself, once clamped, excuses this many of itself.
constexpr float kClaimedSigmas = 1.6F;
// A sighting within this share of the moved distance fits well.
constexpr float kCloseShare = 0.75F;
// A lone sighting this near an unreported object may be that object, moved.
constexpr float kFarthestMoveM = 8;
constexpr float kFarthestUnprovenMoveM = 6;  // Where the one didn't turn into the other.
// Offsets teach the region its sigma up to this many times the moved distance, so that no liar teaches much.
constexpr float kTailClip = 1.15F;
// From this many times, they teach nothing.
constexpr float kUntaught = 1.7F;
// Within this many times the moved distance, a lone sighting is the unreported object, with no further proof.
constexpr float kSurelySame = 1.55F;

// A lone track this old is an object of its own: a liar would have been convicted by now.
constexpr int kOldestCopyRounds = 60;
// A sighting may be of any object this near, or within this share of its own length.
constexpr float kRivalM = 2.5F;
constexpr float kRivalLengthShare = 0.33F;
// A lone sighting this near an unreported object may be that object, badly placed.
constexpr float kCrowdM = 4;
// An inherited pair's place may be this old.
constexpr float kTakeoverS = 0.3F;
// How far a false sighting by an object out of the vehicle's sight counts as that object. It may be a ghost.
constexpr float kMaybeGhostLikeness = 0.9F;

constexpr float kRenamedWithinM = 1.5F;
constexpr float kLikelyCostShare = 0.1F;
constexpr float kMovingMps = 2;
// Farther off, a sighting is often placed on a neighbour of the object seen.
constexpr float kFarthestBlamedM = 56;

constexpr float kResizedSigmas = 4.2F;
// A smaller dimension is measured no better than one this large.
constexpr float kLeastDimensionM = 2;
constexpr float kWidestVehicleM = 3.3F;
constexpr float kNarrowestVehicleM = 1.15F;
// The share of witnesses that must give one family for it to be the reference.
constexpr float kFamilyMajority = 0.7F;

// Errors grow with range and with the object's length. This is 1 for a car at 30 m.
float error_growth(float range_m, float length_m) {
  return (0.82F + range_m / 165) * (0.82F + length_m / 25);
}

// Whether an earlier leader or holder saw the vehicle move the object that is at this place.
bool inherits_move(std::span<const Pair> pairs, Vec2 place) {
  return std::ranges::any_of(pairs, [&](const Pair& pair) {
    return pair.inherited && pair.kind == FlagKind::kAltered &&
           norm(pair.position - place) < kCrowdM + norm(pair.velocity.value()) * kTakeoverS;
  });
}

// From 0 at the error where blame starts, to 1.
float blame(float error, float start) { return ramp(error, kBlameFrom * start, kFullyWrong * start); }

// The greatest difference in any dimension, as a share of the mean of the two boxes.
float size_error(Size claimed, Size reference) {
  const auto error = [](float a, float b) {
    return 2 * std::abs(a - b) / std::max(a + b, 2 * kLeastDimensionM);
  };
  return std::max({error(claimed.length, reference.length), error(claimed.width, reference.width),
                   error(claimed.height, reference.height)});
}

// Of two witnesses one may be lying, so a box is then wrong only as far as it is also odd for its class.
float size_error(const Claim& claim, const fusion::Tally& others) {
  if (claim.size.length == 0 || others.boxes < 2) return 0;
  const float error = size_error(claim.size.value(), others.size());
  return others.boxes > 2 ? error : std::min(error, size_error(claim.size.value(), typical_size(claim.kind)));
}

// Where the others give no box, a vehicle's is held only against the sizes that its class comes in.
bool implausible(const Claim& claim) {
  if (claim.size.length == 0 || claim.kind == ObjectClass::kUnknown) return false;
  const Size size = claim.size.value();
  const Size typical = typical_size(claim.kind);
  if (is_small(fusion::family_of(claim.kind))) return size.length > typical.length + kLeastDimensionM;
  // A van or a lorry may be called a car, or the reverse, but none is as wide or as narrow as this.
  return size.width > kWidestVehicleM || size.width < kNarrowestVehicleM;
}

// Honest detectors call a van a truck, or a cyclist a pedestrian, for as long as they see it.
bool reclassified(ObjectClass called, ObjectClass kind, const fusion::Tally& others) {
  if (fusion::confusable(called, kind)) return false;
  const bool small = is_small(fusion::family_of(kind));
  int agreeing = 0;
  int all = 0;
  for (std::size_t index = 1; index < kObjectClassCount; ++index) {
    all += others.classes[index];
    if (is_small(fusion::family_of(static_cast<ObjectClass>(index))) == small)
      agreeing += others.classes[index];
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

float Comparison::moved_distance_m(const Matched& matched, std::size_t claim, Family family,
                                   float growth) const {
  const float sigma_m = claim == 0 ? matched.report.sigma_m : matched.report.objects[claim - 1].sigma_m;
  return std::max(kMovedSigmas * conditions_.position_sigma_m(family) * growth,
                  kClaimedSigmas * std::min(sigma_m, matched.profile.max_sigma_m));
}

void Comparison::blame_move(const Matched& matched, const Claim& claim, float moved_m, float likeness,
                            Look& look) const {
  const float offset_m = norm(claim.position - look.position);
  if (offset_m <= moved_m) return;
  look.finding = Finding::kMoved;
  look.plain = offset_m > kPlainlyMoved * moved_m;
  look.clarity = likeness * blame(offset_m, kDriftAllowance * moved_m);
  look.clarity_after_jump = likeness * blame(offset_m, moved_m);
  const auto last = std::ranges::find(matched.voter.votes, look.track, &fusion::Vote::object);
  if (last == matched.voter.votes.end() || !affirms(last->claim.stance)) return;
  const float since_s = matched.forecast.since_epoch_s - tracks_.since_epoch_s(matched.voter.measured);
  const Vec2 expected = last->claim.position + tracks_.velocity(look.slot) * since_s;
  look.jumped =
      norm(claim.position - expected) > kJumpShare * moved_m && norm(look.position - expected) < moved_m;
}

// Whether the sighting may well be of some other object that the report lacks.
bool Comparison::may_be_another(const Matched& matched, const Claim& claim, Slot subject) const {
  matched.forecast.around(claim.position - matched.forecast.standpoint,
                          std::max(kRivalM, kRivalLengthShare * claim.size.value().length), nearby_);
  return std::ranges::any_of(nearby_, [&](Slot slot) {
    const Track& track = tracks_[slot];
    const bool supported = track.tally.ballot.seen > 0 || matched.now < track.corroborated_until;
    return slot != subject && supported && matched.matches.claim_on(slot) < 0 &&
           fusion::confusable(claim.kind, track.kind);
  });
}

void Comparison::check_details(const Matched& matched, const fusion::Tally& others, Claim& claim, Look& look,
                               Fit& fit) {
  const Family family = fusion::family_of(look.object);
  const Family called = fusion::gate_family(claim);
  look.position = others.position_at(matched.forecast.since_epoch_s);
  const float squared_m = norm_squared(claim.position - look.position);
  const float range_m = norm(claim.position - matched.forecast.standpoint);
  const float growth = error_growth(range_m, tracks_[look.slot].size.length);
  const float moved_m = moved_distance_m(matched, look.claim, family, growth);
  ++(squared_m < square(kCloseShare * moved_m) ? fit.close : fit.astray);
  const bool detected = claim.stance == Stance::kSaw;
  // Pedestrians and riders are taken for each other, and get each other's boxes.
  const float wrong_size =
      is_small(called) && is_small(family) && !implausible(claim) ? 0 : size_error(claim, others);
  const float resized_at = kResizedSigmas * conditions_.size_sigma(family);
  if (squared_m > square(moved_m)) {
    blame_move(matched, claim, moved_m, 1, look);
  } else if (detected && reclassified(claim.kind, look.object, others)) {
    look.finding = Finding::kReclassified;
    look.clarity = conditions_.reclassify_clarity(family);
  } else if (detected && wrong_size > resized_at) {
    look.finding = Finding::kResized;
    look.clarity = blame(wrong_size, resized_at);
  }
  if (look.finding == Finding::kSaw && detected && others.boxes < 2 && implausible(claim))
    look.finding = Finding::kResized;
  if (look.finding != Finding::kSaw &&
      (range_m > kFarthestBlamedM || may_be_another(matched, claim, look.slot)))
    look.clarity = look.clarity_after_jump = 0;
  claim.outlier = look.finding != Finding::kSaw || wrong_size > resized_at;
  if (matched.teaches() && detected) {
    if (squared_m < square(kUntaught * moved_m))
      conditions_.note_offset(family, std::min(squared_m, square(kTailClip * moved_m)) / square(growth));
    conditions_.note_label(family, !fusion::confusable(claim.kind, look.object));
    if (wrong_size > 0 && wrong_size < resized_at) conditions_.note_size(family, wrong_size);
  }
}

Slot Comparison::nearest_unreported(const Matched& matched, const Claim& claim) const {
  const Vec2 offset = claim.position - matched.forecast.standpoint;
  Slot nearest = fusion::kNoSlot;
  float least = square(kFarthestMoveM);
  matched.forecast.around(offset, kFarthestMoveM, nearby_);
  for (const Slot slot : nearby_) {
    const Track& track = tracks_[slot];
    if (matched.matches.claim_on(slot) >= 0 || track.tally.ballot.seen == 0 ||
        !fusion::confusable(track.kind, claim.kind))
      continue;
    // In a queue, a neighbour that the vehicle never saw may be nearer than the object that it moved.
    const bool likely = track.id == matched.displacement.track || matched.voter.saw(track.id);
    const float cost = norm_squared(matched.forecast.offset(slot) - offset) * (likely ? kLikelyCostShare : 1);
    if (cost >= least) continue;
    least = cost;
    nearest = slot;
  }
  return nearest;
}

// A vehicle called a person, or the reverse, may get a track of its own, which then excuses the miss of the
// real one.
bool Comparison::join_renamed(const Matched& matched, const fusion::View& view, Look& lone) {
  const Claim& claim = view.claims[lone.claim];
  if (claim.stance != Stance::kSaw || lone.range_m > kFarthestBlamedM) return false;
  matched.forecast.around(claim.position - matched.forecast.standpoint, kRenamedWithinM, nearby_);
  for (const Slot slot : nearby_) {
    if (matched.matches.claim_on(slot) != fusion::Associator::kExcused) continue;
    const Track& track = tracks_[slot];
    const fusion::Tally& others = voters_.others(matched.voter, slot);
    if (!reclassified(claim.kind, track.kind, others)) continue;
    lone = {.track = track.id,
            .slot = slot,
            .finding = Finding::kReclassified,
            .object = track.kind,
            .claim = lone.claim,
            .clarity = conditions_.reclassify_clarity(fusion::family_of(track.kind)),
            .position = claim.position,
            .others = others.ballot};
    return true;
  }
  return false;
}

// An object moved beyond its gate shows as a lone sighting and an unreported track. They are one disagreement
// if they can't be two objects, if one turned into the other, or if the miss or the sighting is itself to
// blame.
void Comparison::join_moved(const Matched& matched, const fusion::View& view, Look& lone) {
  const Claim& claim = view.claims[lone.claim];
  const Slot nearest = nearest_unreported(matched, claim);
  if (nearest == fusion::kNoSlot) return;
  const Track& track = tracks_[nearest];
  Track& copy = tracks_[lone.slot];
  const Family family = fusion::family_of(track.apparent_kind());
  const bool alike = family == fusion::gate_family(claim) && track.tally.ballot.seen >= 2;
  if (alike && copy.rounds == 0 && matched.voter.saw(track.id)) copy.split_from = track.id;

  const Vec2 place = matched.forecast.standpoint + matched.forecast.offset(nearest);
  const float apart_m = norm(place - claim.position);
  const float moved_m =
      moved_distance_m(matched, lone.claim, family, error_growth(lone.range_m, track.size.length));
  const auto miss = std::ranges::find(looks_, track.id, &Look::track);
  const float missed = miss != looks_.end() && miss->finding == Finding::kMissed ? miss->clarity : 0;
  const bool denied = refuted(lone.others) && lone.clarity > 0;
  float likeness = 0;
  const Vec2 shift = claim.position - place;
  const bool young = copy.rounds < kOldestCopyRounds;
  const bool moving = norm(tracks_.velocity(nearest)) > kMovingMps;
  const bool as_before =
      matched.displacement.track == track.id && norm(shift - matched.displacement.offset) < moved_m;
  const bool split = alike && copy.split_from == track.id && matched.now > copy.corroborated_until &&
                     (denied || apart_m < kFarthestUnprovenMoveM);
  if (apart_m < kSurelySame * moved_m ||
      (young && (as_before || split || (alike && inherits_move(matched.pairs, place))))) {
    likeness = 1;
  } else if (alike && is_small(family)) {
    likeness = denied ? missed : 0;
  } else if (alike && apart_m < kFarthestUnprovenMoveM && (young || moving)) {
    likeness = std::max(missed, denied || overlaps(track, shift) ? kMaybeGhostLikeness : 0);
    // With sensors whose ghosts and misses are long, the two meet by chance.
    likeness /= conditions_.coarseness();
  }
  if (lone.range_m > kFarthestBlamedM && (likeness > 0 || apart_m < kCrowdM)) lone.clarity = 0;
  if (likeness == 0 || lone.range_m > kFarthestBlamedM) {
    lone.crowded |= apart_m < kCrowdM;
    return;
  }
  if (likeness == 1 && alike && !as_before) matched.displacement = {track.id, shift};
  if (miss != looks_.end()) miss->slot = fusion::kNoSlot;
  for (Look& look : looks_) {
    if (look.track == lone.track && look.claim < 0) look.slot = fusion::kNoSlot;
  }
  lone = {.track = track.id,
          .slot = nearest,
          .finding = Finding::kSaw,
          .object = track.apparent_kind(),
          .claim = lone.claim,
          .position = place,
          .others = voters_.others(matched.voter, nearest).ballot};
  if ((!is_small(family) || neighbours_witnesses(matched, nearest).value_or(0) < 2) &&
      !may_be_another(matched, claim, nearest))
    blame_move(matched, claim, moved_m, likeness, lone);
}

}  // namespace harborline::trust
