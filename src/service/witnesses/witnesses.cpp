#include "witnesses/witnesses.h"

#include "city/city.h"
#include "intake/arrival.h"

namespace harborline::witnesses {
namespace {

using tracker::Voter;

// A report that was held up is judged by the lapsed votes of so many vehicles, from so near. Each costs as
// much as a report's own votes. The rest keep their last words, so a minority still convicts nobody.
constexpr int kMostRecalled = 48;
constexpr float kRecalledWithinM = 3 * sight::kLookRangeM;

// Whether witnesses that are not in the ballot would contradict the report.
bool is_denied_unheard(const sight::Look& look) {
  if ((look.unheard_seen | look.unheard_missed) == 0) return false;
  return claims(look) ? look.unheard_missed >= std::max(look.others.seen + 1, 2)
                      : look.listing == sight::Listing::kNone && look.before == sight::Before::kListed &&
                            look.others.seen < 2 && look.unheard_seen >= 2;
}

}  // namespace

Witnesses::Witnesses(tracker::Tracker& tracker, const Area& ground)
    : tracker_(tracker),
      words_(tracker, roll_),
      hearings_(tracker, roll_),
      silences_(roll_),
      absentees_(roll_, ground) {}

// ---- A report

// A late neighbour's witness may have been flagged since it was heard. What it could say is in doubt instead.
// Its views come after the whole of a bunch, so the dates must show that its votes are of the same time.
bool Witnesses::locate(tracker::View& view, bool searching, Instant now) {
  int recalled = 0;
  bool are_old = false;
  const auto recall = [&](const Voter& voter) {
    if (recalled == kMostRecalled || norm(voter.standpoint - view.standpoint) > kRecalledWithinM ||
        (!voter.judged_here && absentees_.lacks_region_at(voter.standpoint)))
      return false;
    are_old |= !voter.judged_here &&
               view.measured - voter.measured > std::max(voter.overdue - voter.heard, intake::kOldestReport);
    return ++recalled > 0;
  };
  tracker_.locate(view, searching, now, std::ref(recall));
  return are_old;
}

void Witnesses::take_back(VehicleId vehicle, const intake::Omissions& omissions, Instant now) {
  Witness* witness = roll_.find(vehicle);
  if (witness == nullptr) return;
  if (omissions.deny_nothing && witness->has_voice) {
    hearings_.reopen(witness->word.votes, now);
    if (!witness->word.has_lapsed) hearings_.reopen(tracker_.voter().misses, now);
  }
  words_.drop(*witness);
}

void Witnesses::note_votes(const intake::Omissions& omissions, bool late, Instant now) {
  const Voter& voter = tracker_.voter();
  roll_.latest = now;
  // One on probation would have weight but for a fault, so its votes count as late ones do.
  const Stamp stamp = voter.stamp.value_or(Stamp{.trust = 1});
  if (stamp.on_probation ? !late : voter.sender.on_trial || stamp.down_weighted())
    return dismiss(voter.sender.vehicle);
  Witness& witness = roll_.note_votes(voter, omissions, late, now);
  hearings_.note_votes();
  if (late) return words_.keep(voter, true);
  if (witness.has_voice) words_.keep_unknown(witness, omissions.unknown);
}

void Witnesses::keep_last_word(VehicleId vehicle) {
  const Voter* voter = tracker_.voters().find(vehicle);
  if (voter != nullptr && voter->counted && voter->trust > 0) lapse(*voter);
}

// Nobody has worked out what it could see.
bool Witnesses::presume_denials(tracker::View& view, const intake::Omissions& omissions,
                                float range_m) const {
  if (omissions.deny_nothing || !absentees_.is_kept_from_dossier(view.sender.vehicle)) return false;
  const tracker::Tracks& tracks = tracker_.tracks();
  std::vector<tracker::Slot> lacked;
  tracks.within(view.standpoint, std::min(range_m, sight::kLookRangeM), view.instant(), lacked, view.claims);
  if (lacked.size() > tracker::kMaxMisses) return false;
  for (const tracker::Slot slot : lacked)
    view.misses.push_back({tracks.position(slot, view.instant()), tracks[slot].id, 0, slot});
  return true;
}

void Witnesses::dismiss(VehicleId vehicle) {
  if (auto entry = roll_.all.extract(vehicle)) words_.drop(entry.mapped());
}

// ---- Faults

void Witnesses::note_takeover(Instant now) {
  losses_.note_takeover(now);
  absentees_.await_members(now);
}

void Witnesses::note_rival(Instant now) {
  losses_.note_rival(now);
  absentees_.note_cut(now);
  note_drop(now);
}

void Witnesses::note_drop(Instant now) {
  losses_.note_drop(now);
  absentees_.await_members(now);
}

Instant Witnesses::note_missed_turn(Instant now) {
  absentees_.await_members(now);
  return losses_.note_missed_turn(now);
}

void Witnesses::note_lost_views(Instant now) {
  hearings_.reopen_for_neighbours(losses_.note_lost_views(now), now);
}

void Witnesses::forget_tracks() {
  words_.forget_tracks();
  hearings_.forget_tracks();
}

void Witnesses::call(Instant now) {
  roll_.latest = now;
  ranges_ = {};
  words_.end_round(now);
  silences_.begin_round();
  absl::erase_if(roll_.all, [&](auto& entry) {
    Witness& witness = entry.second;
    const bool is_recent = now - std::max(witness.heard, witness.voted) <= kRememberedFor;
    if (!is_recent && (!witness.is_awaited || witness.is_succeeded)) return true;
    witness.is_ours &= is_recent;
    witness.has_voice &= now - witness.voted <= kRememberedFor;
    witness.is_awaited |= absentees_.is_cut_off(witness, now);
    silences_.call(entry.first, witness, now);
    if (witness.is_ours && witness.member.range_m > ranges_.back()) {
      ranges_.back() = witness.member.range_m;
      std::ranges::sort(ranges_, std::greater{});
    }
    return false;
  });
  // A new leader hears everyone for the first time.
  if (!losses_.is_whole(now)) roll_.comers.clear();
  silences_.end_round(now);
  hearings_.end_round(now);
  absentees_.find_missing(now);
}

// ---- For scenes and the judge

void Witnesses::qualify(std::span<SceneObject> objects) const {
  if (absentees_.empty() && silences_.empty()) return;
  for (SceneObject& object : objects) {
    if (object.status == Status::kUnverified) continue;
    const tracker::Track& track = tracker_.tracks()[tracker_.tracks().find(object.id)];
    const tracker::Ballot& ballot = track.tally.ballot;
    const int lead = ballot.seen - ballot.missed;
    if (object.status == Status::kRefuted
            ? could_see(object.position, 0, ballot.refuting - ballot.seen - track.may_yet_second())
            : could_deny(object.position, 0, lead - track.may_yet_deny()) ||
                  silences_.silent_on(track, object.position) >= lead - track.unheard_missed)
      std::tie(object.status, object.borne_out) = std::pair(Status::kUnverified, BorneOut{});
  }
}

bool Witnesses::could_contest(const sight::Examination& examination) const {
  return examination.broken_s > 0 ||
         silences_.has_lost_words_near(examination.position, sight::kLookRangeM) ||
         std::ranges::any_of(examination.looks, is_denied_unheard);
}

// A missing vehicle that never reports again may have parked. But it may as well have driven on, or have a
// radio that is still out.
Inquest Witnesses::open_inquest(Vec2 place, Instant since) const {
  return {place, since, absentees_.is_one_near(place) || silenced_near(place, 0) > 0};
}

// A silent neighbour had nobody there if it returns with no view lost.
sight::Absence Witnesses::review(const Inquest& inquest, Instant now) const {
  const auto has_no_weight = [&](const Voter& voter) {
    return &voter != &tracker_.voter() && now <= voter.overdue && !voter.stamp && !voter.sender.on_trial &&
           norm(voter.standpoint - inquest.place) <= kTrackingMarginM;
  };
  if (losses_.is_any_since(inquest.since) || inquest.had_absentees || absentees_.is_one_near(inquest.place) ||
      silenced_near(inquest.place, 0) > 0 || std::ranges::any_of(tracker_.voters().all(), has_no_weight))
    return sight::Absence::kUnexplained;
  return could_see(inquest.place, 0, 1) ? sight::Absence::kLasts : sight::Absence::kOfNobody;
}

bool Witnesses::could_see(Vec2 place, float within_m, int needed) const {
  return absentees_.are_in_reach(needed, place, within_m, Whereabouts::kAnywhere);
}

bool Witnesses::could_deny(Vec2 place, float within_m, int needed) const {
  return absentees_.are_in_reach(needed, place, within_m, sight::kLookRangeM);
}

bool Witnesses::loses_reports_near(Vec2 place) const {
  return std::ranges::any_of(roll_.all, [&](const auto& entry) {
    return roll_.latest - entry.second.last_loss < kRememberedFor &&
           norm(entry.second.member.place - place) < sight::kLookRangeM;
  });
}

}  // namespace harborline::witnesses
