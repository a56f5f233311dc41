#include "fusion/looks.h"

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
// A person this far outside a group's box may still be of it.
constexpr float kGroupMarginM = 0.6F;

// What the looks of one view share.
struct Onlooker {
  tracker::Tracker& tracker;
  Instant instant;
  Instant now;
  bool has_last = false;  // Its last report is known here.
};

void add(const tracker::Ballot& ballot, trust::Ballot& to) {
  const auto plus = [](std::uint8_t count, int more) {
    return static_cast<std::uint8_t>(std::min(count + more, 255));
  };
  to = {plus(to.seen, ballot.seen),
        plus(to.sure, ballot.sure),
        plus(to.sized, ballot.sized),
        plus(to.missed, ballot.missed),
        to.seen_weight + static_cast<float>(ballot.seen_trust) / tracker::kTrustSteps,
        to.missed_weight + static_cast<float>(ballot.missed_trust) / tracker::kTrustSteps,
        to.miss_nats + static_cast<float>(ballot.nats) / tracker::kStepsPerNat};
}

// A track's class and box are as of the last round, so they may owe something to this vehicle or its group.
void take_shape(const tracker::Tally& others, Look& look) {
  if (others.namers > 0) look.reference.kind = others.likeliest_class(look.reference.kind);
  if (others.size.weight == 0) return;
  const auto [length, width, height] = others.size.mean();
  look.reference.size = {length, width, height};
}

void look_at(const Onlooker& onlooker, Slot slot, Look& look) {
  const tracker::Tracks& tracks = onlooker.tracker.tracks();
  const tracker::Voter& voter = onlooker.tracker.voter();
  const Track& track = tracks[slot];
  const bool listed_before = onlooker.tracker.matches().last_vote(slot) != nullptr;
  look.object = track.id;
  look.before = listed_before       ? trust::Before::kListed
                : onlooker.has_last ? trust::Before::kUnlisted
                                    : trust::Before::kUnknown;
  look.reference = {tracks.position(slot, onlooker.instant),
                    tracks.velocity(slot),
                    track.has_heading ? track.axis() : Vec2{},
                    track.measured ? track.size : Size{},
                    track.kind,
                    track.covariance.velocity < square(kKnownVelocityMps)};
  look.sigma_m = std::sqrt(track.variance_at(onlooker.instant));
  look.age_s = std::max(in_seconds(onlooker.instant - track.seen), 0.0F);

  const tracker::Tally& others = onlooker.tracker.voters().others(voter, slot);
  const bool has_mate = &others != &track.tally;
  add(others.ballot, look.others);
  if (voter.sender.on_trial) add(others.on_trial, look.others);
  if (look.others.seen > 0 && (listed_before || has_mate)) take_shape(others, look);
  if (look.others.seen > 0 && has_mate) {
    look.reference.velocity = tracker::vector_of(others.velocity.mean());
    look.reference.position = others.position_at(onlooker.instant, look.reference.velocity);
  }
  // If it has been listing the object, it may have been one of two witnesses.
  const Instant witnessed = listed_before ? track.seen_by_three : track.seen_by_two;
  look.since_witnessed_s = look.others.seen >= 2 ? 0 : in_seconds(onlooker.now - witnessed);
}

bool is_group(ObjectClass kind, Size size) {
  return kind == ObjectClass::kPedestrian && std::max(size.length, size.width) > tracker::kShortestGroupM;
}

// With no axis, the box may lie any way.
bool group_holds(Size size, Vec2 axis, Vec2 offset) {
  const float longest_m = std::max(size.length, size.width);
  if (norm_squared(offset) > square(std::min(longest_m, tracker::kLongestGroupM) / 2 + kGroupMarginM))
    return false;
  return tracker::box_holds(size, axis, offset, kGroupMarginM);
}

}  // namespace

std::span<Look> Looks::fill(tracker::Tracker& tracker, const tracker::View& view, const Area& area,
                            Instant now) {
  const tracker::Voter& voter = tracker.voter();
  const Duration since_last = view.measured - voter.measured;
  const Onlooker onlooker{tracker, view.instant(), now, since_last < 2 * tracker::kLongestInterval};
  looks_.clear();
  slots_.clear();
  const auto look_at_slot = [&](Slot slot) -> Look& {
    slots_.push_back(slot);
    look_at(onlooker, slot, looks_.emplace_back());
    return looks_.back();
  };

  for (const Claim& claim : view.claims) {
    if (claim.slot == tracker::kNoSlot || !area.contains(claim.position)) continue;
    Look& look = look_at_slot(claim.slot);
    look.listing = claim.age_s > 0  ? Listing::kExcused
                   : claim.own_body ? Listing::kOwnBody
                                    : Listing::kListed;
    look.claim = {claim.position, claim.velocity, claim.has_heading ? kDirections[claim.heading] : Vec2{},
                  claim.size,     claim.kind,     claim.has_velocity};
    look.confidence = claim.confidence;
  }

  // What a thinned list gave before it was first heard here is not known.
  const bool may_stand =
      view.sender.thinned &&
      in_seconds(onlooker.has_last ? view.measured - voter.first_measured : 0s) < tracker::kThinnedVehicleS;
  tracker::Tracks& tracks = tracker.tracks();
  tracks.near(Bounds::around(view.standpoint, trust::kLookRangeM), onlooker.instant, near_);
  const tracker::Tracks::Forecast forecast = tracks.forecast(onlooker.instant);
  tracker::keep_if(near_, [&](Slot slot) {
    return (tracker.matches().claim_on(slot) < 0) &
           (norm_squared(forecast[slot] - view.standpoint) < square(trust::kLookRangeM));
  });
  tracker::keep_if(near_, [&](Slot slot) { return area.contains(forecast[slot]); });
  const auto fetch = [&](std::size_t index) { tracks.hint_standing(near_[index]); };
  visit_fetching(near_.size(), fetch, [&](std::size_t index) {
    const Slot slot = near_[index];
    look_at_slot(slot).listing =
        may_stand || tracker.matches().is_excused(slot) ? Listing::kExcused : Listing::kNone;
  });
  excuse_groups(view);
  return looks_;
}

// Some detectors list people who walk together one by one, and others as one box.
void Looks::excuse_groups(const tracker::View& view) {
  const auto is_missed_person = [](const Look& look) {
    return look.listing == Listing::kNone && look.reference.kind == ObjectClass::kPedestrian;
  };
  for (const Claim& claim : view.claims) {
    if (!is_group(claim.kind, claim.size)) continue;
    const Vec2 axis = claim.has_heading ? kDirections[claim.heading] : Vec2{};
    for (Look& look : looks_) {
      if (is_missed_person(look) && group_holds(claim.size, axis, look.reference.position - claim.position))
        look.listing = Listing::kExcused;
    }
  }
  for (Look& look : looks_) {
    const trust::Figure& group = look.reference;
    if (!is_missed_person(look) || !is_group(group.kind, group.size)) continue;
    const auto is_member = [&](const Claim& claim) {
      return claim.kind == ObjectClass::kPedestrian &&
             group_holds(group.size, group.axis, claim.position - group.position);
    };
    if (std::ranges::any_of(view.claims, is_member)) look.listing = Listing::kExcused;
  }
}

void Looks::list_misses(std::vector<tracker::Miss>& out) const {
  for (std::size_t index = 0; index < looks_.size() && out.size() < kMaxMisses; ++index) {
    const Look& look = looks_[index];
    if (look.listing == Listing::kNone && (look.miss_nats > 0 || look.covered))
      out.push_back({look.reference.position, look.object, look.miss_nats, slots_[index], look.covered});
  }
}

}  // namespace harborline::fusion
