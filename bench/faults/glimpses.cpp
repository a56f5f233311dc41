#include "bench/faults/glimpses.h"

#include "bench/faults/town.h"

namespace harborline::faults {
namespace {

// An answered report is in every scene from this long after its answer. The promise is kept once a scene has
// shown it, and says nothing of scenes that are cut much later.
constexpr Duration kOwedAfter = 100ms;
constexpr Duration kOwedUntil = 250ms;
constexpr float kShownWithinM = 4;
// A report that is dated before one sent within this time may be answered without being accepted.
constexpr Duration kDatesCountFor = 1s;

// As an honest sensor's ghosts might be, and clear of the convoy.
constexpr double kShareOfReports = 0.15;
constexpr double kNearestOffRoadM = 22;
constexpr double kFarthestOffRoadM = 40;
constexpr double kWidestAngleDeg = 35;

}  // namespace

void Glimpses::add_to(Report& report, VehicleId vehicle) {
  while (!recent_.empty() && world_.now() - recent_.front().sent > kOwedUntil) recent_.pop_front();
  std::erase_if(reports_, [&](const Dated& one) { return world_.now() - one.sent > kDatesCountFor; });
  reports_.push_back({vehicle, report.measured, world_.now()});
  if (!world_.chance(kShareOfReports)) return;
  const Vec2 own = city_.plane().to_plane(report.position);
  const auto bearing_deg = heading_of(own) + static_cast<float>(world_.between(-1, 1) * kWidestAngleDeg);
  const auto off_road_m = static_cast<float>(world_.between(kNearestOffRoadM, kFarthestOffRoadM));
  const Vec2 place = direction_of(bearing_deg) * (kRingRadiusM + off_road_m);
  report.objects.push_back({.kind = ObjectClass::kCyclist, .offset = place - own, .velocity = Vec2{}});
  recent_.push_back({vehicle, report.measured, place, world_.now()});
}

void Glimpses::on_delivery(const DeliveryRecord& delivery) {
  for (Glimpse& glimpse : recent_) {
    if (!delivery.latency || glimpse.vehicle != delivery.vehicle || glimpse.measured != delivery.time)
      continue;
    const Duration answered = glimpse.sent + *delivery.latency;
    const auto overtakes = [&](const Dated& one) {
      return one.vehicle == glimpse.vehicle && one.measured > glimpse.measured && one.sent <= answered;
    };
    if (std::ranges::none_of(reports_, overtakes)) glimpse.answered = answered;
  }
}

bool Glimpses::is_well_inside(Vec2 place, SegmentId segment) const {
  constexpr std::array<Vec2, 5> kAround{{{0, 0}, {-1, -1}, {-1, 1}, {1, -1}, {1, 1}}};
  return std::ranges::all_of(
      kAround, [&](Vec2 step) { return city_.scene_area(segment).contains(place + step * kShownWithinM); });
}

void Glimpses::on_scene(const Scene& scene, int machine, Epoch epoch) {
  if (scene.truncated) world_.tally.count(Event::kTruncatedScene);
  for (Glimpse& glimpse : recent_) {
    const auto near = [&](const SceneObject& object) {
      return norm(object.position - glimpse.place) <= kShownWithinM;
    };
    if (std::ranges::any_of(scene.objects, near)) glimpse.shown.emplace(scene.segment, machine, epoch);
    const Duration now = world_.now();
    if (scene.truncated || !glimpse.answered || now - *glimpse.answered <= kOwedAfter ||
        now - glimpse.sent > kOwedUntil || !is_well_inside(glimpse.place, scene.segment))
      continue;
    world_.tally.count(Event::kGlimpseOwed);
    require(glimpse.shown.contains({scene.segment, machine, epoch}),
            "nothing is dropped: segment {} lacks what v{} reported {} ms ago and had answered in {} ms",
            raw(scene.segment), raw(glimpse.vehicle), (now - glimpse.sent) / 1ms,
            (*glimpse.answered - glimpse.sent) / 1ms);
  }
}

}  // namespace harborline::faults
