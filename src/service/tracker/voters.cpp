#include "tracker/voters.h"

#include "base/vectorised.h"

namespace harborline::tracker {
namespace {

Standing standing_of(const Voter& voter) {
  if (voter.displaced) return Standing::kSeconds;
  if (voter.trust == 0) return Standing::kNone;
  return voter.sender.on_trial ? Standing::kOnTrial : Standing::kWitness;
}

bool has_voice(Standing standing) { return standing >= Standing::kWitness; }

// Its sightings were weighed for the age that they would have at most, and are now older. If they still
// placed a track, it would fall back on them whenever a fresher vote was taken out, and leave that sender's
// gate.
void fade(Voter& voter) {
  voter.fades = Instant::max();
  for (SeenVote& vote : voter.sightings) {
    vote.weights[kPlace] = 0;
    vote.weights[kVelocity] = 1 + vote.weights[kVelocity] / kOverdueFading;
  }
}

// The middle of a part is not the middle of the vehicle. Its witnesses would keep the track at their end if
// they came first, since those who see the whole then seem far off.
bool is_one_end(const Claim& claim, const Track& track) {
  const float whole_m = track.agreed_size.length;
  return whole_m >= kLongestCarM && whole_m <= kLongestVehicleM &&
         (track.borne_out.size | (whole_m > track.shown_size.length)) && claim.size.length > 0 &&
         claim.size.length < kPartShare * whole_m;
}

// Two members of a group give one account of an object within these. Less moves seats for honest errors.
constexpr float kSameLengthTimes = 1.3F;
constexpr float kSamePlaceM = 1.5F;
constexpr float kSameAxisSine = 0.35F;

// The bit of a vote's counts for the ballot's count at this offset.
constexpr int count_at(std::size_t offset) { return 1 << offset / sizeof(std::int16_t); }

// The counts of a sighting that a mate's vote, which is so much later, puts in doubt. One that differs on the
// object's fields still finds it there, and one that differs on its place leaves only the head to count.
int doubted_by(const Vote& mate, const Claim& one, float later_s) {
  const int all = UINT16_MAX & ~count_at(offsetof(Ballot, seen)) & ~count_at(offsetof(Ballot, agreeing));
  if (!mate.seen) return all;
  const Claim& other = static_cast<const SeenVote&>(mate).claim;
  if (norm(other.position - other.velocity * later_s - one.position) >= kSamePlaceM) return all;
  const auto [shorter_m, longer_m] = std::minmax(one.size.length, other.size.length);
  const bool turned = one.has_heading && other.has_heading &&
                      std::abs(cross(kDirections[one.heading], kDirections[other.heading])) > kSameAxisSine;
  const bool resized = shorter_m > 0 && longer_m > kSameLengthTimes * shorter_m;
  const bool alike = confusable(one.kind, other.kind) && (longer_m < kShortestCarM || !(turned || resized)) &&
                     (!one.has_velocity || !other.has_velocity || move_alike(one.velocity, other.velocity));
  return alike ? 0 : all & ~count_at(offsetof(Ballot, sure));
}

void narrow(SeenVote& vote, int doubted) {
  vote.counts &= ~doubted;
  vote.divided = true;
  for (const Aspect aspect : {kSize, kHeading}) vote.weights[aspect] = std::min(vote.weights[aspect], 1);
}

}  // namespace

// A stamp ends early if its holder's lease does, or if a flag is waiting for its commit here.
Cause Voter::why_unweighed(Instant now) const {
  if (now > (withheld ? overdue : overdue - kVoteGrace)) return Cause::kOverdue;
  return withheld.value_or(judged_here ? Cause::kUncommitted : Cause::kLateView);
}

Voter* Voters::find(VehicleId vehicle) {
  const auto found = index_.find(vehicle);
  return found == index_.end() ? nullptr : &voters_[found->second];
}

Voter& Voters::enter(const Sender& sender, Instant now) {
  const auto [place, fresh] = index_.try_emplace(sender.vehicle, voters_.size());
  if (fresh) voters_.emplace_back();
  due_.resize(voters_.size(), Instant::max());
  Voter& voter = voters_[place->second];
  const bool joins = fresh || voter.sender.group != sender.group;
  if (joins && !fresh) {
    withdraw(voter);
    leave(voter);
  }
  voter.sender = sender;
  voter.heard = now;
  if (joins) join(voter);
  return voter;
}

void Voters::recount(Voter& voter, auto change) {
  const bool counted = voter.counted;
  withdraw(voter);
  change();
  if (counted) cast(voter);
}

void Voters::look_again_by(const Voter& voter, Instant latest) {
  for (Instant* due : {&due_[&voter - voters_.data()], &earliest_due_}) *due = std::min(*due, latest);
}

void Voters::join(Voter& voter) {
  const std::uint32_t members = ++members_[voter.sender.group];
  voter.grouped = members > 1;
  if (members != 2) return;
  for (Voter& mate : voters_) {
    if (mate.sender.group == voter.sender.group && !mate.grouped) recount(mate, [&] { mate.grouped = true; });
  }
}

void Voters::leave(const Voter& voter) {
  if (--members_[voter.sender.group] == 0) members_.erase(voter.sender.group);
}

void Voters::restamp(Voter& voter, const Stamp& stamp) {
  if (voter.weighed_by && stamp.version > voter.weighed_by->version) voter.weighed_by = stamp;
  if (voter.stamp && stamp.version > voter.stamp->version) recount(voter, [&] { voter.stamp = stamp; });
}

// A member that sees the object speaks before one that misses it, and a surer miss before a less sure one.
void Voters::take_seat(const Voter& voter, Vote& vote) {
  // Vehicles on trial are judged by both kinds of seat, and a group has one voice.
  if (vote.standing == Standing::kOnTrial &&
      seats_.contains(SeatKey{voter.sender.group, vote.slot, vote.generation, Standing::kWitness})) {
    vote.standing = Standing::kNone;
    return;
  }
  if (const auto found = divided_.find(seat_of(voter, vote)); found != divided_.end() && vote.seen)
    narrow(static_cast<SeenVote&>(vote), found->second);
  const Seat own{&vote, voter.trust, voter.instant};
  const auto [entry, vacant] = seats_.try_emplace(seat_of(voter, vote), own);
  if (vacant) return;
  Seat& seat = entry->second;
  if (seat.vote->seen || (!vote.seen && vote.nats <= seat.vote->nats)) {
    vote.standing = Standing::kSeconds;
    return;
  }
  tracks_[vote.slot].tally.count(*seat.vote, seat.trust, seat.instant, -1);
  seat.vote->standing = Standing::kSeconds;
  seat = own;
}

// A sighting stops speaking for its group once most of the group's votes differ from it. Unless most are like
// the one that then speaks, the group's word is only what all of them agree on.
void Voters::hear_the_groups() {
  const auto for_each_seconder = [&](auto visit) {
    for (Voter& voter : voters_) {
      const Standing standing = standing_of(voter);
      if (!voter.grouped || !voter.counted || !has_voice(standing)) continue;
      const auto compare = [&](Vote& vote) {
        if (vote.standing != Standing::kSeconds || !tracks_.holds(vote.slot, vote.generation)) return;
        const auto found = seats_.find(SeatKey{voter.sender.group, vote.slot, vote.generation, standing});
        if (found == seats_.end() || !found->second.vote->seen || !(vote.seen | vote.refutes)) return;
        Seat& seat = found->second;
        const Claim& seated = static_cast<const SeenVote*>(seat.vote)->claim;
        visit(voter, vote, seat, doubted_by(vote, seated, in_seconds(voter.instant - seat.instant)));
      };
      std::ranges::for_each(voter.sightings, compare);
      std::ranges::for_each(voter.misses, compare);
    }
  };
  const auto count_leads = [&] {
    for (auto& [key, seat] : seats_) std::tie(seat.lead, seat.doubted) = std::pair(1, 0);
    for_each_seconder([&](const Voter& /*voter*/, const Vote& /*vote*/, Seat& seat, int doubted) {
      seat.lead += doubted == 0 ? 1 : -1;
      seat.doubted |= doubted;
    });
  };
  const auto recount = [&](const Seat& seat, auto change) {
    auto& sighting = static_cast<SeenVote&>(*seat.vote);
    Track& track = tracks_[sighting.slot];
    track.tally.count(sighting, seat.trust, seat.instant, -1);
    change(sighting);
    track.tally.count(sighting, seat.trust, seat.instant, 1);
    tracks_.update_motion(sighting.slot, track);
  };
  count_leads();
  if (std::ranges::any_of(seats_, [](const auto& entry) { return entry.second.lead < 0; })) {
    for_each_seconder([&](const Voter& voter, Vote& vote, Seat& seat, int doubted) {
      if (doubted == 0 || seat.lead >= 0 || !vote.seen) return;
      recount(seat, [](Vote& outvoted) { outvoted.standing = Standing::kSeconds; });
      recount(seat = {&vote, voter.trust, voter.instant},
              [&](Vote& own) { own.standing = standing_of(voter); });
    });
    count_leads();
  }
  divided_.clear();
  for (const auto& [key, seat] : seats_) {
    if (seat.lead > 0) continue;
    recount(seat, [doubted = divided_[key] = seat.doubted](SeenVote& vote) { narrow(vote, doubted); });
  }
}

HARBORLINE_VECTORISED void Voters::cast(Voter& voter) {
  const Stamp stamp = voter.stamp.value_or(Stamp{});
  voter.trust = static_cast<int>(stamp.say() * kTrustSteps);
  voter.sender.on_trial |= stamp.on_probation;
  const Standing standing = standing_of(voter);
  Track* const tracks = tracks_.data();
  voter.subjects.resize(voter.sightings.size() + voter.misses.size());
  Subject* subject = voter.subjects.data();
  const auto count = [&, trust = voter.trust, instant = voter.instant, grouped = voter.grouped](auto& vote) {
    Track& track = tracks[vote.slot];
    *subject++ = vote;
    const bool holds = track.generation == vote.generation;
    vote.standing = holds ? standing : Standing::kNone;
    if (grouped && has_voice(vote.standing)) take_seat(voter, vote);
    if (holds) track.tally.count(vote, trust, instant, 1);
  };
  for (SeenVote& vote : voter.sightings) {
    if (is_one_end(vote.claim, tracks[vote.slot])) vote.weights[kPlace] = std::min(vote.weights[kPlace], 1);
    count(vote);
    tracks_.update_motion(vote.slot, tracks[vote.slot]);
  }
  for (Vote& vote : voter.misses) count(vote);
  voter.counted = true;
  due_[&voter - voters_.data()] = Instant::max();
  look_again_by(voter, std::min(voter.expires, voter.fades));
  if (standing == Standing::kWitness) roll_.count(voter);
}

HARBORLINE_VECTORISED void Voters::withdraw(Voter& voter) {
  if (!std::exchange(voter.counted, false)) return;
  Track* const tracks = tracks_.data();
  const auto take_out = [&, trust = voter.trust, instant = voter.instant,
                         grouped = voter.grouped](const auto& vote) {
    Track& track = tracks[vote.slot];
    if (grouped && has_voice(vote.standing)) seats_.erase(seat_of(voter, vote));
    if (track.generation == vote.generation) track.tally.count(vote, trust, instant, -1);
  };
  const std::span<const Subject> subjects = voter.subjects;
  const SeenVote* const sightings = voter.sightings.data();
  for (const Subject& subject : subjects.last(voter.misses.size())) tracks[subject.slot].hint_standing();
  visit_fetching(
      voter.sightings.size(), [&](std::size_t index) { tracks[subjects[index].slot].hint_sums(); },
      [&](std::size_t index) {
        const SeenVote& vote = sightings[index];
        take_out(vote);
        tracks_.update_motion(vote.slot, tracks[vote.slot]);
      });
  for (const Vote& vote : voter.misses) take_out(vote);
}

const Tally& Voters::without_group(const Voter& voter, Slot slot) {
  Tally* others = nullptr;
  for (const Standing standing : {Standing::kWitness, Standing::kOnTrial}) {
    if (standing == Standing::kOnTrial && !voter.sender.on_trial) break;
    const auto seat = seats_.find(SeatKey{voter.sender.group, slot, tracks_[slot].generation, standing});
    if (seat == seats_.end()) continue;
    if (others == nullptr) others = &(without_group_ = tracks_[slot].tally);
    const auto [vote, trust, instant, lead, doubted] = seat->second;
    if (vote->seen) {
      others->count(*static_cast<const SeenVote*>(vote), trust, instant, -1);
    } else {
      others->count(*vote, trust, instant, -1);
    }
  }
  return others != nullptr ? *others : tracks_[slot].tally;
}

void Voters::retime(Duration later) {
  for (Voter& voter : voters_) {
    voter.measured += later;
    voter.instant += later;
  }
  for (auto& [key, seat] : seats_) seat.instant += later;
}

void Voters::clear() {
  voters_.clear();
  due_.clear();
  index_.clear();
  members_.clear();
  seats_.clear();
  divided_.clear();
}

void Voters::weigh(Voter& voter, const Stamp& stamp, Instant until) {
  voter.awaits_stamp = false;
  voter.withheld.reset();
  voter.expires = until;
  recount(voter, [&] { voter.stamp = voter.weighed_by = stamp; });
}

void Voters::expire_by(Voter& voter, Instant latest) {
  voter.expires = std::min(voter.expires, latest);
  look_again_by(voter, latest);
}

// Silence must not erase what the witnesses said of a lie before the liar's next report is judged by it.
void Voters::lapse(Voter& voter) {
  withdraw(voter);
  voter.denied = false;
  if (!voter.judged_here) return;
  for (const Vote& vote : voter.sightings) {
    Track& track = tracks_[vote.slot];
    if (tracks_.holds(vote.slot, vote.generation) && track.tally.reporters == 0 &&
        track.tally.ballot.missed >= 2)
      voter.denied = track.denied = true;
  }
}

// A sender that has slowed down looks, until its next report, like one that has stopped. What it alone saw
// stays in scenes for the longest interval, unless witnesses see the place empty.
void Voters::await_next_report(const Voter& voter, Instant now) {
  const float left_s = in_seconds(voter.heard + kLongestInterval + kVoteGrace - now);
  for (const Vote& vote : voter.sightings) {
    Track& track = tracks_[vote.slot];
    if (tracks_.holds(vote.slot, vote.generation) && track.tally.reporters == 0 &&
        track.tally.ballot.covered < 2 && !track.surplus)
      track.show_for(left_s);
  }
}

void Voters::expire(Voter& voter, Instant now) {
  if (!voter.counted) return;
  if (now > voter.expires && voter.trust > 0) roll_.lapse(voter);
  if (now > std::max(voter.expires, voter.stands_until)) {
    lapse(voter);
    await_next_report(voter, now);
    return;
  }
  if (now > voter.expires && voter.stamp) recount(voter, [&] { voter.stamp.reset(); });
  if (now > voter.fades) recount(voter, [&] { fade(voter); });
  look_again_by(voter, std::min(voter.fades, now <= voter.expires ? voter.expires : voter.stands_until));
}

void Voters::expire(Instant now) {
  if (now <= earliest_due_) return;
  Instant earliest = Instant::max();
  for (Instant& due : due_) {
    if (now > due) {
      due = Instant::max();
      expire(voters_[&due - due_.data()], now);
    }
    earliest = std::min(earliest, due);
  }
  earliest_due_ = earliest;
}

void Voters::prepare_for(VehicleId vehicle, const Recall& recall, Instant now) {
  Voter* const sender = find(vehicle);
  if (sender != nullptr && now > sender->overdue - kVoteGrace + kBunchWithin) {
    sender->overdue_from = sender->heard;
    sender->overdue_until = now;
  }
  if (sender == nullptr || !recall || now - sender->overdue_until > kBunchWithin) return expire(now);
  for (Voter& voter : voters_) {
    const bool is_recalled = &voter != sender && voter.weighed_by && now > voter.expires &&
                             voter.expires > sender->overdue_from &&
                             now - voter.heard <= kLongestInterval + kVoteGrace && recall(voter);
    if (!is_recalled) {
      expire(voter, now);
    } else if (!voter.counted || !voter.stamp) {
      withdraw(voter);
      voter.stamp = voter.weighed_by;
      cast(voter);
    }
  }
}

void Voters::end_round(Instant now) {
  constexpr float kKeptEachRound = 1 - kReportS / in_seconds(kTrackLifetime);
  expire(now);
  hear_the_groups();
  for (std::uint32_t index = 0; index < voters_.size();) {
    Voter& voter = voters_[index];
    voter.lone_tracks *= kKeptEachRound;
    if (voter.counted || now - voter.heard <= (voter.denied ? kDeniedLifetime : 2 * kLongestInterval)) {
      ++index;
      continue;
    }
    leave(voter);
    index_[voters_.back().sender.vehicle] = index;
    index_.erase(voter.sender.vehicle);
    std::swap(voter, voters_.back());
    voters_.pop_back();
    due_[index] = due_.back();
    due_.pop_back();
  }
}

}  // namespace harborline::tracker
