#include "fusion/looks.h"

#include "base/contains.h"
#include "base/vectorised.h"
#include "fusion/view_codec.h"
#include "fusion/wholes.h"
#include "judge/rule_parameters.h"
#include "model/footprint.h"
#include "witnesses/last_words.h"

namespace harborline::fusion {
namespace {

using sight::Listing;
using sight::Look;
using tracker::Claim;
using tracker::in_seconds;
using tracker::Slot;
using tracker::Track;

static_assert(tracker::kDeniedWithinM == sight::kLookRangeM);

// A reference has a velocity once that is known as well as this.
constexpr float kKnownVelocityMps = 1.5F;
constexpr float kKnownPlaceM = 1.5F;  // And a place, likewise.
// A track that nobody lists still gets a look for this long after two witnesses had it.
constexpr Duration kWitnessedGoneAfter = 500ms;
constexpr Duration kSlowInterval = 150ms;
// Until the slowest deniers have been heard, liars may seem to be most of the witnesses.
constexpr int kRoundsOfHearing = 15;
// A far sighting may be off by this share of its range, up to the second, besides its object's gate.
constexpr float kMisplacedShare = 0.1F;
constexpr float kMostMisplacedM = 10;
constexpr float kStandingMps = 0.2F;
constexpr float kStoppingMps = 3;
constexpr float kMoveSlackM = 1;  // By which the centres of a moved box and its object may be farther apart.

// What the looks of one view share.
struct Onlooker {
  const tracker::Tracker& tracker;
  Instant instant;
  Instant now;
  Vec2 standpoint;
  tracker::Tracks::Forecast forecast;
  sight::Before unlisted{};  // What it means that its last votes lack a track.
};

void take_ballot(const tracker::Ballot& ballot, sight::Ballot& to) {
  using Counts [[gnu::vector_size(4 * sizeof(std::int16_t))]] = std::int16_t;
  const Counts counts = lesser(
      Counts{ballot.seen, ballot.sure, ballot.agreeing[tracker::kSize], ballot.missed}, Counts{} + UINT8_MAX);
  const Floats sums =
      floats_of(Ints{ballot.seen_trust, ballot.missed_trust, ballot.nats, ballot.covered_trust}) *
      Floats{1 / tracker::kTrustSteps, 1 / tracker::kTrustSteps, 1 / tracker::kStepsPerNat};
  using Bytes [[gnu::vector_size(4)]] = std::uint8_t;
  static_assert(offsetof(sight::Ballot, missed) == 3 && offsetof(sight::Ballot, miss_nats) == 12);
  const Bytes bytes = __builtin_convertvector(counts, Bytes);
  std::memcpy(&to.seen, &bytes, sizeof bytes);
  std::memcpy(&to.seen_weight, &sums, 3 * sizeof(float));
  to.surest_nats = ballot.surest_nats();
  to.blind = static_cast<std::uint8_t>(to.missed - ballot.deniers());
}

// A track's class and box are as of the last round, so they may owe something to this vehicle or its group.
void take_shape(const tracker::Tally& others, Look& look) {
  if (others.names.namers > 0) look.reference.kind = others.names.likeliest(look.reference.kind);
  if (others.shapers().sized > 0) look.reference.size = size_of(others.mean_size());
}

// The class, if two witnesses name its family. Failing that, the least that their box or their names show.
ObjectClass class_borne_out(const sight::Figure& figure, const tracker::Ballot& ballot) {
  const auto naming = [&](Family family) { return ballot.naming[raw(family)]; };
  if (figure.kind == ObjectClass::kUnknown || naming(family_of(figure.kind)) >= 2) return figure.kind;
  if (const ObjectClass by_box = apparent_class(ObjectClass::kUnknown, figure.size.length);
      by_box != ObjectClass::kUnknown)
    return by_box;
  if (naming(Family::kCar) + naming(Family::kLarge) >= 2) return ObjectClass::kCar;
  return naming(Family::kPedestrian) + naming(Family::kTwoWheeler) >= 2 ? ObjectClass::kPedestrian
                                                                        : ObjectClass::kUnknown;
}

bool is_of_a_car(Size size) {
  return size.length > 0 && size.length < kLongestCarM && size.height < kHighestCarM;
}

// One vehicle's field is no reference. What only one lists stays as it said, for it to be judged by.
void set_hearsay_apart(const Track& track, const tracker::Ballot& ballot, Look& look) {
  sight::Figure& reference = look.reference;
  look.hearsay = {};
  reference.has_height = ballot.with_height >= std::min<int>(ballot.seen, 2);
  if (!track.axis_borne_out) look.hearsay.axis = std::exchange(reference.axis, {});
  if (ballot.seen < 2) {
    // A car that one vehicle calls a truck shows over no other car, so its miss says no more than a car's.
    if (family_of(reference.kind) == Family::kLarge && is_of_a_car(reference.size))
      reference.kind = ObjectClass::kCar;
    return;
  }
  reference.has_velocity &= ballot.bears_out(tracker::kVelocity);
  if (!ballot.bears_out(tracker::kSize)) look.hearsay.size = std::exchange(reference.size, {});
  if (const ObjectClass kind = class_borne_out(reference, ballot); kind != reference.kind)
    look.hearsay.kind = std::exchange(reference.kind, kind);
}

// Writes all but the listing, the claim and its confidence. It has no branches, since no processor could
// predict them from track to track.
[[gnu::always_inline]] inline void look_at(const Onlooker& onlooker, Slot slot, bool listed_before,
                                           Look& __restrict look) {
  const Track& track = onlooker.forecast.tracks[slot];
  const Floats motion = onlooker.forecast.motion(slot);
  const float since_s = in_seconds(onlooker.instant - track.seen);
  look.object = track.id;
  look.slot = slot;
  look.generation = track.generation;
  look.before = listed_before ? sight::Before::kListed : onlooker.unlisted;
  look.reference.position = low_of(motion);
  look.reference.velocity = high_of(motion);
  look.reference.axis =
      std::bit_cast<Vec2>(std::bit_cast<std::int64_t>(track.axis()) & -std::int64_t{track.has_heading});
  look.reference.size = size_of(lanes_of(track.size) * static_cast<float>(track.measured));
  look.reference.kind = track.presumed_class();
  look.reference.has_velocity = track.covariance.velocity < square(kKnownVelocityMps);
  look.sigma_m = std::sqrt(track.variance_at(onlooker.instant));
  look.age_s = since_s > 0 ? since_s : 0;
  look.tracked_s = static_cast<float>(track.rounds) * kReportS;
  look.examined_s = static_cast<float>(track.rounds_examined) * kReportS;
  look.awaited = track.denied;
  look.rests_on_outvoted = track.rests_on_outvoted;
  look.yet_to_speak = static_cast<std::uint8_t>(std::min(track.may_yet_deny(), UINT8_MAX));
  look.unheard_seen = static_cast<std::uint8_t>(std::min<int>(track.unheard_seen, UINT8_MAX));
  look.unheard_missed = static_cast<std::uint8_t>(std::min<int>(track.unheard_missed, UINT8_MAX));
  look.covering = static_cast<std::uint8_t>(std::min<int>(track.tally.ballot.covered, UINT8_MAX));
  look.upheld = track.rounds_corroborated > kRoundsOfHearing;
  look.reporters = static_cast<std::uint8_t>(std::min<int>(track.tally.reporters, UINT8_MAX));
  // If it has been listing the object, it may have been one of two witnesses.
  look.since_witnessed_s =
      choose(mask_if(track.tally.ballot.seen < 2),
             in_seconds(onlooker.now - (listed_before ? track.seen_by_two_more() : track.seen_by_two)), 0.0F);
  look.since_seconded_s = in_seconds(onlooker.now - track.seen_by_two);
  look.may_stand = look.may_be_lost = false;
  look.on_its_spot =
      norm_squared(look.reference.position - onlooker.standpoint) < square(sight::kOverSensorM) &&
      track.is_occupied_by_another(onlooker.tracker.voter().sender.vehicle, onlooker.now);
  take_ballot(track.tally.ballot, look.others);
}

// Leaves out the vehicle's group, and lets vehicles on trial witness each other.
[[gnu::noinline]] void mend_ballot(const Onlooker& onlooker, tracker::Voters& voters, Slot slot, Look& look) {
  const tracker::Voter& voter = onlooker.tracker.voter();
  const Track& track = onlooker.tracker.tracks()[slot];
  const tracker::Tally& others = voters.others(voter, slot);
  tracker::Ballot ballot = others.ballot;
  if (voter.sender.on_trial) {
    for (const auto count : {&tracker::Ballot::seen, &tracker::Ballot::sure, &tracker::Ballot::missed,
                             &tracker::Ballot::with_height})
      ballot.*count += others.on_trial.*count;
    for (const auto sum :
         {&tracker::Ballot::seen_trust, &tracker::Ballot::missed_trust, &tracker::Ballot::nats})
      ballot.*sum += others.on_trial.*sum;
    ballot.sureness += others.on_trial.sureness;
    for (const auto counts : {&tracker::Ballot::agreeing, &tracker::Ballot::naming})
      std::ranges::transform(ballot.*counts, others.on_trial.*counts, (ballot.*counts).begin(), std::plus{});
  }
  take_ballot(ballot, look.others);
  if (&others != &track.tally || ballot.seen >= 2)
    look.since_witnessed_s = ballot.seen >= 2 ? 0 : in_seconds(onlooker.now - track.seen_by_two_more());
  if (&others != &track.tally && ballot.seen > 0) {
    take_shape(others, look);
    // Overdue sightings place nothing.
    if (others.has(tracker::kPlace)) {
      const Floats motion = others.motion_at(onlooker.instant);
      look.reference.position = low_of(motion);
      look.reference.velocity = high_of(motion);
    }
  }
  set_hearsay_apart(track, ballot, look);
}

Vec2 last_error(const Onlooker& onlooker, Slot slot, const Look& look) {
  const tracker::SeenVote* last = onlooker.tracker.matches().last_vote(slot);
  if (last == nullptr) return {};
  const float since_s = in_seconds(onlooker.instant - onlooker.tracker.voter().instant);
  return last->claim.position + look.reference.velocity * since_s - look.reference.position;
}

[[gnu::noinline]] bool gave_its_heading(const Onlooker& onlooker, Slot slot, const Look& look) {
  const tracker::SeenVote* last = onlooker.tracker.matches().last_vote(slot);
  if (last == nullptr || !last->claim.has_heading) return false;
  // A heading that is taken from the velocity is lost as its object stops.
  const bool stops =
      norm(last->claim.velocity) > kStandingMps && norm(look.reference.velocity) < kStoppingMps;
  return !stops &&
         std::abs(cross(kDirections[last->claim.heading], look.reference.axis)) < sight::kTurnedSine[0] / 3;
}

[[gnu::always_inline]] inline void take_claim(const Onlooker& onlooker, const Claim& claim, Look& look) {
  look.listing = claim.age_s > 0 ? Listing::kExcused : claim.own_body ? Listing::kOwnBody : Listing::kListed;
  look.claim = witnesses::figure_of(claim);
  const bool close = norm_squared(claim.position - look.reference.position) < square(judge::kJumpM);
  look.last_error = close ? Vec2{} : last_error(onlooker, claim.slot, look);
  look.has_turned = std::abs(cross(look.claim.axis, look.reference.axis)) > sight::kTurnedSine[0] &&
                    gave_its_heading(onlooker, claim.slot, look);
  look.was_own_body = look.was_its_spot = false;
  look.confidence = claim.confidence;
}

void take_denial(const Denial& denial, Look& look) {
  look.others = denial.others;
  look.covering = denial.others.missed;
  look.since_witnessed_s = denial.since_witnessed_s;
  look.may_be_misplaced = denial.may_be_misplaced;
}

// Such an object may be too far from the vehicle to have a look of its own.
[[gnu::noinline]] bool may_be_misplaced(tracker::Tracker& tracker, const tracker::View& view,
                                        const Claim& claim) {
  const float range_m = norm(claim.position - view.standpoint);
  if (range_m < judge::kFarPhantomM[0]) return true;
  thread_local std::vector<Slot> near;
  tracker.tracks().near(Bounds::around(claim.position, std::min(kMisplacedShare * range_m, kMostMisplacedM)),
                        view.instant(), near);
  return std::ranges::any_of(near, [&](Slot slot) {
    const Track& track = tracker.tracks()[slot];
    return track.tally.ballot.seen > 0 && tracker.matches().claim_on(slot) < 0 &&
           confusable(claim.kind, track.kind);
  });
}

// A slow sender's first sighting with no velocity soon says nothing of where its object is. Others still vote
// on a lone one, since that counts if its sender lists it there again.
bool may_have_moved_on(const Track& track, const Look& look) {
  return ((look.others.seen >= 2) | (look.before == sight::Before::kListed)) & (look.sigma_m > kKnownPlaceM) &
         (track.covariance.velocity > square(2 * kKnownVelocityMps));
}

bool may_be_there(const Track& track, Instant now) {
  return (track.tally.reporters > 0) | (track.seen > now - tracker::kGoneAfter) | track.denied |
         track.restored | (track.seen_by_two > now - kWitnessedGoneAfter);
}

// A slow witness can't answer a sighting that flashes, unless its vote is there when that comes back.
bool may_flash(const Track& track, Instant lone_since) { return track.seen_by_two < lone_since; }

// A box that is longer than any road vehicle may reach into view from beyond the looks' range. Some sensors
// list nothing whose centre is out of their own range or field, so only the rest look for it.
void add_lone_trains(const Onlooker& onlooker, const tracker::View& view, const Focus& focus,
                     std::vector<Slot>& slots, std::vector<Slot>& trains) {
  trains.clear();
  if (focus.report == nullptr) return;
  for (const Slot slot : onlooker.tracker.tracks().trains()) {
    const Track& track = onlooker.forecast.tracks[slot];
    const Footprint ground{onlooker.forecast[slot], track.axis(), track.size};
    const Vec2 offset = ground.centre - view.standpoint;
    const bool in_field = norm(offset) < focus.report->range_m - sight::kRangeMarginM &&
                          dot(offset, kDirections[view.ahead]) >=
                              norm(offset) * direction_of(focus.report->fov_deg / 2).y - kMoveSlackM;
    if (track.tally.reporters != 1 || !track.measured || !track.has_heading || !in_field ||
        ground.distance_to(view.standpoint) >= sight::kJudgedRangeM ||
        onlooker.tracker.matches().claim_on(slot) >= 0)
      continue;
    trains.push_back(slot);
    if (!contains(slots, slot)) slots.push_back(slot);
  }
}

void choose_unlisted(const Onlooker& onlooker, Instant lone_since, std::vector<Slot>& slots) {
  const tracker::Associator& matches = onlooker.tracker.matches();
  tracker::keep_if(slots, [&](Slot slot) {
    const Track& track = onlooker.forecast.tracks[slot];
    return may_be_there(track, onlooker.now) | matches.was_listed(slot) | may_flash(track, lone_since);
  });
}

}  // namespace

Look look_from_afar(const tracker::Tracker& tracker, Slot slot, Instant now) {
  const Track& track = tracker.tracks()[slot];
  Look look;
  look_at({tracker, now, now, {INFINITY, 0}, tracker.tracks().forecast(now)}, slot, false, look);
  set_hearsay_apart(track, track.tally.ballot, look);
  return look;
}

// Besides the tracks in whose audience it is, a vehicle answers for what it has just dropped, and for all
// that one of its doubtful sightings or its pairs could be about.
inline void Looks::set_scenery_apart(const tracker::Tracker& tracker, const tracker::View& view,
                                     const Focus& focus) {
  const tracker::Tracks::Forecast forecast = tracker.tracks().forecast(view.instant());
  const tracker::Associator& matches = tracker.matches();
  const std::size_t count = slots_.size();
  x_.resize(count);
  y_.resize(count);
  in_focus_.resize(count);
  Mask all = mask_if(true);
  for (std::size_t index = 0; const Slot slot : slots_) {
    const Vec2 place = forecast[slot];
    x_[index] = place.x;
    y_[index] = place.y;
    all &= in_focus_[index++] = mask_if(
        (norm_squared(place - view.standpoint) <= square(focus.backdrop->audience_m(slot, focus.sampled))) |
        matches.was_listed(slot) | matches.is_excused(slot));
  }
  if (all != 0) return;
  const auto focus_on = [&](Vec2 place, float within_m) {
    for (std::size_t index = 0; index < count; ++index)
      in_focus_[index] |= mask_if(norm_squared(Vec2{x_[index], y_[index]} - place) < square(within_m));
  };
  for (const Claim& claim : view.claims) {
    if (claim.slot == tracker::kNoSlot) continue;
    if (forecast.tracks[claim.slot].tally.ballot.seen < 2 ||
        norm_squared(claim.position - forecast[claim.slot]) > square(judge::kJumpM))
      focus_on(claim.position, sight::kFarthestMoveM + kMoveSlackM);
    else if (claim.family() != forecast.tracks[claim.slot].family)
      focus_on(claim.position, sight::kFarthestMoveM / 2);
  }
  for (const judge::Pair& pair : focus.pairs) {
    const float strayed_m =
        (norm(pair.velocity) + sight::kManoeuvreMps2 * focus.elapsed_s / 2) * focus.elapsed_s;
    focus_on(pair.position, sight::kFarthestMoveM + pair.adrift_m + strayed_m);
  }
  scenery_.resize(count);
  std::size_t kept = 0;
  for (std::size_t index = 0; index < count; ++index) {
    scenery_[index - kept] = {{x_[index], y_[index]}, focus.backdrop->prop(slots_[index])};
    slots_[kept] = slots_[index];
    kept += in_focus_[index] & 1;
  }
  slots_.resize(kept);
  scenery_.resize(count - kept);
}

HARBORLINE_VECTORISED sight::LookList Looks::fill(tracker::Tracker& tracker, const tracker::View& view,
                                                  const Area& area, const Denials& denials, Instant now,
                                                  const Focus& focus) {
  const tracker::Voter& voter = tracker.voter();
  tracker::Tracks& tracks = tracker.tracks();
  const bool has_last = view.measured - voter.measured < 2 * tracker::kLongestInterval;
  const Instant instant = view.instant();
  const sight::Before unlisted = has_last ? sight::Before::kUnlisted : sight::Before::kUnknown;
  const Onlooker onlooker{tracker, instant, now, view.standpoint, tracks.forecast(instant), unlisted};
  // The area's raster has left the cache. With no branch between them, the waits for it overlap.
  std::array<bool, tracker::kMaxClaims> are_inside;
  std::ranges::transform(view.claims, are_inside.begin(),
                         [&](const Claim& claim) { return area.contains(claim.position); });
  tracks.within(view.standpoint, sight::kLookRangeM, onlooker.instant, slots_, view.claims);
  const tracker::Associator& matches = tracker.matches();
  const bool crowded = focus.backdrop != nullptr && focus.backdrop->has_props();
  scenery_.clear();
  if (crowded) set_scenery_apart(tracker, view, focus);
  add_lone_trains(onlooker, view, focus, slots_, trains_);
  room_.resize(std::max(room_.size(), view.claims.size() + slots_.size()));
  Look* end = room_.data();
  const bool plain = !voter.grouped && !voter.sender.on_trial;
  const auto settle = [&](Slot slot, Look& look) {
    const Track& track = onlooker.forecast.tracks[slot];
    look.remote = crowded && focus.sampled &&
                  norm(look.reference.position - view.standpoint) > focus.backdrop->audience_m(slot, true);
    return plain ? set_hearsay_apart(track, track.tally.ballot, look)
                 : mend_ballot(onlooker, tracker.voters(), slot, look);
  };

  // The other tracks are fetched a few at a time, while the claims are looked at.
  auto fetch = [&, rest = std::span<const Slot>(slots_)](std::size_t most) mutable {
    const std::size_t count = std::min(most, rest.size());
    for (const Slot slot : rest.first(count)) onlooker.forecast.tracks[slot].hint_standing();
    rest = rest.subspan(count);
  };

  for (const Claim& claim : view.claims) {
    fetch(2);
    if (claim.slot == tracker::kNoSlot) continue;
    const bool inside = are_inside[&claim - view.claims.data()];
    const Denial* denial = inside ? nullptr : denials.find(claim.position);
    if (!inside && denial == nullptr) continue;
    Look& look = *end++;
    look_at(onlooker, claim.slot, matches.was_listed(claim.slot), look);
    // With fewer witnesses nothing is judged by the shape.
    if (look.others.seen >= 2) take_shape(onlooker.forecast.tracks[claim.slot].tally, look);
    settle(claim.slot, look);
    take_claim(onlooker, claim, look);
    if (denial != nullptr) {
      take_denial(*denial, look);
    } else {
      look.may_be_misplaced = look.others.missed < 2 || may_be_misplaced(tracker, view, claim);
    }
  }

  fetch(slots_.size());
  const Instant lone_since = view.interval > kSlowInterval ? now - tracker::kDeniedLifetime : Instant::min();
  choose_unlisted(onlooker, lone_since, slots_);
  begin_unlisted(end, tracks, view, now);
  for (const Slot slot : slots_) {
    Look& look = *end++;
    look_at(onlooker, slot, matches.was_listed(slot), look);
    look.listing = matches.is_excused(slot) ? Listing::kExcused : Listing::kNone;
    look.claim = {};
    look.confidence = 1;
    look.awaited |= may_flash(onlooker.forecast.tracks[slot], lone_since) & !matches.was_listed(slot);
    settle(slot, look);
    if (may_have_moved_on(onlooker.forecast.tracks[slot], look)) look.listing = Listing::kExcused;
    look.last_error = last_error(onlooker, slot, look);
    look.may_be_misplaced = true;
    look.was_own_body = matches.was_listed(slot) && matches.last_vote(slot)->claim.own_body;
    look.was_its_spot = onlooker.forecast.tracks[slot].owner == voter.sender.vehicle;
  }
  sight::LookList looks(room_.data(), end - room_.data());
  looks.scenery = scenery_;
  looks.accounts = tracker.accounts().table();
  match_bodies(looks, view.standpoint, trains_);
  return looks;
}

void Looks::begin_unlisted(Look* first, const tracker::Tracks& tracks, const tracker::View& view,
                           Instant now) {
  unlisted_ = {first, slots_.size()};
  const auto is_sender = [&](Slot slot) {
    return slot != tracker::kNoSlot && tracks[slot].is_occupied_by_another(view.sender.vehicle, now);
  };
  are_senders_.clear();
  lists_a_sender_ = std::ranges::any_of(view.claims, is_sender, &Claim::slot);
  if (!lists_a_sender_) std::ranges::transform(slots_, std::back_inserter(are_senders_), is_sender);
}

void Looks::excuse_senders() {
  for (std::size_t index = 0; index < are_senders_.size(); ++index)
    unlisted_[index].may_stand |= are_senders_[index];
}

bool Looks::leaves_senders_out(std::span<const sight::Glance> glances) const {
  glances = glances.last(unlisted_.size());
  int lacked = 0;
  for (std::size_t index = 0; index < are_senders_.size(); ++index)
    lacked += are_senders_[index] && glances[index].vote.covered ? 1 : 0;
  return lacked >= 2;
}

void Looks::list_misses(std::span<const sight::Glance> glances, std::vector<tracker::Miss>& out) const {
  const bool spares_senders = leaves_senders_out(glances);
  glances = glances.last(unlisted_.size());
  for (std::size_t index = 0; index < unlisted_.size() && out.size() < tracker::kMaxMisses; ++index) {
    const sight::Vote& vote = glances[index].vote;
    if (vote.nats <= 0) continue;
    const Look& look = unlisted_[index];
    // In a crowd, many have a partial view of each person, and would outnumber all who see it.
    const bool idle = !vote.covered && !vote.plain && !vote.contested &&
                      look.others.seen >= sight::kManyWitnesses && look.before != sight::Before::kListed &&
                      family_of(look.reference.kind) != Family::kLarge;
    if (!idle && !(spares_senders && are_senders_[index]))
      out.push_back(
          {look.reference.position, look.object, vote.nats, slots_[index], vote.covered, vote.inconclusive});
  }
}

}  // namespace harborline::fusion
