#include "fusion/coverage.h"

#include <numeric>

#include "base/contains.h"
#include "base/vectorised.h"
#include "city/city.h"
#include "fusion/looks.h"
#include "trust/bearings.h"

namespace harborline::fusion {
namespace {

using tracker::kLongAgo;
using tracker::kLongestInterval;
using tracker::Voter;

// A silent witness stays on the roll for this long. Longer rides out longer outages, and waits for more that
// have parked.
constexpr Duration kRememberedFor = 10s;
// Its last word stands for so many times as long as it has been heard, so that an accomplice can't keep a
// question open by turning up once. It stands for a slow sender's interval in any case.
constexpr int kCreditPerHeard = 2;
// Once a vehicle near it has been heard for this long, it is taken to have left, and no new track waits for
// it.
constexpr Duration kPatience = kLongestInterval + tracker::kVoteGrace;
// It takes two reports to show how long a slow sender's vote stands.
constexpr Duration kAwaitFor = 2 * kLongestInterval + kDeadline;
// So many that fall silent together show an outage. Fewer lets cars that park, or accomplices, delay more
// flags.
constexpr int kLeastInOutage = 3;
// With no fault, a dossier or its holder's word comes within this. Shorter puts calm handoffs in doubt.
constexpr Duration kDossierDueWithin = 400ms;
// More bounds the doubt more closely in a large cut, and slows each scene and each judgement in it.
constexpr std::size_t kMostApart = 256;
// The same for a neighbour's doubt, and the length of each batch.
constexpr std::size_t kMostTold = 32;
// No more are counted than could level twice a track's votes and so many, and no more accounts are compared.
constexpr int kVotesToCome = 8;
constexpr std::size_t kMostAccounts = 64;
constexpr float kStandingMps = 2;  // A standing vehicle's fixes may seem to move so fast.
// The hearings of so many witnesses are counted in every round, however slow they are.
constexpr std::size_t kFewOnTheRoll = 128;

}  // namespace

// ---- Who is heard

void Coverage::hear(const Member& member, Instant now) {
  Witness& witness = roll_[member.vehicle];
  const Member last = std::exchange(witness.member, member);
  witness.member.range_m = std::max(last.range_m, member.range_m);
  const float step_m = norm(member.place - last.place);
  const float step_s = std::max(tracker::in_seconds(now - witness.heard), kReportS);
  if (last.lacks_dossier && !trust::is_leap(step_m, step_s))
    witness.member.speed_mps = std::max(member.speed_mps, step_m / step_s);
  witness.heard = now;
  witness.silent_in_calm = {};
  witness.is_ours = true;
  witness.dossier_due =
      member.lacks_dossier ? std::min(witness.dossier_due, now + kDossierDueWithin) : Instant::max();
}

void Coverage::expect(const Member& member, Instant now) {
  const Witness& known = roll_[member.vehicle];
  if (known.is_ours && !member.lacks_dossier) return;
  const LostWord lost_word = std::max(known.member.lost_word, member.lost_word);
  hear(member, now);
  roll_[member.vehicle].member.lost_word = lost_word;
  if (member.lacks_dossier) roll_[member.vehicle].dossier_due = now;
  // How long the last leader had heard it is not saved, and no accomplice can bring a takeover about.
  if (lost_word != LostWord::kNone) roll_[member.vehicle].credit = kRememberedFor;
}

void Coverage::inherit_silent(const Member& member, Instant now) {
  Witness& witness = roll_[member.vehicle];
  if (!witness.is_ours) std::tie(witness.member, witness.heard) = std::pair(member, now);
  witness.member.lost_word = member.lost_word;
}

void Coverage::settle(VehicleId vehicle) {
  const auto found = roll_.find(vehicle);
  if (found == roll_.end() || !found->second.member.lacks_dossier) return;
  Witness& witness = found->second;
  witness.is_ours = witness.member.lacks_dossier = false;
  witness.dossier_due = Instant::max();
}

void Coverage::release(VehicleId vehicle) {
  if (const auto found = roll_.find(vehicle); found != roll_.end()) found->second.is_ours = false;
}

void Coverage::dismiss(VehicleId vehicle) {
  if (auto entry = roll_.extract(vehicle)) drop_word(entry.mapped());
}

// If that report can deny nothing, what its sender denied before must wait for one that can.
void Coverage::take_back(VehicleId vehicle, const Source& source, Instant now) {
  const auto found = roll_.find(vehicle);
  if (found == roll_.end()) return;
  const auto reopen = [&](const tracker::Vote& vote) {
    if (vote.seen || !tracker_.tracks().holds(vote.slot, vote.generation)) return;
    std::uint8_t& yet_to_speak = tracker_.tracks()[vote.slot].yet_to_speak;
    yet_to_speak += yet_to_speak < UINT8_MAX;
    hearings_.try_emplace(vote.slot, Hearing{vote.generation, now, now});
  };
  if (source.denies_nothing() && found->second.has_voice) {
    std::ranges::for_each(found->second.word, reopen);
    if (!found->second.has_lapsed) std::ranges::for_each(tracker_.voter().misses, reopen);
  }
  drop_word(found->second);
}

void Coverage::note_votes(const Voter& voter, const Source& source, bool late, Instant now) {
  now_ = now;
  const VehicleId vehicle = voter.sender.vehicle;
  if (voter.sender.on_trial || (voter.stamp && voter.stamp->down_weighted())) return dismiss(vehicle);
  Witness& witness = roll_[vehicle];
  // Another region has judged its latest report, so it has driven on.
  if (!voter.judged_here && !late && voter.measured > witness.heard) settle(vehicle);
  witness.member.vehicle = vehicle;
  witness.member.place = voter.standpoint;
  witness.has_voice = !voter.displaced && (late || voter.stamp);
  const Duration gap = now - std::exchange(witness.voted, now);
  if (now <= witness.overdue)
    witness.credit = std::min(witness.credit + kCreditPerHeard * gap, kRememberedFor);
  witness.member.lost_word = LostWord::kNone;
  ++votes_since_count_;
  if (now > witness.overdue) witness.voting_since = now;
  witness.knew_until = source.knew_until();
  witness.overdue = voter.overdue;
  witness.last_loss = source.last_loss();
  witness.heard_within = source.next_within() + (kReportedWithin - kLongestInterval);
  if (!source.denies_nothing()) witness.answered = now;
  witness.say_until = source.denies_nothing() ? kLongAgo : voter.overdue;
  if (late) return keep_word(voter, true);
  if (!witness.has_voice) return;
  for (const tracker::Subject& subject : source.unknown()) {
    for (const bool seen : {true, false})
      tally(witness.word.emplace_back(tracker::Vote{subject, {}, seen}), 1);
  }
}

// ---- Last words

void Coverage::tally(const tracker::Vote& vote, int sign) {
  if (!tracker_.tracks().holds(vote.slot, vote.generation)) return;
  tracker::Track& track = tracker_.tracks()[vote.slot];
  (vote.seen ? track.unheard_seen : track.unheard_missed) += sign;
}

void Coverage::keep_word(const Voter& voter, bool late) {
  const VehicleId vehicle = voter.sender.vehicle;
  const auto found = roll_.find(vehicle);
  if (found == roll_.end() || !found->second.has_voice || found->second.has_lapsed) return;
  Witness& witness = found->second;
  drop_word(witness);
  witness.has_lapsed = true;
  witness.described = voter.instant;
  witness.group = voter.grouped ? std::optional(voter.sender.group) : std::nullopt;
  const auto keep = [&](const tracker::Vote& vote) {
    if (!late && vote.standing != tracker::Standing::kWitness) return false;
    if (witness.group &&
        !seats_.try_emplace({*witness.group, vote.slot, vote.generation}, vehicle, vote).second)
      return false;
    tally(witness.word.emplace_back(vote), 1);
    return true;
  };
  for (const tracker::SeenVote& vote : voter.sightings) {
    if (keep(vote)) witness.sightings.push_back(figure_of(vote.claim));
  }
  for (const tracker::Vote& vote : voter.misses) keep(vote);
  with_words_.emplace_back(voter.standpoint, vehicle);
}

void Coverage::drop_word(Witness& witness) {
  for (const tracker::Vote& vote : witness.word) {
    if (witness.has_lapsed && witness.group) {
      const auto seat = seats_.find(Seat{*witness.group, vote.slot, vote.generation});
      if (seat == seats_.end() || seat->second.first != witness.member.vehicle) continue;
      seats_.erase(seat);
    }
    tally(vote, -1);
  }
  witness.word.clear();
  witness.sightings.clear();
  witness.has_lapsed = false;
}

// A member that is heard speaks for its group.
void Coverage::count(const Voter& voter) {
  const auto found = roll_.find(voter.sender.vehicle);
  if (found != roll_.end() && found->second.has_lapsed) drop_word(found->second);
  if (!voter.grouped || seats_.empty()) return;
  for (const tracker::Subject& subject : voter.subjects) {
    if (const auto seat = seats_.extract(Seat{voter.sender.group, subject.slot, subject.generation}))
      tally(seat.mapped().second, -1);
  }
}

std::vector<trust::Figure> Coverage::accounts_of(Vec2 place) const {
  std::vector<trust::Figure> accounts;
  std::vector<VehicleId> asked;
  for (const auto& [standpoint, vehicle] : with_words_) {
    if (norm_squared(standpoint - place) > square(kTrackingMarginM) || contains(asked, vehicle)) continue;
    const auto found = roll_.find(vehicle);
    if (found == roll_.end() || found->second.sightings.empty()) continue;
    const float since_s = tracker::in_seconds(now_ - found->second.described);
    const auto place_of = [&](const trust::Figure& one) { return one.position + one.velocity * since_s; };
    trust::Figure nearest = std::ranges::min(found->second.sightings, {}, [&](const trust::Figure& one) {
      return norm_squared(place_of(one) - place);
    });
    nearest.position = place_of(nearest);
    if (norm(nearest.position - place) <= trust::kFarthestMoveM) accounts.push_back(nearest);
    asked.push_back(vehicle);
    if (asked.size() == kMostAccounts) break;
  }
  return accounts;
}

bool Coverage::has_fallen_silent(ObjectId object, bool seen) const {
  const tracker::Slot slot = tracker_.tracks().find(object);
  const auto says_so = [&](const tracker::Vote& vote) {
    return vote.slot == slot && vote.seen == seen && tracker_.tracks().holds(slot, vote.generation);
  };
  return std::ranges::any_of(roll_, [&](const auto& entry) {
    return now_ > entry.second.overdue + kLongestInterval && std::ranges::any_of(entry.second.word, says_so);
  });
}

bool Coverage::loses_reports_near(Vec2 place) const {
  return std::ranges::any_of(roll_, [&](const auto& entry) {
    return now_ - entry.second.last_loss < kRememberedFor &&
           norm(entry.second.member.place - place) < trust::kLookRangeM;
  });
}

// Vehicles park one by one, so several that stop sending together have lost their radio. A group is one
// witness.
int Coverage::silenced_near(Vec2 place, float ago_s) const {
  struct Silence {
    const Witness* witness;
    Instant voted, overdue, knew_until;
  };
  std::vector<Silence> silent;
  for (const Silent& one : silent_) {
    const auto found = roll_.find(one.vehicle);
    if (found == roll_.end() || norm(one.place - place) > kTrackingMarginM) continue;
    const Witness& witness = found->second;
    if (witness.has_voice && now_ > witness.overdue) {
      silent.push_back({&witness, witness.voted, witness.overdue, witness.knew_until});
    } else if (witness.lost_word(now_) != LostWord::kNone) {
      // Only an earlier leader has heard it, and its interval is not known.
      const Instant last = witness.heard - witness.member.silent;
      silent.push_back({&witness, last, last + tracker::kShortestInterval + tracker::kVoteGrace, last});
    }
  }
  const auto counts = [&](const Silence& one) {
    const Member& member = one.witness->member;
    int together = 0;
    const auto completes_an_outage = [&](const Silence& other) {
      return other.voted <= one.overdue && one.voted <= other.overdue && ++together == kLeastInOutage;
    };
    return now_ > one.overdue && now_ - one.knew_until + tracker::kShortestInterval >= from_seconds(ago_s) &&
           Whereabouts::after(now_ - one.voted, member.place, member.speed_mps, 0).reaches(place) &&
           std::ranges::any_of(silent, completes_an_outage);
  };
  std::vector<GroupId> groups;
  return static_cast<int>(std::ranges::count_if(silent, [&](const Silence& one) {
    const std::optional<GroupId>& group = one.witness->group;
    if (!counts(one) || (group && contains(groups, *group))) return false;
    if (group) groups.push_back(*group);
    return true;
  }));
}

void Coverage::forget_tracks() {
  for (auto& [vehicle, witness] : roll_) {
    witness.word.clear();
    witness.sightings.clear();
    witness.has_lapsed = false;
  }
  seats_.clear();
  hearings_.clear();
}

// ---- New tracks

// A vehicle can deny an object only in a report that is judged after its region knows of the track. Until
// then, three quick witnesses could pass for a majority.
void Coverage::open(tracker::Slot slot, const Voter* lister, Instant now) {
  tracker::Track& track = tracker_.tracks()[slot];
  track.yet_to_speak = UINT8_MAX;
  const auto found = lister != nullptr ? roll_.find(lister->sender.vehicle) : roll_.end();
  const bool unbroken = found != roll_.end() && now <= found->second.overdue;
  hearings_[slot] = {track.generation, now, unbroken ? found->second.voting_since : now};
}

void Coverage::note_lost_views(Instant now) {
  const Instant known_from = now + listing_;
  count_due_ = lost_reports_ = now;
  for (auto& [slot, hearing] : hearings_) hearing.opened = known_from;
  for (const Voter& voter : tracker_.voters().all()) {
    if (voter.judged_here) continue;
    for (const tracker::Vote& miss : voter.misses) {
      if (tracker_.tracks().holds(miss.slot, miss.generation))
        hearings_[miss.slot] = {miss.generation, known_from, now};
    }
  }
}

bool Coverage::awaits(const Hearing& hearing, const Listener& listener, Instant now) {
  return (listener.knew_until <= hearing.opened) &
         (norm_squared(listener.place - hearing.place) <= square(trust::kLookRangeM)) &
         ((now <= listener.overdue + kLongestInterval) | (now <= hearing.heard_since + kPatience));
}

// In columns, since each hearing is set against them all.
struct Coverage::Listeners {
  std::vector<Instant> knew_until, overdue;
  std::vector<float> x, y;

  void add(const Listener& one) {
    knew_until.push_back(one.knew_until);
    overdue.push_back(one.overdue);
    x.push_back(one.place.x);
    y.push_back(one.place.y);
  }
  HARBORLINE_VECTORISED int awaited_by(const Hearing hearing, Instant now) const {
    int awaited = 0;
    for (std::size_t one = 0; one < x.size(); ++one)
      awaited += awaits(hearing, {knew_until[one], overdue[one], {x[one], y[one]}}, now);
    return awaited;
  }
};

// Among slow senders nearly every witness is awaited for some track, so this reads as little of each as it
// can.
void Coverage::count_hearings(Instant now) {
  tracker::Tracks& tracks = tracker_.tracks();
  absl::erase_if(hearings_,
                 [&](const auto& entry) { return !tracks.holds(entry.first, entry.second.generation); });
  if (hearings_.empty()) return;
  Instant latest = Instant::min();
  std::vector<Hearing*> by_slot(tracks.slots());
  for (auto& [slot, hearing] : hearings_) {
    latest = std::max(latest, hearing.opened);
    hearing.place = tracks.position(slot, now);
    by_slot[slot] = &hearing;
  }

  Listeners listeners;
  std::vector<std::uint16_t> heard;  // Of a voter's subjects.
  for (const auto& [vehicle, witness] : roll_) {
    if (!witness.has_voice || witness.knew_until > latest) continue;
    const Listener listener{witness.knew_until, witness.overdue, witness.member.place};
    listeners.add(listener);
    const auto note_answer = [&, voted = witness.voted](const tracker::Subject& vote, bool seen) {
      Hearing* hearing = by_slot[vote.slot];
      if (hearing == nullptr || hearing->generation != vote.generation) return;
      // A miss that is older than the hearing may be gone before the next count.
      hearing->answered += (seen | (voted >= hearing->opened)) & awaits(*hearing, listener, now);
    };
    for (const tracker::Vote& vote : witness.word) {
      if (witness.has_lapsed) note_answer(vote, vote.seen);
    }
    const Voter* voter = witness.has_lapsed ? nullptr : tracker_.voters().find(vehicle);
    if (voter == nullptr || !voter->counted) continue;
    heard.resize(voter->subjects.size());
    std::iota(heard.begin(), heard.end(), 0);
    tracker::keep_if(heard,
                     [&](std::size_t index) { return by_slot[voter->subjects[index].slot] != nullptr; });
    for (const std::size_t index : heard)
      note_answer(voter->subjects[index], index < voter->sightings.size());
  }

  absl::erase_if(hearings_, [&](auto& entry) {
    auto& [slot, hearing] = entry;
    tracker::Track& track = tracks[slot];
    const int answered = std::exchange(hearing.answered, 0);
    const int many =
        std::min(2 * (track.tally.ballot.seen + track.tally.ballot.missed) + kVotesToCome, UINT8_MAX);
    const int awaited = std::min(listeners.awaited_by(hearing, now), answered + many);
    track.yet_to_speak =
        static_cast<std::uint8_t>(awaited - answered == many ? UINT8_MAX : awaited - answered);
    return awaited == 0;
  });
}

// ---- Faults

// Lulls in which a member would have been heard add up, and end the wait for it as the fault's end would.
void Coverage::note_lull(Instant began, Instant now) {
  if (now - began < kReportedWithin - kLongestInterval) return;
  for (auto& [vehicle, witness] : roll_) {
    const Duration silent = now - std::max(began, witness.heard);
    if (silent >= witness.heard_within) witness.silent_in_calm += silent;
  }
}

void Coverage::await_members(Instant now) {
  if (const Instant until = std::exchange(awaited_until_, now + kAwaitFor); now < until)
    return note_lull(until - kAwaitFor, now);
  Instant newest = kLongAgo;
  for (const auto& [vehicle, witness] : roll_) {
    if (witness.is_ours) newest = std::max(newest, witness.heard);
  }
  awaited_since_ = newest - kReportedWithin;
  find_missing(now);
}

void Coverage::note_takeover(Instant now) {
  took_over_ = lost_reports_ = now;
  relisted_by_ = std::max(relisted_by_, now + incomplete_for(recalled_listing_));
  await_members(now);
}

void Coverage::note_cut(Instant now) {
  cut_until_ = now + kAwaitFor;
  await_members(now);
}

void Coverage::note_rival(Instant now) {
  // The vehicles that it answers are not heard here, so how slow they were must last as long as the gap.
  recalled_listing_ = slowest_listing(now);
  relisted_by_ = now + incomplete_for(recalled_listing_);
  note_cut(now);
  note_loss(now);
}

void Coverage::note_loss(Instant now) {
  lost_reports_ = now;
  gap_until_ = std::max(gap_until_, now + incomplete_for(slowest_listing(now)));
  await_members(now);
}

Instant Coverage::note_missed_turn(Instant now) {
  lost_reports_ = now;
  await_members(now);
  return turns_until_ = std::max(turns_until_, now + incomplete_for(slowest_listing(now)));
}

Duration Coverage::slowest_listing(Instant now) const {
  return std::max(listing_, now < relisted_by_ ? recalled_listing_ : Duration{});
}

bool Coverage::is_missing(const Witness& witness, Instant now) const {
  if (witness.lost_word(now) == LostWord::kDissenting) return true;
  if (!witness.is_ours) return false;
  if (!witness.member.lacks_dossier)
    return now < awaited_until_ && witness.heard >= awaited_since_ && now > witness.say_until &&
           witness.silent_in_calm < kAwaitFor;
  const Duration kept_for = now < cut_until_       ? kRememberedFor
                            : now < awaited_until_ ? kReportedWithin + kAwaitFor
                                                   : kReportedWithin;
  return now >= witness.dossier_due && now - witness.heard <= kept_for;
}

std::vector<const Coverage::Witness*> Coverage::absentees(Instant now) const {
  std::vector<const Witness*> absent;
  for (const auto& [vehicle, witness] : roll_) {
    if (is_missing(witness, now)) absent.push_back(&witness);
  }
  std::ranges::sort(absent, {}, [](const Witness* witness) { return witness->member.vehicle; });
  return absent;
}

Whereabouts Coverage::whereabouts_of(const Witness& witness, Instant now) const {
  const Member& member = witness.member;
  // As of the next round.
  const Duration silent = member.silent + now - witness.heard + tracker::kShortestInterval;
  Whereabouts disc =
      Whereabouts::after(std::min(silent, kRememberedFor), member.place, member.speed_mps, member.range_m);
  disc.ground = &ground_;
  if (member.lacks_dossier) disc.reporting = member.vehicle;
  return disc;
}

void Coverage::find_missing(Instant now) {
  missing_.clear();
  for (const Witness* witness : absentees(now)) missing_.push_back(whereabouts_of(*witness, now));
  missing_ = gathered(std::move(missing_), kMostApart);
  told_ = gathered(missing_, kMostTold);
}

std::vector<Member> Coverage::to_hand_on(Instant now) const {
  std::vector<Member> members;
  if (missing_.empty()) return members;
  for (const Witness* witness : absentees(now)) {
    Member member = witness->member;
    member.silent += now - witness->heard;
    if (member.silent <= kRememberedFor && (member.lacks_dossier || now < cut_until_))
      members.push_back(member);
  }
  return members;
}

LostWord Coverage::Witness::lost_word(Instant now) const {
  return member.silent + now - heard <= kRememberedFor ? member.lost_word : LostWord::kNone;
}

// Whether those that are heard would prevail against its last word, and don't while last words count.
bool Coverage::dissents(const Witness& witness) const {
  return std::ranges::any_of(witness.word, [&](const tracker::Vote& vote) {
    if (!tracker_.tracks().holds(vote.slot, vote.generation)) return false;
    const tracker::Track& track = tracker_.tracks()[vote.slot];
    const tracker::Ballot& ballot = track.tally.ballot;
    return vote.seen ? ballot.seen > 0 && ballot.missed > ballot.seen &&
                           ballot.seen + track.unheard_seen >= ballot.missed
                     : ballot.seen >= 2 && ballot.missed + track.unheard_missed >= ballot.seen;
  });
}

std::vector<Member> Coverage::silent_to_hand_on(Instant now) const {
  std::vector<Member> members;
  for (const Silent& one : silent_) {
    const auto found = roll_.find(one.vehicle);
    if (found == roll_.end() || now <= found->second.overdue) continue;
    const Witness& witness = found->second;
    Member& member = members.emplace_back(witness.member);
    if (member.lost_word != LostWord::kNone) {
      member.silent += now - witness.heard;
    } else {
      member.silent = now - witness.voted;
      member.lost_word = dissents(witness) ? LostWord::kDissenting : LostWord::kAny;
    }
  }
  std::ranges::sort(members, {}, &Member::vehicle);
  return members;
}

void Coverage::call(Instant now) {
  now_ = now;
  ranges_ = {};
  members_ = 0;
  with_words_.clear();
  silent_.clear();
  absl::erase_if(roll_, [&](auto& entry) {
    Witness& witness = entry.second;
    if (now - witness.voted > witness.credit && now > witness.overdue + kLongestInterval) drop_word(witness);
    witness.has_voice &= now - witness.voted <= kRememberedFor;
    if (!witness.word.empty()) with_words_.emplace_back(witness.member.place, entry.first);
    const auto add_silent = [&](Duration silence, Duration since) {
      silent_.push_back({entry.first, since, witness.member.place,
                         trust::kLookRangeM - witness.member.speed_mps * tracker::in_seconds(silence)});
    };
    if (witness.lost_word(now) != LostWord::kNone) {
      add_silent(witness.member.silent + now - witness.heard, Duration::max());
    } else if (const Duration silence = now - witness.answered;
               witness.has_voice && now > witness.say_until && silence <= kRememberedFor &&
               (now - witness.voted <= witness.credit || now <= witness.overdue)) {
      add_silent(silence, silence);
    }
    members_ += (witness.is_ours && now - witness.heard <= kReportedWithin) || is_missing(witness, now);
    if (witness.is_ours && witness.member.range_m > ranges_.back()) {
      ranges_.back() = witness.member.range_m;
      std::ranges::sort(ranges_, std::greater{});
    }
    return now - std::max(witness.heard, witness.voted) > kRememberedFor;
  });
  std::ranges::sort(with_words_, {}, &std::pair<Vec2, VehicleId>::second);
  // A count reads every vote, so in a crowd that is heard seldom it waits until most are new. It only falls.
  if (roll_.size() <= kFewOnTheRoll + 2 * votes_since_count_ || now >= count_due_) {
    votes_since_count_ = 0;
    count_due_ = now + kLongestInterval;
    count_hearings(now);
  }
  find_missing(now);
}

// ---- Answers

bool Coverage::is_kept_from_dossier(VehicleId vehicle) const {
  return contains(missing_, std::optional(vehicle), &Whereabouts::reporting) ||
         contains(beyond_, std::optional(vehicle), &Whereabouts::reporting);
}

bool Coverage::has_spoken(VehicleId vehicle) const {
  const auto found = roll_.find(vehicle);
  return found != roll_.end() && found->second.has_lapsed && now_ <= found->second.say_until;
}

bool Coverage::are_in_reach(int needed, Vec2 place, float within_m, float most_range_m) const {
  // Most share their ground, which is slow to search. It is known to lie between these distances.
  const Area* ground = nullptr;
  float beyond_m = 0;
  float nearer_m = 0;
  bool supposed = false;
  for (const std::vector<Whereabouts>* some : {&missing_, &beyond_}) {
    for (const Whereabouts& those : *some) {
      if (needed <= 0) return true;
      const float reach_m = std::min(those.range_m, most_range_m) + within_m;
      if (norm_squared(place - those.centre) > square(those.radius_m + reach_m)) continue;
      if (those.reporting && has_spoken(*those.reporting)) continue;
      if (those.ground != ground)
        std::tie(ground, beyond_m, nearer_m) = std::tuple(those.ground, -1, INFINITY);
      if (reach_m > beyond_m && reach_m < nearer_m)
        (those.ground->comes_within(reach_m, place) ? nearer_m : beyond_m) = reach_m;
      if (reach_m >= nearer_m && !(those.is_supposed && std::exchange(supposed, true)))
        needed -= those.vehicles;
    }
  }
  return needed <= 0;
}

bool Coverage::could_see(Vec2 place, float within_m, int needed) const {
  return are_in_reach(needed, place, within_m, Whereabouts::kAnywhere);
}

bool Coverage::could_deny(Vec2 place, float within_m, int needed) const {
  return are_in_reach(needed, place, within_m, trust::kLookRangeM);
}

bool Coverage::lacks_region_at(Vec2 place) const {
  return std::ranges::any_of(beyond_, [&](const Whereabouts& those) {
    return those.radius_m == Whereabouts::kAnywhere && those.ground->contains(place);
  });
}

// A missing vehicle that never reports again may have parked. But it may as well have driven on, or have a
// radio that is still out.
Inquest Coverage::open_inquest(Vec2 place, Instant since) const {
  const auto reaches = [place](const Whereabouts& those) {
    return those.radius_m < Whereabouts::kAnywhere && those.reaches(place);
  };
  return {place, since, std::ranges::any_of(missing_, reaches) || std::ranges::any_of(beyond_, reaches)};
}

// A silent neighbour had nobody there if it returns with no view lost.
trust::Absence Coverage::review(const Inquest& inquest, Instant now) const {
  const auto has_no_weight = [&](const Voter& voter) {
    return &voter != &tracker_.voter() && now <= voter.overdue && !voter.stamp && !voter.sender.on_trial &&
           norm(voter.standpoint - inquest.place) <= kTrackingMarginM;
  };
  if (lost_reports_ >= inquest.since || inquest.had_absentees ||
      open_inquest(inquest.place, now).had_absentees ||
      std::ranges::any_of(tracker_.voters().all(), has_no_weight))
    return trust::Absence::kUnexplained;
  return could_see(inquest.place, 0, 1) ? trust::Absence::kLasts : trust::Absence::kOfNobody;
}

bool Coverage::has_lost_words_near(Vec2 place, float within_m) const {
  return std::ranges::any_of(silent_, [&](const Silent& one) {
    return one.since == Duration::max() && norm(one.place - place) <= one.reach_m + within_m;
  });
}

// The judge soon takes them to have left, or a liar could go free wherever cars park. A scene can wait.
int Coverage::silent_on(const tracker::Track& track, Vec2 place) const {
  return static_cast<int>(std::ranges::count_if(silent_, [&](const Silent& one) {
    return one.since >= (track.rounds - 1) * tracker::kShortestInterval &&
           norm(one.place - place) <= one.reach_m;
  }));
}

void Coverage::qualify(std::span<SceneObject> objects) const {
  if (missing_.empty() && beyond_.empty() && silent_.empty()) return;
  for (SceneObject& object : objects) {
    if (object.status == Status::kUnverified) continue;
    const tracker::Track& track = tracker_.tracks()[tracker_.tracks().find(object.id)];
    const tracker::Ballot& ballot = track.tally.ballot;
    if (object.status == Status::kRefuted
            ? could_see(object.position, 0, ballot.refuting - ballot.seen - track.may_yet_second())
            : could_deny(object.position, 0, ballot.seen - ballot.missed - track.may_yet_deny()) ||
                  silent_on(track, object.position) >= ballot.seen - ballot.missed - track.unheard_missed)
      std::tie(object.status, object.borne_out) = std::pair(Status::kUnverified, BorneOut{});
  }
}

}  // namespace harborline::fusion
