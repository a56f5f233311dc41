#include "sim/sky.h"

#include "base/ramp.h"

namespace harborline::sim {
namespace {

using enum WeatherKind;

// How much each kind of weather dims a lidar, a radar and a camera.
constexpr std::array<std::array<float, 3>, kWeatherNames.size()> kDims{
    {{1, 0.4F, 1}, {1, 0, 1.2F}, {1, 0, 1.2F}, {0, 0, 1}, {0.5F, 0, 1}}};
const Vec2 kSun = direction_of(257);
constexpr float kGlareCosine = 0.9F;
constexpr float kHeadlampCosine = 0.95F;
constexpr float kLitShare = 0.4F;  // Of the dimness of the night, in headlamps or for what has lamps.

float dimness_of_class(ObjectClass kind) {
  if (kind == ObjectClass::kTruck || kind == ObjectClass::kBus) return 0.85F;
  return kind == ObjectClass::kCar ? 1 : 1.2F;
}

}  // namespace

float share_in_banks(Vec2 from, Vec2 way, float second) {
  constexpr int kSteps = 8;
  float share = 0;
  for (int step = 0; step < kSteps; ++step) {
    const Vec2 place = from + way * ((static_cast<float>(step) + 0.5F) / kSteps);
    share += std::sin((place.x + 2 * second) / 25) + std::sin(place.y / 31) > 0 ? 1.0F / kSteps : 0;
  }
  return share;
}

float canyon_depth(Vec2 place) {
  return ramp(std::sin(place.x / 47 + 1) + std::sin(place.y / 59), 0.5F, 1.3F);
}

Sky::Sky(const std::vector<WeatherSpec>& spells, float second) : second_(second) {
  for (const WeatherSpec& spell : spells) {
    const float within_s = std::min(second - spell.start_s, spell.start_s + spell.duration_s - second);
    if (within_s <= 0) continue;
    const float strength = ramp(within_s, 0, spell.onset_s);
    is_fine_ = false;
    per_m_[raw(spell.kind)] += strength / spell.reach_m;
    if (spell.kind == kRain) wetness_ = std::max(wetness_, strength);
  }
}

float Sky::dimness(SensorKind sensor, const Body& viewer, const Body& object) const {
  if (is_fine_) return 0;
  const auto per_m = [&](WeatherKind kind) { return per_m_[raw(kind)] * kDims[raw(kind)][raw(sensor)]; };
  const Vec2 offset = object.position - viewer.position;
  const float distance_m = norm(offset);
  const bool is_lit =
      object.kind != ObjectClass::kPedestrian || dot(offset, viewer.facing) > kHeadlampCosine * distance_m;
  float sum = per_m(kRain) + per_m(kFog) + per_m(kNight) * (is_lit ? kLitShare : 1);
  if (dot(offset, kSun) > kGlareCosine * distance_m) sum += per_m(kLowSun);
  if (per_m(kFogBanks) > 0) sum += per_m(kFogBanks) * share_in_banks(viewer.position, offset, second_);
  return sum * distance_m * dimness_of_class(object.kind);
}

float Sky::own_range_m(SensorKind sensor, Vec2 place) const {
  const float banks_per_m = per_m_[raw(kFogBanks)];
  const float fog_per_m =
      per_m_[raw(kFog)] + (banks_per_m > 0 ? banks_per_m * share_in_banks(place, {}, second_) : 0);
  const float per_m =
      fog_per_m * kDims[raw(kFog)][raw(sensor)] + per_m_[raw(kRain)] * kDims[raw(kRain)][raw(sensor)];
  return per_m > 0 ? 1 / per_m : INFINITY;
}

}  // namespace harborline::sim
