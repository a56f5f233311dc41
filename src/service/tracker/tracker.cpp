#include "tracker/tracker.h"

#include "base/contains.h"
#include "tracker/disputes.h"
#include "tracker/fields.h"
#include "tracker/follow.h"
#include "tracker/readings.h"
#include "tracker/repeats.h"
#include "tracker/scene.h"
#include "tracker/update.h"

namespace harborline::tracker {
namespace {

// A scene says that it is incomplete for this long after a sighting found no room.
constexpr Duration kOverflowNotice = 300ms;
// Restored tracks are dated by every view, until so many have each had about as many claims in support.
constexpr int kViewsToDate = 3;
// A miss from a neighbour is of the track with its id, if that is this near, or else of one nearer still.
constexpr float kNamedMissGateM = 5;
constexpr float kMissGateM = 1;
// Sightings this near a track that so many list are watched together. A wider disc, or one for fewer, costs
// less time and shows more objects twice.
constexpr float kPooledWithinM = 2.2F;
constexpr int kPooledFrom = 3;
// A vehicle that is away from its spot for longer than it held it, or than this, has no claim to it.
constexpr Duration kSpotOwnedFor = 60s;
// Nobody has aligned the first to find a restored track, so its place has this much less weight. With all of
// it, each later sighting would seem the one that is out. More widens that track's gate for a round.
constexpr int kFirstFinderFading = 16;
constexpr std::uint32_t kNoPool = UINT32_MAX;

// A track that an outage has carried on for long may have come to anything's place.
bool is_coincidence(const Claim& claim, const Track& track, Instant time) {
  return track.restored && time - track.seen > kTrackLifetime && claim.kind != ObjectClass::kUnknown &&
         family_of(claim.kind) != track.family;
}

bool is_witness(const View& view, const std::optional<Stamp>& stamp) {
  return !stamp.value_or(Stamp{}).down_weighted() && !view.displaced && !view.sender.on_trial;
}

}  // namespace

Tracker::Tracker(RegionId region, std::size_t regions, RollCall& roll)
    : region_(region), regions_(regions), tracks_(region, regions), roll_(roll) {}

void Tracker::begin(const View& view, const Recall& recall, Instant now) {
  strays_shown_ = kLongAgo;
  voters_.prepare_for(view.sender.vehicle, recall, now);
  voter_ = &voters_.enter(view.sender, now);
  if (views_to_date_ == 0 || !some_are_misdated_ || now >= dating_until_) return;
  views_to_date_ -= date_restored_tracks(view, tracks_, now) >= kViewsToDate;
  // Otherwise any stray sighting in its lane could take a track that nobody has yet reported.
  for (const Slot slot : tracks_.in_id_order()) tracks_[slot].misdated &= views_to_date_ > 0;
}

void Tracker::locate(View& view, bool searching, Instant now, const Recall& recall) {
  begin(view, recall, now);
  Voter& voter = *voter_;
  tracks_.expect_search();
  voters_.withdraw(voter);
  voter.judged_here = true;
  associator_.begin(voter, now);
  aligner_.align(view, searching, now);
  follow_strays(view, voter, tracks_, associator_);
  spawn_unmatched(view, now);
  note_rivals(view);
  join_parts(view);
  excuse_other_readings(view, tracks_, accounts_, associator_);
}

void Tracker::locate_aligned(View& view, Instant now) {
  begin(view, {}, now);
  for (const Miss& miss : view.misses) tracks_.expect_find(miss.object);
  for (const Claim& claim : view.claims) {
    tracks_.expect_find(claim.object);
    tracks_.ids().hear(claim.object);
  }
  voters_.withdraw(*voter_);
  voter_->judged_here = false;
  associator_.begin(*voter_, now);
  associator_.match(view);
  spawn_unmatched(view, now);
  note_rivals(view);
  join_parts(view);
  for (const Claim& claim : view.claims) {
    if (claim.slot != kNoSlot && claim.apart) tracks_[claim.slot].rounds_apart |= kRoundsToShow;
  }
  locate_misses(view);
}

void Tracker::locate_misses(View& view) {
  const Instant instant = view.instant();
  for (Miss& miss : view.misses) {
    const auto is_within = [&](Slot slot, float gate_m) {
      return norm_squared(tracks_.position(slot, instant) - miss.position) < square(gate_m);
    };
    miss.slot = tracks_.find(miss.object);
    if (miss.slot != kNoSlot && is_within(miss.slot, kNamedMissGateM)) continue;
    miss.slot = kNoSlot;
    tracks_.near(Bounds::around(miss.position, 0), instant, near_);
    for (const Slot slot : near_) {
      if (is_within(slot, kMissGateM)) miss.slot = slot;
    }
  }
  // A vehicle has one vote on a track.
  std::erase_if(view.misses, [&](const Miss& miss) {
    if (miss.slot == kNoSlot || associator_.claim_on(miss.slot) >= 0 || associator_.is_excused(miss.slot))
      return true;
    associator_.excuse(miss.slot);
    return false;
  });
}

// Half of the table is kept for senders within their share.
Slot Tracker::spawn(const Claim& claim, Heading ahead, Instant time, Voter* sender, Instant now) {
  const bool surplus = sender != nullptr && ++sender->lone_tracks > kShareOfTracks;
  const bool room = !surplus || tracks_.in_id_order().size() < kMaxTracks / 2;
  const Slot slot = room ? tracks_.spawn(claim, ahead, time) : kNoSlot;
  if (slot == kNoSlot) {
    overflow_until_ = now + kOverflowNotice;
  } else {
    tracks_[slot].surplus = surplus;
    roll_.open(slot, sender, now);
  }
  return slot;
}

void Tracker::spawn_unmatched(View& view, Instant now) {
  // A report that seems old may be a fresh one from a slow clock.
  const float misdated_s = kSurelyDatedS + in_seconds(now - view.measured);
  const bool had_lapsed = now > std::max(voter_->expires, voter_->stands_until);
  for (std::size_t index = 0; index < view.claims.size(); ++index) {
    Claim& claim = view.claims[index];
    if (now < dating_until_ && claim.slot != kNoSlot &&
        is_coincidence(claim, tracks_[claim.slot], view.instant()))
      claim.slot = kNoSlot;
    if (claim.slot != kNoSlot) {
      Track& track = tracks_[claim.slot];
      if (track.restored) note_found(claim.slot, now);
      // The votes of others that fell silent with it may just have been recalled.
      const bool is_new_to_it = track.tally.reporters == 0 && associator_.last_vote(claim.slot) == nullptr;
      if (had_lapsed ? now - track.seen > kShortestInterval + kVoteGrace
                     : is_new_to_it && now - track.seen >= kGoneAfter)
        roll_.open(claim.slot, voter_, now);
      track.shared |= track.tally.reporters > 0;
      // Keeping tracks alive by turns takes as much of a share as starting them.
      const bool takes_up = !track.shared && associator_.last_vote(claim.slot) == nullptr;
      track.surplus = takes_up ? ++voter_->lone_tracks > kShareOfTracks : track.surplus && !track.shared;
    } else if (!is_repeat(claim, view, associator_, tracks_)) {
      if (now < dating_until_) {
        claim.slot = restored_places_.find(claim, view.instant(), associator_, tracks_);
        if (claim.slot == kNoSlot)
          claim.slot = find_restored_track(claim, view.instant(), misdated_s, associator_, tracks_);
      }
      if (claim.slot != kNoSlot) {
        note_found(claim.slot, now);
        tracks_[claim.slot].seen = view.instant();
      } else {
        claim.slot = spawn(claim, view.ahead, view.instant(), voter_, now);
      }
      associator_.assign(view, index);
    }
  }
}

void Tracker::note_found(Slot slot, Instant now) {
  const bool next_would_find = save_is_fresh_ && !tracks_[slot].misdated;
  hard_finds_ += !next_would_find && was_hard_to_find(slot, tracks_, now) ? 1 : 0;
}

// Distance can't tell two objects from two tracks of one, but a report that lists both, with room for both,
// can.
void Tracker::note_rivals(const View& view) {
  associator_.rivals(view, rivals_);
  for (const auto [taken, other] : rivals_) {
    if (!are_duplicates(tracks_, taken, other, view.instant())) continue;
    if (tells_apart({taken, other}, view, associator_, tracks_)) {
      tracks_[taken].rounds_apart = tracks_[other].rounds_apart = kRoundsApart;
    } else {
      duplicates_.push_back({{tracks_[taken].id, tracks_[other].id}});
    }
  }
}

// The box round them casts the vote. They stay in the view as repeats do, since scenes owe each of them.
void Tracker::join_parts(View& view) {
  parts_.clear();
  for (const Claim& claim : view.claims) {
    if (claim.slot == kNoSlot) continue;
    const Claim& first = view.claims[associator_.claim_on(claim.slot)];
    if (&first == &claim) continue;
    if (!contains(parts_, claim.slot, &Claim::slot)) parts_.push_back(first);
    parts_.push_back(claim);
  }
  associator_.join_parts(view);
  parts_.resize(std::min(parts_.size(), kMaxClaims - view.claims.size()));
  for (Claim& part : parts_) {
    part.slot = kNoSlot;
    part.object = {};
    part.own_body = false;
    view.claims.push_back(part);
  }
}

// The established vehicle keeps a spot that two claim, even if the other took it in a gap of its radio.
void Tracker::take_spot(View& view, const std::optional<Stamp>& stamp, Instant now) {
  const auto own = std::ranges::find_if(view.claims, &Claim::own_body);
  if (own == view.claims.end() || own->slot == kNoSlot) return;
  Track& spot = tracks_[own->slot];
  view.displaced |= spot.is_occupied_by_another(view.sender.vehicle, now);
  // One on probation is known by its spot, but keeps nobody from it.
  if (stamp.value_or(Stamp{}).on_probation && now >= spot.occupied_until) spot.occupant = view.sender.vehicle;
  if (!is_witness(view, stamp)) return;
  spot.occupant = view.sender.vehicle;
  spot.occupied_until = voter_->expires + kSpotGrace;
  if (now >= spot.owned_until) spot.owner = spot.occupant;
  if (spot.owner != spot.occupant) return;
  const Duration held = std::clamp<Duration>(view.measured - voter_->measured, {}, view.interval);
  spot.owned_until = std::min(std::max(spot.owned_until, now) + 2 * held, now + kSpotOwnedFor);
}

void Tracker::update(View& view, const std::optional<Stamp>& stamp, Instant now) {
  Voter& voter = *voter_;
  const Instant instant = view.instant();
  voter.overdue = voter.expires = now + view.interval + kVoteGrace;
  // A sighting ages on its way here too.
  voter.fades = std::min(voter.overdue, instant + kLongestInterval + kVoteGrace);
  voter.stands_until = now + view.next_within + kVoteGrace;
  take_spot(view, stamp, now);
  const Casting casting{view, instant, in_seconds(instant - voter.instant), in_seconds(view.interval) / 2,
                        is_witness(view, stamp)};
  thread_local std::vector<SeenVote> room(kMaxClaims);
  voter.sightings.assign(room.data(), weigh(casting, associator_, tracks_, room.data()));
  Track* const tracks = tracks_.data();
  SeenVote* next_vote = voter.sightings.data();
  const auto id_rounds = static_cast<std::uint8_t>(kRoundsIdKept + view.interval / kShortestInterval - 1);
  for (Claim& claim : view.claims) {
    if (claim.slot == kNoSlot) continue;
    Track& track = tracks[claim.slot];
    SeenVote& vote = *next_vote++;
    if (track.restored) vote.weights[kPlace] = 1 + vote.weights[kPlace] / kFirstFinderFading;
    const Instant seen = claim.age_s > 0 ? instant - Duration{static_cast<int>(claim.age_s * 1e6F)} : instant;
    track.seen = track.restored ? seen
                                : Instant(Duration(std::max(seen.time_since_epoch().count(),
                                                            track.seen.time_since_epoch().count())));
    track.restored = track.denied = false;
    if (claim.kind != ObjectClass::kUnknown && track.tally.reporters == 0 && !claim.own_body)
      track.named_lately = claim.kind;
    if (track.rumoured_axis && casting.witness) {
      const bool moves = norm(claim.velocity) > kHeadingFromSpeedMps;
      const Heading guessed = moves ? heading_along(claim.velocity) : view.ahead;
      track.heading = claim.has_heading ? claim.heading : guessed;
      track.has_heading = claim.has_heading;
      track.rumoured_axis = track.axis_borne_out = false;
    }
    tracks_.adopt(claim.slot, claim.object, id_rounds);
    claim.object = track.id;
    claim.apart = track.rounds_apart > kRoundsToShow + 1;
  }
  voter.misses.resize(view.misses.size());
  std::ranges::transform(view.misses, voter.misses.begin(), [&](const Miss& miss) {
    const Track& track = tracks[miss.slot];
    return Vote{{miss.slot, track.generation},
                Standing::kNone,
                false,
                miss.covered,
                miss.covered && !miss.inconclusive && track.confirmable,
                quantise<std::uint8_t>(miss.nats, kStepsPerNat)};
  });
  voter.stamp = voter.weighed_by = stamp;
  voter.withheld = stamp ? std::nullopt : std::optional(view.withheld);
  voter.awaits_stamp = false;
  voter.standpoint = view.standpoint;
  voter.alignment = view.alignment;
  voter.displaced = view.displaced;
  voter.measured = view.measured;
  voter.instant = instant;
  voters_.cast(voter);
  for (const Vote& vote : voter.sightings) {
    if (tracks[vote.slot].rounds == 0) tracks_.update_shape(vote.slot, now);
  }
  keep_shown(view, voter.sightings, now);
}

bool Tracker::show(View& view, Instant now) {
  begin(view, {}, now);
  associator_.begin(*voter_, now);
  associator_.match(view);
  const bool has_unvoted = std::ranges::any_of(view.claims, [&](const Claim& claim) {
    return claim.slot != kNoSlot && tracks_[claim.slot].tally.reporters == 0 &&
           view.instant() - tracks_[claim.slot].seen > kUnvotedFor;
  });
  spawn_unmatched(view, now);
  keep_shown(view, {}, now);
  return has_unvoted;
}

// A long vehicle's box shows what may be a part of it, but not a person.
bool Tracker::stands_for(Slot slot, const Watched& sighting, float within_m) const {
  const Vec2 offset = sighting.claim.position - tracks_.position(slot, sighting.measured);
  if (norm_squared(offset) < square(within_m - sighting.radius_m)) return true;
  const Track& track = tracks_[slot];
  const ObjectClass kind = sighting.claim.kind;
  return sighting.radius_m == 0 && is_extensive(track.shown_size) &&
         (kind == ObjectClass::kUnknown || !is_small(family_of(kind))) && track.tally.reporters > 1 &&
         box_holds(track.shown_size, track.axis(), offset, 1);
}

// A track that passes through a sighting at a false speed has left it by the time of a scene.
bool Tracker::keeps_up_with(Slot slot, const Watched& sighting, float within_m, Instant now) const {
  if (!stands_for(slot, sighting, within_m)) return false;
  if (!sighting.has_course || tracks_[slot].tally.ballot.bears_out(kVelocity)) return true;
  Watched carried_on = sighting;
  carried_on.claim.position += sighting.claim.velocity * in_seconds(now - sighting.measured);
  carried_on.measured = now;
  return stands_for(slot, carried_on, within_m);
}

// Alignment and a gate together may put an object far from where it was reported, and other vehicles may
// draw a thinly held track away. Such a sighting gets a track there too, so nothing reported is ever missing.
void Tracker::keep_shown(const View& view, std::span<const SeenVote> votes, Instant now) {
  auto next_vote = votes.begin();
  const View::Unaligner as_reported = view.unaligner();
  pools_.resize(tracks_.slots(), kNoPool);
  for (const Claim& claim : view.claims) {
    const SeenVote* vote = claim.slot != kNoSlot && next_vote != votes.end() ? &*next_vote++ : nullptr;
    // Another vehicle's word may carry its track off.
    const bool is_at_risk = vote != nullptr && !tracks_[claim.slot].tally.ballot.bears_out(kVelocity);
    if (claim.age_s > 0 && !is_at_risk) continue;
    const Vec2 place = as_reported(claim.position);
    if (claim.slot != kNoSlot && claim.age_s == 0) {
      Track& track = tracks_[claim.slot];
      track.rounds_to_show = kRoundsToShow;
      if (!is_at_risk && track.tally.reporters >= kPooledFrom && pool(claim, place, view)) continue;
    }
    Watched& sighting = watched_.emplace_back(claim, place, view);
    if (is_at_risk && (!vote->borrowed || claim.kind == ObjectClass::kPedestrian)) {
      sighting.has_course = sighting.claim.has_velocity = true;
      sighting.claim.velocity = vote->borrowed ? Vec2{} : vote->claim.velocity;
    }
    if (claim.slot == kNoSlot || !stands_for(claim.slot, sighting, kShownWithinM))
      show_as_reported(sighting, now);
  }
}

// A round's sightings near one track are watched together, as a disc round where the track was. False if this
// one is too far off for that.
inline bool Tracker::pool(const Claim& claim, Vec2 place, const View& view) {
  if (pools_[claim.slot] == kNoPool) {
    pools_[claim.slot] = watched_.size();
    watched_.emplace_back(claim, tracks_.position(claim.slot, view.measured), view).claim.velocity =
        tracks_.velocity(claim.slot);
  }
  Watched& disc = watched_[pools_[claim.slot]];
  const float off_m =
      norm(place - disc.claim.position - disc.claim.velocity * in_seconds(view.measured - disc.measured));
  if (off_m >= kPooledWithinM) return false;
  disc.radius_m = std::max(disc.radius_m, off_m);
  return true;
}

void Tracker::show_as_reported(Watched& sighting, Instant now) {
  Claim& claim = sighting.claim;
  tracks_.near(Bounds::around(claim.position, kShownWithinM), sighting.measured, near_);
  const auto found = std::ranges::find_if(near_, [&](Slot slot) {
    return (shows(tracks_[slot], now) || tracks_[slot].belief.working.evidence() == 0) &&
           keeps_up_with(slot, sighting, kShownWithinM, now);
  });
  claim.object = {};
  claim.slot = found != near_.end()
                   ? *found
                   : spawn(claim, claim.heading, sighting.measured, voters_.find(sighting.vehicle), now);
  if (claim.slot == kNoSlot) return;
  Track& track = tracks_[claim.slot];
  track.rounds_to_show = std::max(track.rounds_to_show, kRoundsToShow);
  if (track.tally.reporters == 0) track.seen = std::max(track.seen, sighting.measured);
}

// A slow sender's sighting is owed a place in the scenes until its next report.
bool Tracker::is_owed(const Watched& sighting) {
  if (sighting.rounds > 0) return true;
  const Voter* sender = sighting.has_course ? voters_.find(sighting.vehicle) : nullptr;
  return sender != nullptr && sender->counted && sender->measured == sighting.measured &&
         sender->fades < Instant::max();
}

void Tracker::show_strays(Instant now) {
  for (Watched& sighting : watched_) {
    if (sighting.claim.slot != kNoSlot && !keeps_up_with(sighting.claim.slot, sighting, kStaysWithinM, now) &&
        is_owed(sighting))
      show_as_reported(sighting, now);
  }
}

bool Tracker::cut(const Area& area, Instant now, bool degraded, std::vector<SceneObject>& objects) {
  voters_.expire(now);
  if (std::exchange(strays_shown_, now) != now) show_strays(now);
  const bool whole = cut_scene(tracks_, area, now, degraded, objects);
  return parties_.amend(objects) && whole && !overflows(now);
}

void Tracker::end_round(Instant now) {
  voters_.end_round(now);
  for (const auto& [ids, are_twins] : duplicates_) {
    const Slot one = tracks_.find(ids[0]);
    const Slot other = tracks_.find(ids[1]);
    if (std::max(one, other) == kNoSlot) continue;
    if ((are_twins || std::min(tracks_[one].rounds_apart, tracks_[other].rounds_apart) == 0) &&
        are_duplicates(tracks_, one, other, now))
      tracks_.merge(one, other);
  }
  duplicates_.clear();
  show_strays(now);
  for (Watched& sighting : watched_) sighting.rounds -= sighting.rounds > 0;
  std::erase_if(watched_, [this](const Watched& sighting) { return !is_owed(sighting); });
  pools_.clear();
  roll_.call(now);
  tracks_.end_round(now, roll_);
  accounts_.gather(voters_, tracks_, now);
  settle_fields(accounts_, tracks_);
  parties_.settle(accounts_, voters_, tracks_);
  carry_disputes_over(accounts_, tracks_);
}

void Tracker::retime(Duration later) {
  tracks_.retime(later);
  voters_.retime(later);
  restored_places_.retime(later);
  for (Watched& sighting : watched_) sighting.measured += later;
}

void Tracker::distrust_restored_age() {
  for (const Slot slot : tracks_.in_id_order()) tracks_[slot].misdated = true;
  some_are_misdated_ = true;
}

bool Tracker::restore(ByteView saved, Duration age, Instant now, bool is_sure) {
  // Two good clocks may differ by more than a handover takes.
  if (age > -kDeadline) age = std::max(age, Duration{});
  Tracks tracks(region_, regions_);
  tracks.ids() = tracks_.ids();
  if (!restore_tracks(saved, age, now, tracks)) return false;
  tracks.ids().skip_leaders(unsaved_leaders_);
  voters_.clear();
  parties_.clear();
  duplicates_.clear();
  watched_.clear();
  pools_.clear();
  tracks_ = std::move(tracks);
  restored_places_.note(tracks_, now);
  views_to_date_ = tracks_.in_id_order().empty() ? 0 : kViewsToDate;
  dating_until_ = now + kOutageLifetime;
  save_is_fresh_ = age <= kTimeToReturn;
  some_are_misdated_ =
      std::ranges::any_of(tracks_.in_id_order(), [&](Slot slot) { return tracks_[slot].misdated; });
  if (!is_sure) distrust_restored_age();
  return true;
}

}  // namespace harborline::tracker
