#include "bench/faults/tracers.h"

#include "bench/faults/town.h"

namespace harborline::faults {
namespace {

// An answered report is in every scene from this long after its answer. The promise is kept once a scene has
// shown it, and says nothing of scenes that are cut much later.
constexpr Duration kOwedAfter = 100ms;
constexpr Duration kOwedUntil = 250ms;
constexpr float kShownWithinM = 4;

// As an honest sensor's ghosts might be, and clear of the convoy.
constexpr double kShareOfReports = 0.15;
constexpr double kNearestOffRoadM = 22;
constexpr double kFarthestOffRoadM = 40;
constexpr double kWidestAngleDeg = 35;

}  // namespace

void Tracers::add_to(Report& report, VehicleId vehicle) {
  while (!recent_.empty() && world_.now() - recent_.front().sent > kOwedUntil) recent_.pop_front();
  if (!world_.sensors.chance(kShareOfReports)) return;
  const Vec2 own = city_.plane().to_plane(report.position);
  const auto bearing_deg =
      heading_of(own) + static_cast<float>(world_.sensors.between(-1, 1) * kWidestAngleDeg);
  const auto off_road_m = static_cast<float>(world_.sensors.between(kNearestOffRoadM, kFarthestOffRoadM));
  const Vec2 place = direction_of(bearing_deg) * (kRingRadiusM + off_road_m);
  report.objects.push_back({.kind = ObjectClass::kCyclist, .offset = place - own, .velocity = Vec2{}});
  recent_.push_back({vehicle, report.measured, place, world_.now()});
}

void Tracers::on_delivery(const DeliveryRecord& delivery) {
  if (delivery.latency)
    first_answers_.try_emplace({city_.segment(delivery.segment).region, leader_of(delivery.frame)},
                               world_.now());
  for (Tracer& tracer : recent_) {
    if (!delivery.latency || tracer.vehicle != delivery.vehicle || tracer.measured != delivery.time) continue;
    tracer.answered = tracer.sent + *delivery.latency;
    tracer.region = city_.segment(delivery.segment).region;
    tracer.epoch = leader_of(delivery.frame);
  }
}

std::optional<Duration> Tracers::first_answer_after(RegionId region, Epoch epoch) const {
  const auto next = first_answers_.upper_bound({region, epoch});
  return next != first_answers_.end() && next->first.first == region ? std::optional(next->second)
                                                                     : std::nullopt;
}

bool Tracers::is_well_inside(Vec2 place, SegmentId segment) const {
  constexpr std::array<Vec2, 5> kAround{{{0, 0}, {-1, -1}, {-1, 1}, {1, -1}, {1, 1}}};
  return std::ranges::all_of(
      kAround, [&](Vec2 step) { return city_.scene_area(segment).contains(place + step * kShownWithinM); });
}

void Tracers::on_scene(const Scene& scene, int machine) {
  const Epoch epoch = leader_of(scene.frame);
  world_.tally.count(scene.truncated ? Event::kTruncatedScene : Event::kWholeScene);
  // Any report that a successor answers may have an object that its predecessor never hears of.
  const RegionId region = city_.segment(scene.segment).region;
  require(scene.truncated ||
              world_.now() - first_answer_after(region, epoch).value_or(world_.now()) <= kOwedAfter,
          "nothing is dropped: segment {} is whole long after another leader has answered",
          raw(scene.segment));
  for (Tracer& tracer : recent_) {
    const auto near = [&](const SceneObject& object) {
      return norm(object.position - tracer.place) <= kShownWithinM;
    };
    if (std::ranges::any_of(scene.objects, near)) tracer.shown.emplace(scene.segment, machine, epoch);
    const Duration now = world_.now();
    // The mark excuses only what was reported to someone else.
    const bool own = tracer.region == region && tracer.epoch == epoch;
    if ((scene.truncated && !own) || !tracer.answered || now - *tracer.answered <= kOwedAfter ||
        now - tracer.sent > kOwedUntil || !is_well_inside(tracer.place, scene.segment))
      continue;
    world_.tally.count(Event::kTracerOwed);
    require(tracer.shown.contains({scene.segment, machine, epoch}),
            "nothing is dropped: segment {} lacks what v{} reported {} ms ago and had answered in {} ms",
            raw(scene.segment), raw(tracer.vehicle), (now - tracer.sent) / 1ms,
            (*tracer.answered - tracer.sent) / 1ms);
  }
}

}  // namespace harborline::faults
