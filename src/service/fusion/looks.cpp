#include "fusion/looks.h"

#include "base/vectorised.h"
#include "fusion/view_codec.h"

namespace harborline::fusion {
namespace {

using tracker::Claim;
using tracker::in_seconds;
using tracker::Slot;
using tracker::Track;
using trust::Listing;
using trust::Look;

// A reference has a velocity once that is known as well as this.
constexpr float kKnownVelocityMps = 1.5F;
// A track that nobody has listed for this long gets no look, or for the second if two witnesses had it.
constexpr Duration kGoneAfter = 350ms;
constexpr Duration kWitnessedGoneAfter = 500ms;
// A person this far outside a group's box may still be of it.
constexpr float kGroupMarginM = 0.6F;

// What the looks of one view share.
struct Onlooker {
  tracker::Tracker& tracker;
  Instant instant;
  Instant now;
  tracker::Tracks::Forecast forecast;
  trust::Before unlisted{};  // What it means that its last votes lack a track.
};

std::uint8_t saturated(int count) { return static_cast<std::uint8_t>(std::min(count, 255)); }

void take_ballot(const tracker::Ballot& ballot, trust::Ballot& to) {
  to.seen = saturated(ballot.seen);
  to.sure = saturated(ballot.sure);
  to.sized = saturated(ballot.sized);
  to.missed = saturated(ballot.missed);
  to.seen_weight = static_cast<float>(ballot.seen_trust) * (1 / tracker::kTrustSteps);
  to.missed_weight = static_cast<float>(ballot.missed_trust) * (1 / tracker::kTrustSteps);
  to.miss_nats = static_cast<float>(ballot.nats) * (1 / tracker::kStepsPerNat);
}

// A track's class and box are as of the last round, so they may owe something to this vehicle or its group.
void take_shape(const tracker::Tally& others, Look& look) {
  if (others.namers > 0) look.reference.kind = others.likeliest_class(look.reference.kind);
  if (others.size.weight == 0) return;
  const auto [length, width, height] = others.size.mean();
  look.reference.size = {length, width, height};
}

// Writes all but the listing, the claim and its confidence. Flags are factors, since no processor could
// predict them from track to track.
[[gnu::always_inline]] inline void look_at(const Onlooker& onlooker, Slot slot, Look& look) {
  const tracker::Tracks& tracks = onlooker.tracker.tracks();
  const Track& track = tracks[slot];
  const bool listed_before = onlooker.tracker.matches().last_vote(slot) != nullptr;
  const auto measured = static_cast<float>(track.measured);
  look.object = track.id;
  look.before = std::array{onlooker.unlisted, trust::Before::kListed}[listed_before];
  look.reference.position = onlooker.forecast[slot];
  look.reference.velocity = tracks.velocity(slot);
  look.reference.axis = track.axis() * static_cast<float>(track.has_heading);
  look.reference.size = {track.size.length * measured, track.size.width * measured,
                         track.size.height * measured};
  look.reference.kind = track.kind;
  look.reference.has_velocity = track.covariance.velocity < square(kKnownVelocityMps);
  look.sigma_m = std::sqrt(track.variance_at(onlooker.instant));
  look.age_s = std::max(in_seconds(onlooker.instant - track.seen), 0.0F);
  // If it has been listing the object, it may have been one of two witnesses.
  look.since_witnessed_s =
      in_seconds(onlooker.now - std::array{track.seen_by_two, track.seen_by_three}[listed_before]) *
      static_cast<float>(track.tally.ballot.seen < 2);
  look.awaited = track.denied;
  look.miss_nats = 0;
  look.covered = false;
  take_ballot(track.tally.ballot, look.others);
}

// Leaves out the vehicle's group, and lets vehicles on trial witness each other.
void mend_ballot(const Onlooker& onlooker, Slot slot, Look& look) {
  const tracker::Voter& voter = onlooker.tracker.voter();
  const Track& track = onlooker.tracker.tracks()[slot];
  const tracker::Tally& others = onlooker.tracker.voters().others(voter, slot);
  tracker::Ballot ballot = others.ballot;
  if (voter.sender.on_trial) {
    for (const auto count :
         {&tracker::Ballot::seen, &tracker::Ballot::sure, &tracker::Ballot::sized, &tracker::Ballot::missed})
      ballot.*count += others.on_trial.*count;
    for (const auto sum :
         {&tracker::Ballot::seen_trust, &tracker::Ballot::missed_trust, &tracker::Ballot::nats})
      ballot.*sum += others.on_trial.*sum;
  }
  take_ballot(ballot, look.others);
  if (&others == &track.tally && ballot.seen < 2) return;
  look.since_witnessed_s = ballot.seen >= 2 ? 0 : in_seconds(onlooker.now - track.seen_by_three);
  if (&others == &track.tally || ballot.seen == 0) return;
  take_shape(others, look);
  look.reference.velocity = tracker::vector_of(others.velocity.mean());
  look.reference.position = others.position_at(onlooker.instant, look.reference.velocity);
}

bool is_group(ObjectClass kind, Size size) {
  return (kind == ObjectClass::kPedestrian) & (std::max(size.length, size.width) > tracker::kShortestGroupM);
}

// With no axis, the box may lie any way.
bool group_holds(Size size, Vec2 axis, Vec2 offset) {
  const float longest_m = std::max(size.length, size.width);
  if (norm_squared(offset) > square(std::min(longest_m, tracker::kLongestGroupM) / 2 + kGroupMarginM))
    return false;
  return tracker::box_holds(size, axis, offset, kGroupMarginM);
}

}  // namespace

HARBORLINE_VECTORISED std::span<Look> Looks::fill(tracker::Tracker& tracker, const tracker::View& view,
                                                  const Area& area, Instant now) {
  const tracker::Voter& voter = tracker.voter();
  tracker::Tracks& tracks = tracker.tracks();
  const bool has_last = view.measured - voter.measured < 2 * tracker::kLongestInterval;
  const Onlooker onlooker{tracker, view.instant(), now, tracks.forecast(view.instant()),
                          has_last ? trust::Before::kUnlisted : trust::Before::kUnknown};
  tracks.near(Bounds::around(view.standpoint, trust::kLookRangeM), onlooker.instant, slots_);
  tracker::keep_if(slots_, [&](Slot slot) {
    return (tracker.matches().claim_on(slot) < 0) &
           (norm_squared(onlooker.forecast[slot] - view.standpoint) < square(trust::kLookRangeM));
  });
  for (const Slot slot : slots_) tracks.hint_standing(slot);
  tracker::keep_if(slots_, [&](Slot slot) {
    const Track& track = tracks[slot];
    return (track.tally.reporters > 0) | (now - track.seen < kGoneAfter) | track.denied | track.restored |
           (now - track.seen_by_two < kWitnessedGoneAfter) | (tracker.matches().last_vote(slot) != nullptr);
  });
  room_.resize(std::max(room_.size(), view.claims.size() + slots_.size()));
  Look* end = room_.data();
  const bool plain = !voter.grouped && !voter.sender.on_trial;

  for (const Claim& claim : view.claims) {
    if (claim.slot == tracker::kNoSlot || !area.contains(claim.position)) continue;
    Look& look = *end++;
    look_at(onlooker, claim.slot, look);
    // With fewer witnesses nothing is judged by the shape.
    if (look.others.seen >= 2) take_shape(tracks[claim.slot].tally, look);
    if (!plain) mend_ballot(onlooker, claim.slot, look);
    look.listing = claim.age_s > 0  ? Listing::kExcused
                   : claim.own_body ? Listing::kOwnBody
                                    : Listing::kListed;
    look.claim = {
        claim.position, claim.velocity, kDirections[claim.heading] * static_cast<float>(claim.has_heading),
        claim.size,     claim.kind,     claim.has_velocity};
    look.confidence = claim.confidence;
  }

  // What a thinned list gave before it was first heard here is not known.
  const bool may_stand =
      view.sender.thinned &&
      (!has_last || in_seconds(view.measured - voter.first_measured) < tracker::kThinnedVehicleS);
  unlisted_ = {end, slots_.size()};
  for (const Slot slot : slots_) {
    Look& look = *end++;
    look_at(onlooker, slot, look);
    if (!plain) mend_ballot(onlooker, slot, look);
    look.listing =
        std::array{Listing::kNone, Listing::kExcused}[may_stand | tracker.matches().is_excused(slot)];
    look.claim = {};
    look.confidence = 1;
  }
  excuse_groups(view);
  return {room_.data(), end};
}

// Some detectors list people who walk together one by one, and others as one box.
void Looks::excuse_groups(const tracker::View& view) {
  const auto is_missed_person = [](const Look& look) {
    return look.listing == Listing::kNone && look.reference.kind == ObjectClass::kPedestrian;
  };
  for (const Claim& claim : view.claims) {
    if (!is_group(claim.kind, claim.size)) continue;
    const Vec2 axis = claim.has_heading ? kDirections[claim.heading] : Vec2{};
    for (Look& look : unlisted_) {
      if (is_missed_person(look) && group_holds(claim.size, axis, look.reference.position - claim.position))
        look.listing = Listing::kExcused;
    }
  }
  for (Look& look : unlisted_) {
    const trust::Figure& group = look.reference;
    if (!is_group(group.kind, group.size)) continue;
    const auto is_member = [&](const Claim& claim) {
      return claim.kind == ObjectClass::kPedestrian &&
             group_holds(group.size, group.axis, claim.position - group.position);
    };
    if (std::ranges::any_of(view.claims, is_member)) look.listing = Listing::kExcused;
  }
}

void Looks::list_misses(std::vector<tracker::Miss>& out) const {
  for (std::size_t index = 0; index < unlisted_.size() && out.size() < kMaxMisses; ++index) {
    const Look& look = unlisted_[index];
    if (look.miss_nats > 0)
      out.push_back({look.reference.position, look.object, look.miss_nats, slots_[index], look.covered});
  }
}

}  // namespace harborline::fusion
