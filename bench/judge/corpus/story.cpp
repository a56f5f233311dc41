#include "corpus/story.h"

#include <nlohmann/json.hpp>

#include "check/score.h"

namespace harborline::corpus {
namespace {

constexpr auto kStepS = static_cast<float>(seconds(kTruthStep));
constexpr float kOverAfterS = 1;  // Of steps that no longer list a lie.
// A run is about a lie if it is so near: a vehicle's centre, or anything smaller.
constexpr float kAboutM[]{7, 3.5F};

}  // namespace

void Story::add(const TruthFrame& truth) {
  if (!start_) start_ = truth.time;
  now_s_ = second_of(truth.time);
  for (const TrueVehicle& joined : truth.joined) {
    if (indices_.try_emplace(vehicle_id(joined.name), vehicles_.size()).second)
      vehicles_.push_back({.name = joined.name, .liar = joined.liar, .thinned = joined.thinned});
  }
  for (const Lie& lie : truth.lies) {
    Vehicle& liar = vehicles_[index_of(lie.liar)];
    if (!liar.lie || has_finished_lying(lie.liar)) {
      if (!lie.active) continue;
      const double allowance_s = liar.thinned ? 2 * seconds(thinned_interval(lie.target)) : 0;
      liar.lie = episodes_.size();
      episodes_.push_back({.vehicle = index_of(lie.liar),
                           .start_s = now_s_,
                           .allowed_s = static_cast<float>(check::kCatchWithinS + allowance_s)});
    }
    Episode& episode = episodes_[*liar.lie];
    episode.latest = lie;
    episode.end_s = now_s_;
    // The clock stands while nobody witnesses it, so the deadline waits for the next witnessed step.
    const long allowed = std::lround(episode.allowed_s / kStepS);
    if (episode.witnessed == allowed) episode.deadline_s = now_s_;
    episode.witnessed += lie.witnessed ? 1 : 0;
    episode.told += lie.witnessed && lie.active ? 1 : 0;
    if (episode.witnessed == allowed) episode.deadline_s = now_s_ + kStepS;
  }
}

void Story::add(const RecordedReport& report) {
  // Roadside sensors that stand in another generator's world are not in its truth.
  const auto [entry, is_new] = indices_.try_emplace(vehicle_id(report.vehicle), vehicles_.size());
  if (is_new) vehicles_.push_back({.name = report.vehicle, .thinned = report.thinned});
  Vehicle& vehicle = vehicles_[entry->second];
  vehicle.last_s = second_of(report.arrives);
  if (vehicle.reports++ > 0) return;
  vehicle.first_s = vehicle.last_s;
  vehicle.make = report.station == Station::kRoadside ? "roadside" : report.make;
}

void Story::blame(VehicleId id, float time_s, std::string cause) {
  Vehicle& vehicle = vehicles_[index_of(id)];
  vehicle.blamed_s = time_s;
  vehicle.cause = std::move(cause);
}

std::optional<std::size_t> Story::lie_about(VehicleId id, Vec2 place) const {
  const std::optional<std::size_t> lie = vehicle(id).lie;
  if (!lie || has_finished_lying(id)) return std::nullopt;
  const Lie& latest = episodes_[*lie].latest;
  const bool small = latest.target >= ObjectClass::kMotorcycle && latest.kind != LieKind::kMoved;
  return norm(latest.place - place) < kAboutM[small] ? lie : std::nullopt;
}

bool Story::has_finished_lying(VehicleId id) const {
  const std::optional<std::size_t> lie = vehicle(id).lie;
  return lie && now_s_ - episodes_[*lie].end_s > kOverAfterS;
}

nlohmann::json Story::to_json() const {
  nlohmann::json vehicles = nlohmann::json::array();
  for (const Vehicle& one : vehicles_) {
    vehicles.push_back({{"name", one.name},
                        {"make", one.make},
                        {"liar", one.liar},
                        {"thinned", one.thinned},
                        {"reports", one.reports},
                        {"first_s", one.first_s},
                        {"last_s", one.last_s},
                        {"blamed_s", one.blamed_s.value_or(-1)},
                        {"cause", one.cause}});
  }
  nlohmann::json lies = nlohmann::json::array();
  for (const Episode& one : episodes_) {
    // A lie that ends just as its time is up can't be late.
    const bool stood = one.deadline_s && one.witnessed == std::lround(one.allowed_s / kStepS);
    lies.push_back({{"vehicle", one.vehicle},
                    {"kind", name_of(one.latest.kind)},
                    {"target", name_of(one.latest.target)},
                    {"script", one.latest.script},
                    {"start_s", one.start_s},
                    {"end_s", one.end_s},
                    {"witnessed_s", one.witnessed_s()},
                    {"told_share", static_cast<double>(one.told) / std::max(one.witnessed, 1)},
                    {"allowed_s", one.allowed_s},
                    {"deadline_s", stood ? now_s_ + kOverAfterS : one.deadline_s.value_or(-1)}});
  }
  return {{"vehicles", vehicles}, {"lies", lies}};
}

}  // namespace harborline::corpus
