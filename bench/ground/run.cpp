#include "ground/run.h"

#include "check/ground_check.h"
#include "ground/true_sight.h"
#include "replay/replay.h"
#include "sim/random.h"
#include "wire/ground_codec.h"

namespace harborline::ground {
namespace {

// Until then, vehicles have no weight yet.
constexpr Duration kWarmUp = 2s;
constexpr int kProbesInAScene = 12;

// Its cells are drawn evenly from the ground of the segment.
void probe(const Scene& scene, const City& city, check::SegmentMap& segments, TrueSight& sight,
           sim::Random& random, Figures& figures) {
  Bounds bounds;
  for (const Vec2 point : city.segment(scene.segment).line) bounds.add(point);
  bounds = bounds.widened(kSceneMarginM);
  const SceneGround ground = scene.ground.value_or(SceneGround{});
  for (int draw = 0; draw < kProbesInAScene; ++draw) {
    const Vec2 cells = ground.lattice.cells_at(
        {random.uniform(bounds.low.x, bounds.high.x), random.uniform(bounds.low.y, bounds.high.y)});
    const Vec2 place = ground.lattice.place_at({std::floor(cells.x) + 0.5F, std::floor(cells.y) + 0.5F});
    if (segments.at(place) == scene.segment && !sight.is_taken(ground.lattice, place) &&
        sight.is_seen_well(place))
      figures.clear.add(ground.witnesses_at(place) >= SceneGround::kClearFrom);
  }
}

void send(const SceneGround& ground, Vec2 place, sim::Random& random, Figures& figures) {
  Bytes bytes;
  wire::GroundEncoder().append(
      ground, {static_cast<int>(place.x), static_cast<int>(place.y), wire::kVehiclesGroundBytes}, bytes);
  ByteView rest = bytes;
  const SceneGround sent = wire::take_ground(rest).value_or(SceneGround{});
  for (int draw = 0; draw < kProbesInAScene; ++draw) {
    const Vec2 near = place + random.direction() * (kSceneMarginM * std::sqrt(random.uniform()));
    if (ground.witnesses_at(near) >= SceneGround::kClearFrom)
      figures.sent.add(sent.witnesses_at(near) >= SceneGround::kClearFrom);
  }
}

}  // namespace

void Figures::merge(const Figures& other) {
  accuracy.merge(other.accuracy);
  clear.merge(other.clear);
  sent.merge(other.sent);
  faults += other.faults;
}

Figures run(const evaluate::Order& order, const evaluate::Cache& cache) {
  const std::unique_ptr<evaluate::Recording> recording = cache.open(order);
  const City& city = recording->city();
  const judge::SensorModel model;
  replay::Replay replay(city, model);
  replay.ask_for_ground();
  TrueSight sight(order, city);
  check::SegmentMap segments(city);
  sim::Random random(order.seed, sim::Stream::kCast);
  Figures figures;
  std::optional<WallTime> start;
  TruthFrame truth;
  for (std::vector<RecordedReport> reports; recording->advance(truth, reports);) {
    if (!start) start = truth.time;
    sight.advance(truth, reports);
    for (RecordedReport& report : reports) replay.feed(std::move(report));
    for (const Record& record : replay.take_records()) {
      const auto* shown = std::get_if<SceneRecord>(&record);
      if (shown == nullptr) continue;
      sight.note(shown->vehicles);
      figures.faults += check::fault_in_ground(*shown) ? 1 : 0;
      check::score_ground(shown->scene, truth.objects.value(), truth.time, segments, figures.accuracy);
      if (const auto& vehicles = shown->vehicles; !vehicles.empty() && shown->scene.ground)
        send(*shown->scene.ground, vehicles[random.below(vehicles.size())].position, random, figures);
      if (truth.time - *start >= kWarmUp) probe(shown->scene, city, segments, sight, random, figures);
    }
  }
  return figures;
}

}  // namespace harborline::ground
