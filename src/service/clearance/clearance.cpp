#include "clearance/clearance.h"

#include "clearance/parameters.h"
#include "clearance/segment_count.h"

namespace harborline::clearance {
namespace {

// Within a region, true north turns by too little to move a cell.
Lattice lattice_of(const City& city, SegmentId segment) {
  const SegmentId first = city.segments_of(city.segment(segment).region).front();
  const Vec2 middle = middle_of(city.segment(first).line);
  const Vec2 origin{std::round(middle.x), std::round(middle.y)};
  return {origin, direction_at(city.plane().north_heading_deg(origin) * kRadiansPerDegree)};
}

}  // namespace

struct Clearance::State {
  State(const City& city, SegmentId segment) : lattice(lattice_of(city, segment)), lookout(city, lattice) {}

  Lattice lattice;
  Lookout lookout;
  std::map<SegmentId, SegmentCount> segments;
  Instant swept;
};

Clearance::Clearance() = default;
Clearance::~Clearance() = default;

void Clearance::keep(VehicleId vehicle, Gaze gaze, Instant now) { state_->lookout.note(vehicle, gaze, now); }

SceneGround Clearance::ground_of(const Scene& scene, fusion::Engine& engine, Instant now) {
  if (state_ == nullptr) state_ = std::make_unique<State>(engine.city(), scene.segment);
  State& state = *state_;
  // After a pause, no gaze is that of the votes that stand.
  if (!is_asked(now) || now - state.swept > kAskedFor) {
    state.lookout.forget_before(is_asked(now) ? now - kAskedFor : now);
    state.swept = now;
  }
  asked_until_ = now + kAskedFor;
  state.lookout.note(scene, engine.tracks(), now);
  if (scene.degraded || scene.truncated) return {state.lattice};
  return state.segments.try_emplace(scene.segment, engine.city(), scene.segment, state.lattice)
      .first->second.ground_for(scene.objects, engine, state.lookout, now);
}

}  // namespace harborline::clearance
