#include "witnesses/roll.h"

#include "sight/parameters.h"

namespace harborline::witnesses {

void Roll::hear(const Member& member, Instant now) {
  Witness& witness = all[member.vehicle];
  const Member last = std::exchange(witness.member, member);
  witness.member.range_m = std::max(last.range_m, member.range_m);
  const float step_m = norm(member.place - last.place);
  const float step_s = std::max(tracker::in_seconds(now - witness.heard), kReportS);
  if (last.lacks_dossier && !sight::is_leap(step_m, step_s))
    witness.member.speed_mps = std::max(member.speed_mps, step_m / step_s);
  witness.heard = now;
  witness.silent_in_calm = {};
  witness.end_wait();
  witness.is_ours = true;
  witness.dossier_due =
      member.lacks_dossier ? std::min(witness.dossier_due, now + kDossierDueWithin) : Instant::max();
}

void Roll::expect(const Member& member, Instant now) {
  Witness& witness = all[member.vehicle];
  if (witness.is_ours && !member.lacks_dossier) return;
  const LostWord lost_word = std::max(witness.member.lost_word, member.lost_word);
  hear(member, now);
  witness.member.lost_word = lost_word;
  witness.came_to = member.place;
  if (member.lacks_dossier) witness.dossier_due = now;
  // How long the last leader had heard it is not saved, and no accomplice can bring a takeover about.
  if (lost_word != LostWord::kNone) witness.credit = kRememberedFor;
}

void Roll::inherit_silent(const Member& member, Instant now) {
  Witness& witness = all[member.vehicle];
  if (!witness.is_ours) std::tie(witness.member, witness.heard) = std::pair(member, now);
  witness.member.lost_word = member.lost_word;
  witness.is_awaited = member.was_awaited || member.lost_word == LostWord::kDissenting;
  voted = now;
}

void Roll::settle(VehicleId vehicle) {
  Witness* witness = find(vehicle);
  if (witness == nullptr || !witness->member.lacks_dossier) return;
  witness->is_ours = witness->member.lacks_dossier = false;
  witness->dossier_due = Instant::max();
}

void Roll::release(VehicleId vehicle) {
  if (Witness* witness = find(vehicle)) witness->is_ours = false;
}

Witness& Roll::note_votes(const tracker::Voter& voter, const intake::Omissions& omissions, bool late,
                          Instant now) {
  const VehicleId vehicle = voter.sender.vehicle;
  Witness& witness = all[vehicle];
  // Another region has judged its latest report, so it has driven on.
  if (!voter.judged_here && !late && voter.measured > witness.heard) settle(vehicle);
  witness.member.vehicle = vehicle;
  witness.member.place = voter.standpoint;
  witness.member.lost_word = LostWord::kNone;
  witness.has_voice = !voter.displaced && (late || voter.stamp);
  witness.end_wait();
  if (witness.has_voice && !(witness.came_to && norm_squared(voter.standpoint - *witness.came_to) <
                                                    square(sight::kLookRangeM / 2))) {
    witness.came_to = voter.standpoint;
    comers.emplace_back(vehicle, voter.standpoint);
  }
  voted = now;
  const Duration gap = now - std::exchange(witness.voted, now);
  if (now <= witness.overdue) {
    witness.credit = std::min(witness.credit + kCreditPerHeard * gap, kRememberedFor);
  } else {
    witness.voting_since = now;
  }
  witness.knew_until = omissions.answer_until;
  witness.overdue = voter.overdue;
  witness.last_loss = omissions.last_loss;
  witness.heard_within = omissions.stand_for + (kReportedWithin - tracker::kLongestInterval);
  if (!omissions.deny_nothing) witness.answered = now;
  witness.say_until = omissions.deny_nothing ? tracker::kLongAgo : voter.overdue;
  return witness;
}

}  // namespace harborline::witnesses
