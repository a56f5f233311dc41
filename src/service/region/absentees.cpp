#include "region/absentees.h"

#include "region/neighbours.h"
#include "region/rhythm.h"
#include "schema/records.h"
#include "trust/bearings.h"

namespace harborline::region {
namespace {

// The slowest sender had reported within this, when a fault is noticed.
constexpr Duration kReportedWithin = tracker::kLongestInterval + 400ms;
// It takes two reports to show how long a slow sender's vote stands.
constexpr Duration kAwaitFor = 2 * tracker::kLongestInterval + kDeadline;
// With no fault, a dossier or its holder's word comes within this. Shorter puts calm handoffs in doubt.
constexpr Duration kDossierDueWithin = 400ms;
// A silent vehicle may have gone on at the first, or have gained on its last speed at the second. More allows
// for harder driving, and puts more ground in doubt.
constexpr float kDrivesOnMps = 20;
constexpr float kSpeedsUpMps2 = 3;

// More bounds the doubt more closely in a large cut, and slows each scene and each judgement in it.
constexpr std::size_t kMostApart = 256;
constexpr float kSmallestCellM = 32;

// By the node's time of day, which no vehicle can choose.
WallTime judged_at(const Held& held) { return held.dossier.judged + held.dossier.counted_beyond; }

trust::Whereabouts whereabouts(Vec2 last_place, float speed_mps, Duration silent, float range_m) {
  const auto silent_s = static_cast<float>(seconds(std::min(silent, kParkAfter)));
  const float mean_mps =
      std::clamp(speed_mps + kSpeedsUpMps2 * silent_s / 2, kDrivesOnMps, trust::kFastestMps);
  return {last_place, mean_mps * silent_s, std::max(range_m, trust::kLookRangeM)};
}

trust::Whereabouts round_all(std::span<const trust::Whereabouts> discs) {
  Bounds places;
  for (const trust::Whereabouts& one : discs) places.add(one.centre);
  trust::Whereabouts all{.centre = places.centre(), .vehicles = 0};
  for (const trust::Whereabouts& one : discs) {
    all.radius_m = std::max(all.radius_m, norm(one.centre - all.centre) + one.radius_m);
    all.range_m = std::max(all.range_m, one.range_m);
    all.vehicles += one.vehicles;
  }
  return all;
}

}  // namespace

void Absentees::note_fault(const Holdings& holdings, Instant now) {
  if (now < std::exchange(awaited_until_, now + kAwaitFor)) return;
  WallTime newest;
  for (const auto& [vehicle, held] : holdings.all()) {
    if (held.dossier.bearings.position) newest = std::max(newest, judged_at(held));
  }
  judged_since_ = std::clamp(std::exchange(inherited_since_, std::nullopt).value_or(newest),
                             newest - kParkAfter - kReportedWithin, newest - kReportedWithin);
}

void Absentees::note_rival(const Holdings& holdings, Instant now) {
  note_fault(holdings, now);
  rival_until_ = now + kAwaitFor;
}

void Absentees::note_stranger(const fusion::Arrival& arrival, float range_m, Instant now) {
  const Stranger first{arrival.position, range_m, now, now + kDossierDueWithin};
  Stranger& stranger = strangers_.try_emplace(arrival.sender.vehicle, first).first->second;
  const float speed_mps = trust::speed_of(arrival.report, norm(arrival.position - stranger.position),
                                          static_cast<float>(seconds(now - stranger.heard)));
  stranger = {arrival.position, range_m, now, stranger.missed_from, speed_mps};
}

void Absentees::note_vote(VehicleId vehicle, Instant measured) {
  const auto found = strangers_.find(vehicle);
  if (found != strangers_.end() && measured > found->second.heard) strangers_.erase(found);
}

void Absentees::end_round(Instant now) {
  const Duration kept_for = now < rival_until_     ? kParkAfter
                            : now < awaited_until_ ? kReportedWithin + kAwaitFor
                                                   : kReportedWithin;
  std::erase_if(strangers_, [&](const auto& entry) { return now - entry.second.heard > kept_for; });
}

void Absentees::save(Instant now, pb::SavedAbsentees& out) const {
  if (now < rival_until_) {
    out.set_judged_since_us(schema::microseconds_of(judged_since_));
    out.set_rival_for_us((rival_until_ - now).count());
  }
  for (const auto& [vehicle, stranger] : strangers_) {
    if (now < stranger.missed_from) continue;
    pb::SavedAbsentees::Stranger& saved = *out.add_strangers();
    saved.set_vehicle(raw(vehicle));
    saved.set_x(stranger.position.x);
    saved.set_y(stranger.position.y);
    saved.set_range_m(stranger.range_m);
    saved.set_speed_mps(stranger.speed_mps);
    saved.set_silent_us((now - stranger.heard).count());
  }
}

void Absentees::restore(const pb::SavedAbsentees& saved, Instant now) {
  if (saved.has_judged_since_us()) inherited_since_ = schema::time_of(saved.judged_since_us());
  rival_until_ = now + schema::duration_of(saved.rival_for_us());
  for (const pb::SavedAbsentees::Stranger& one : saved.strangers()) {
    strangers_[VehicleId{one.vehicle()}] = {
        {one.x(), one.y()}, one.range_m(), now - schema::duration_of(one.silent_us()), now, one.speed_mps()};
  }
}

void Absentees::add_silent(const Holdings& holdings, fusion::Engine& engine, Now now,
                           std::vector<trust::Whereabouts>& found) const {
  for (const auto& [vehicle, held] : holdings.all()) {
    const auto& position = held.dossier.bearings.position;
    if (!position || judged_at(held) < judged_since_ || held.dossier.stamp().down_weighted() ||
        engine.has_had_its_say(vehicle, now.mono) || strangers_.contains(vehicle))
      continue;
    const Duration silent = std::max(now.mono - held.last_report, now.wall - judged_at(held));
    found.push_back(whereabouts(*position, held.dossier.bearings.speed_mps, silent,
                                held.dossier.bearings.range_m.value_or(kExpectedRangeM)));
  }
}

std::vector<trust::Whereabouts> Absentees::find(const Holdings& holdings, fusion::Engine& engine,
                                                Now now) const {
  std::vector<trust::Whereabouts> found;
  for (const auto& [vehicle, stranger] : strangers_) {
    if (now.mono >= stranger.missed_from)
      found.push_back(
          whereabouts(stranger.position, stranger.speed_mps, now.mono - stranger.heard, stranger.range_m));
  }
  if (now.mono < awaited_until_) add_silent(holdings, engine, now, found);
  return gathered(std::move(found), kMostApart);
}

std::vector<trust::Whereabouts> gathered(std::vector<trust::Whereabouts> discs, std::size_t most) {
  if (discs.size() <= most) return discs;
  std::map<std::pair<float, float>, std::vector<trust::Whereabouts>> cells;
  for (float cell_m = kSmallestCellM; cells.empty() || cells.size() > most; cell_m *= 2) {
    cells.clear();
    for (const trust::Whereabouts& one : discs)
      cells[{std::floor(one.centre.x / cell_m), std::floor(one.centre.y / cell_m)}].push_back(one);
  }
  discs.clear();
  for (const auto& [cell, some] : cells) discs.push_back(round_all(some));
  return discs;
}

}  // namespace harborline::region
