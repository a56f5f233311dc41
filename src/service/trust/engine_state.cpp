#include "trust/engine_state.h"

#include "base/contains.h"
#include "trust/weighing.h"

namespace harborline::trust {
namespace {

// How far off a match may be and still steer the alignment: when following a vehicle, and when first finding
// it.
constexpr float kFollowToleranceM = 1.2F;
constexpr std::array<float, 3> kSearchTolerancesM{4, 2.5F, 1.5F};
constexpr float kSearchSlackM = 2;
// A report that seems this old is also tried as a fresh one from a slow clock. Less costs more reports two
// extra matches.
constexpr float kMaybeSlowClockS = 0.2F;
// A vehicle with this much lead or lag is also tried with none. Less mends smaller splits among the vehicles,
// and costs more reports two extra matches.
constexpr float kDoubtfulLeadS = 0.1F;
// Two sightings give a velocity if they are this far apart in time.
constexpr float kShortestStrideS = 0.04F;
constexpr float kLongestStrideS = 0.6F;
// A scene has an object this near each reported one. Less shows more objects twice.
constexpr float kShownWithinM = 2.9F;
// The same for a track that strays after the report. It is wider, so that a track at the edge stays alone.
constexpr float kOwedWithinM = 3.6F;
// Neighbours are also told where a sighting was reported if alignment moved it this far, and allow the rest
// that much less. Less sends more, and more shows more objects twice.
constexpr float kMovedFarM = 1.2F;
// A scene says that it is incomplete for this long after a sighting found no room.
constexpr Duration kOverflowNotice = 300ms;

}  // namespace

void Engine::State::match(const fusion::Voter& voter, Instant measured, float slack_m, Instant now) {
  tracks.forecast(view->standpoint, measured, forecast);
  matches.match(view->claims, voter, tracks, forecast, slack_m, now);
}

// A sighting with no velocity can't be carried along one, so the tracks are carried back to meet it.
void Engine::State::match_as_sensed(const fusion::Voter& voter, Instant measured, float lead_s, Instant now,
                                    auto then) {
  const bool carried =
      std::abs(lead_s) < kDoubtfulLeadS || std::ranges::all_of(view->claims, &fusion::Claim::has_velocity);
  if (carried) {
    match(voter, measured, 0, now);
    then();
    return;
  }
  fusion::realign({.lead_s = lead_s}, {}, *view);
  match(voter, measured - from_seconds(lead_s), 0, now);
  then();
  fusion::realign({}, {.lead_s = lead_s}, *view);
  tracks.forecast(view->standpoint, measured, forecast);
}

void Engine::State::refit(fusion::Alignment& alignment, float tolerance_m) {
  const fusion::Alignment next = fusion::refit(alignment, *view, matches, tracks, forecast, tolerance_m);
  fusion::realign(alignment, next, *view);
  alignment = next;
}

void Engine::State::borrow_velocities(const fusion::Voter& voter, Instant measured, float lead_s) {
  if (std::ranges::all_of(view->claims, [](const fusion::Claim& claim) {
        return claim.has_velocity || !affirms(claim.stance);
      }))
    return;
  const auto step_s = static_cast<float>(seconds(measured - voter.measured));
  for (const fusion::Vote& last : voter.votes) {
    if (step_s < kShortestStrideS || step_s > kLongestStrideS) break;
    if (!affirms(last.claim.stance) || !tracks.holds(last.slot, last.object) ||
        matches.claim_on(last.slot) < 0)
      continue;
    const fusion::Claim& claim = view->claims[matches.claim_on(last.slot)];
    if (!affirms(claim.stance)) continue;
    const Vec2 step = claim.position - (last.claim.position - last.claim.velocity * lead_s);
    tracks.derive_velocity(last.slot, claim.has_velocity ? claim.velocity : step * (1 / step_s));
  }
  for (std::size_t index = 0; index < view->claims.size(); ++index) {
    fusion::Claim& claim = view->claims[index];
    if (claim.has_velocity || matches.slot_of(index) == fusion::kNoSlot) continue;
    claim.velocity = tracks[matches.slot_of(index)].derived_velocity;
    claim.position += claim.velocity * lead_s;
  }
}

void Engine::State::start_tracks(const fusion::Voter& voter, Instant measured, Instant now) {
  if (!matches.start_tracks(view->claims, measured, tracks, forecast)) overflow_until = now + kOverflowNotice;
  // Nobody is asked to see an echo, so a phantom that had settled on one could never be refuted.
  for (std::size_t index = 0; index < view->claims.size(); ++index) {
    const fusion::Slot slot = matches.slot_of(index);
    if (slot != fusion::kNoSlot && affirms(view->claims[index].stance)) tracks[slot].echo = false;
  }
  for (std::size_t index = 0; index < view->claims.size() && !inheritance.empty(); ++index) {
    const fusion::Slot slot = matches.slot_of(index);
    if (slot != fusion::kNoSlot && affirms(view->claims[index].stance))
      inheritance.pass_to(slot, view->claims[index], measured, voter.votes.empty(), tracks);
  }
}

void Engine::State::try_other_clocks(const Arrival& arrival, const fusion::Voter& voter,
                                     fusion::Alignment& alignment, Instant now) {
  const auto adopt = [&](const fusion::Alignment& next) {
    fusion::realign(alignment, next, *view);
    alignment = next;
  };
  const auto support_with = [&](const fusion::Alignment& trial) {
    fusion::realign(alignment, trial, *view);
    fusion::Support support;
    match_as_sensed(voter, arrival.measured, trial.lead_s, now,
                    [&] { support = support_for(*view, matches, tracks, forecast, kFollowToleranceM); });
    fusion::realign(trial, alignment, *view);
    return support;
  };
  const auto age_s = static_cast<float>(seconds(now - arrival.measured));
  // A lag that would date the report in the future belongs to a clock that is no longer slow.
  if (age_s + alignment.lead_s < -kMaybeSlowClockS / 2) adopt({alignment.shift, alignment.turn_rad});
  // Vehicles that share a wrong lead bear each other out, so a tie goes to the report as it was sent.
  if (std::abs(alignment.lead_s) >= kDoubtfulLeadS) {
    const int as_sent = support_with({}).total;
    if (as_sent > 0 && as_sent >= support_with(alignment).total) adopt({});
  }
  if (age_s + alignment.lead_s < kMaybeSlowClockS) return;
  const fusion::Alignment slow{alignment.shift, alignment.turn_rad, -std::min(age_s, fusion::kMostLagS)};
  const fusion::Support if_slow = support_with(slow);
  // One object alone might be a lie.
  if (if_slow.total - if_slow.greatest > support_with(alignment).total) adopt(slow);
}

void Engine::State::locate(const Arrival& arrival, const fusion::Voter& voter, fusion::Alignment& alignment,
                           bool searching, Instant now) {
  view = &last_view;
  fusion::place_report(arrival.report, arrival.sender.profile, arrival.position,
                       city.plane().north_heading_deg(arrival.position), *view);
  fusion::realign({}, alignment, *view);
  try_other_clocks(arrival, voter, alignment, now);
  if (searching) {
    match(voter, arrival.measured, kSearchSlackM, now);
    for (const float tolerance_m : kSearchTolerancesM) refit(alignment, tolerance_m);
  }
  match_as_sensed(voter, arrival.measured, alignment.lead_s, now, [] {});
  borrow_velocities(voter, arrival.measured, alignment.lead_s);
  refit(alignment, kFollowToleranceM);
  start_tracks(voter, arrival.measured, now);
}

void Engine::State::echo_strays(const fusion::Alignment& alignment, std::size_t sightings, Instant measured) {
  for (std::size_t index = 0; index < sightings; ++index) {
    if (slots[index] == fusion::kNoSlot) continue;
    const Vec2 reported = as_reported(view->claims[index], alignment, view->standpoint);
    const Vec2 offset = reported - forecast.standpoint;
    if (norm_squared(forecast.offset(slots[index]) - offset) < fusion::square(kShownWithinM)) continue;
    fusion::Claim echo = view->claims[index];
    echo.position = reported;
    echo.stance = fusion::Stance::kSaw;
    const auto earlier = std::ranges::find_if(tracks.in_id_order(), [&](fusion::Slot slot) {
      return slot < forecast.x.size() && tracks[slot].echo && tracks[slot].tally.reporters == 0 &&
             !contains(slots, slot) && norm_squared(forecast.offset(slot) - offset) < 1;
    });
    slots.push_back(earlier != tracks.in_id_order().end() ? *earlier : tracks.start(echo, measured));
    if (slots.back() != fusion::kNoSlot) tracks[slots.back()].echo = true;
    view->claims.push_back(echo);
  }
}

void Engine::State::owe_report(const fusion::Alignment& alignment, std::size_t sightings, Instant measured,
                               Instant now) {
  last_moved.standpoint = view->standpoint;
  last_moved.claims.clear();
  for (std::size_t index = 0; index < sightings; ++index) {
    const fusion::Claim& claim = view->claims[index];
    const Vec2 reported = as_reported(claim, alignment, view->standpoint);
    owed.add(claim, reported, kOwedWithinM, slots[index], measured, now);
    if (norm_squared(reported - claim.position) > fusion::square(kMovedFarM))
      last_moved.claims.emplace_back(claim).position = reported;
  }
}

void Engine::State::owe_view(Placing placing, Instant measured, Instant now) {
  const float within_m = kOwedWithinM - (placing == Placing::kAligned ? kMovedFarM : 0);
  for (std::size_t index = 0; index < view->claims.size(); ++index) {
    const fusion::Claim& claim = view->claims[index];
    if (affirms(claim.stance)) owed.add(claim, claim.position, within_m, slots[index], measured, now);
  }
}

void Engine::State::settle_owed(Instant now) {
  if (!owed.settle(now)) overflow_until = now + kOverflowNotice;
}

void Engine::State::vote(fusion::Voter& voter, const std::optional<Stamp>& stamp, Instant measured) {
  voter.stamp = stamp;
  voter.standpoint = view->standpoint;
  voter.measured = measured;
  voter.displaced = view->displaced;
  voter.votes.clear();
  for (std::size_t index = 0; index < slots.size(); ++index) {
    if (slots[index] != fusion::kNoSlot)
      voter.votes.push_back({view->claims[index], tracks[slots[index]].id, slots[index]});
  }
}

void Engine::State::take_matched_slots() {
  slots.resize(view->claims.size());
  for (std::size_t index = 0; index < slots.size(); ++index) slots[index] = matches.slot_of(index);
}

void Engine::State::mark_unwitnessed(fusion::Voter& voter) const {
  for (const Look& look : comparison.looks()) {
    if (look.claim <= 0 || look.crowded || look.others.seen >= 2 || verdict_of(look) != Verdict::kUnwitnessed)
      continue;
    const auto vote = std::ranges::find(voter.votes, look.track, &fusion::Vote::object);
    if (vote != voter.votes.end()) vote->unwitnessed = true;
  }
}

std::vector<FlagEvidence> Engine::State::examine(const fusion::Voter& voter, float elapsed_s,
                                                 Dossier& dossier, Case& file, Instant now) {
  convictions.clear();
  examiner->examine(
      {voter.vehicle, comparison.looks(), elapsed_s, tracks, forecast.since_epoch_s, model, conditions},
      dossier, convictions);
  if (dossier.flags + convictions.size() > 0) dossier.trust = std::min(dossier.trust, kFlaggedTrust);
  const Moment moment{voters, tracks, voter, *view, comparison.looks(), now};
  file.clips.record(moment, dossier, convictions);
  std::vector<FlagEvidence> flags;
  for (const Conviction& conviction : convictions) {
    ++dossier.flags;
    flags.push_back(file.clips.evidence(moment, conviction));
    flags.back().flag.serial = ++dossier.flags_raised;
  }
  return flags;
}

}  // namespace harborline::trust
