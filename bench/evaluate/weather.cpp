#include "evaluate/weather.h"

#include "base/ramp.h"
#include "sim/random.h"
#include "sim/sky.h"

namespace harborline::evaluate {
namespace {

constexpr float kBeginsS = 5;
constexpr float kClearM = 100;
constexpr float kCameraShare = 0.6F;
constexpr float kSunDeg = 257;
constexpr float kGlareCosine = 0.9F;

}  // namespace

void Weather::apply(const Plane& plane, float second, RecordedReport& recorded) const {
  if (fog_m == 0 && night_m == 0 && sun_m == 0) return;
  const VehicleId vehicle = vehicle_id(recorded.vehicle);
  sim::Random random(0, sim::Stream::kSensor, vehicle);
  const float scale = random.uniform(0.8F, 1.2F);
  const bool camera = night_m > 0 && random.chance(kCameraShare);
  if (camera) recorded.make += "-camera";
  if (second < kBeginsS) return;
  const float down = second >= kBeginsS + onset_s ? 1 : ramp(second, kBeginsS, kBeginsS + onset_s);
  const auto reach_of = [&](float full_m) {
    return full_m > 0 ? std::lerp(kClearM, full_m * scale, down) : INFINITY;
  };
  Report& report = recorded.report;
  const Vec2 sensor = plane.to_plane(report.position);
  std::erase_if(report.objects, [&](const Detection& object) {
    sim::Random luck(0, sim::Stream::kDifficulty, vehicle, object.id.value_or(0));
    const float range_m = norm(object.offset) / (soft ? luck.uniform(0.67F, 1.33F) : 1);
    const bool dazzled = dot(object.offset, direction_of(kSunDeg)) > kGlareCosine * norm(object.offset);
    return range_m * (patchy ? sim::share_in_banks(sensor, object.offset, second) : 1) > reach_of(fog_m) ||
           (dazzled && range_m > reach_of(sun_m)) ||
           (camera && object.kind == ObjectClass::kPedestrian && range_m > reach_of(night_m));
  });
  if (random.chance(lowering_share)) report.range_m = std::min(report.range_m, reach_of(fog_m));
}

}  // namespace harborline::evaluate
