#include "region/absentees.h"

#include "region/neighbours.h"
#include "region/rhythm.h"
#include "schema/records.h"

namespace harborline::region {
namespace {

// The slowest sender had reported within this, when a fault is noticed.
constexpr Duration kReportedWithin = tracker::kLongestInterval + 400ms;
// It takes two reports to show how long a slow sender's vote stands.
constexpr Duration kAwaitFor = 2 * tracker::kLongestInterval + kDeadline;
constexpr Duration kOverdueAfter = tracker::kShortestInterval + tracker::kVoteGrace;
// With no fault, a dossier or its holder's word comes within this. Shorter puts calm handoffs in doubt.
constexpr Duration kDossierDueWithin = 400ms;
// More allows for faster vehicles, and puts more ground in doubt.
constexpr float kDrivesOnMps = 20;

// More bounds the doubt more closely in a large cut, and lengthens each batch.
constexpr std::size_t kMostApart = 16;

// By the node's time of day, which no vehicle can choose.
WallTime judged_at(const Held& held) { return held.dossier.judged + held.dossier.counted_beyond; }

trust::Whereabouts whereabouts(Vec2 last_place, Duration silent, float range_m) {
  return {last_place, kDrivesOnMps * static_cast<float>(seconds(std::min(silent, kParkAfter))),
          std::max(range_m, trust::kLookRangeM)};
}

}  // namespace

void Absentees::note_fault(const Holdings& holdings, Instant now) {
  if (now < std::exchange(awaited_until_, now + kAwaitFor)) return;
  WallTime newest;
  for (const auto& [vehicle, held] : holdings.all()) {
    if (held.dossier.bearings.position) newest = std::max(newest, judged_at(held));
  }
  overdue_before_ = newest - kOverdueAfter;
  judged_since_ = std::clamp(std::exchange(inherited_since_, std::nullopt).value_or(newest),
                             newest - kParkAfter - kReportedWithin, newest - kReportedWithin);
}

void Absentees::note_stranger(VehicleId vehicle, Vec2 position, float range_m, Instant now) {
  Stranger& stranger =
      strangers_.try_emplace(vehicle, Stranger{.missed_from = now + kDossierDueWithin}).first->second;
  stranger = {position, range_m, now, stranger.missed_from};
}

void Absentees::end_round(Instant now) {
  const Duration kept_for = now < awaited_until_ ? kParkAfter : kReportedWithin;
  std::erase_if(strangers_, [&](const auto& entry) { return now - entry.second.heard > kept_for; });
}

void Absentees::save(Instant now, pb::SavedAbsentees& out) const {
  if (now < awaited_until_) out.set_judged_since_us(schema::microseconds_of(judged_since_));
  for (const auto& [vehicle, stranger] : strangers_) {
    if (now < stranger.missed_from) continue;
    pb::SavedAbsentees::Stranger& saved = *out.add_strangers();
    saved.set_vehicle(raw(vehicle));
    saved.set_x(stranger.position.x);
    saved.set_y(stranger.position.y);
    saved.set_range_m(stranger.range_m);
    saved.set_silent_us((now - stranger.heard).count());
  }
}

void Absentees::restore(const pb::SavedAbsentees& saved, Instant now) {
  if (saved.has_judged_since_us()) inherited_since_ = schema::time_of(saved.judged_since_us());
  for (const pb::SavedAbsentees::Stranger& one : saved.strangers()) {
    strangers_[VehicleId{one.vehicle()}] = {
        {one.x(), one.y()}, one.range_m(), now - schema::duration_of(one.silent_us()), now};
  }
}

void Absentees::add_silent(const Holdings& holdings, fusion::Engine& engine, Now now,
                           std::vector<trust::Whereabouts>& found) const {
  for (const auto& [vehicle, held] : holdings.all()) {
    const auto& position = held.dossier.bearings.position;
    const bool overdue =
        now.mono - held.last_report > kOverdueAfter || (!held.range_m && judged_at(held) < overdue_before_);
    if (!overdue || !position || judged_at(held) < judged_since_ || held.dossier.stamp().down_weighted() ||
        engine.has_vote(vehicle, now.mono) || strangers_.contains(vehicle))
      continue;
    const Duration silent = std::max(now.mono - held.last_report, now.wall - judged_at(held));
    found.push_back(whereabouts(*position, silent, held.range_m.value_or(kExpectedRangeM)));
  }
}

std::vector<trust::Whereabouts> Absentees::find(const Holdings& holdings, fusion::Engine& engine,
                                                Now now) const {
  std::vector<trust::Whereabouts> found;
  for (const auto& [vehicle, stranger] : strangers_) {
    if (now.mono >= stranger.missed_from)
      found.push_back(whereabouts(stranger.position, now.mono - stranger.heard, stranger.range_m));
  }
  if (now.mono < awaited_until_) add_silent(holdings, engine, now, found);
  if (found.size() <= kMostApart) return found;
  Bounds places;
  for (const trust::Whereabouts& one : found) places.add(one.centre);
  trust::Whereabouts all{.centre = places.centre(), .vehicles = static_cast<int>(found.size())};
  for (const trust::Whereabouts& one : found) {
    all.radius_m = std::max(all.radius_m, norm(one.centre - all.centre) + one.radius_m);
    all.range_m = std::max(all.range_m, one.range_m);
  }
  return {all};
}

}  // namespace harborline::region
