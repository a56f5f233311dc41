#include "sim/reporter.h"

#include "base/contains.h"

namespace harborline::sim {
namespace {

constexpr float kClaimLingersS = 0.5F;
constexpr int kFloodReports = 10;  // In each step.

}  // namespace

Reporter::Reporter(TrueVehicle identity, BodyId body, const Rig& rig, const RadioSpec& radio,
                   const Plot* plot, std::uint64_t seed)
    : identity_(std::move(identity)),
      vehicle_(vehicle_id(identity_.name)),
      body_(body),
      sensor_(rig, Random(seed, Stream::kSensor, vehicle_)),
      radio_(radio, Random(seed, Stream::kRadio, vehicle_)) {
  if (plot) forger_.emplace(*plot, Random(seed, Stream::kForger, vehicle_));
}

Reporter Reporter::twin(std::uint64_t seed) const {
  Rig rig = sensor_.rig();
  rig.phase = (rig.phase + kTruthStep / 2) % kTruthStep;
  Reporter result(identity_, kNoBody, rig, radio_.spec(), nullptr, ~seed);
  if (forger_) result.twin_of_ = &forger_->plot();
  return result;
}

void Reporter::step(const Moment& moment, const Plane& plane, const Witnesses& witnesses,
                    const WorldOptions& options, Workspace& workspace) {
  reports_.clear();
  clear_views_.clear();
  slips_.clear();
  lie_.reset();
  const Body* self = post_ ? &*post_ : moment.snapshot.find(body());
  if (!self || (forger_ && forger_->plot().silent())) return;

  const Rig& rig = sensor_.rig();
  const std::span<const Sighting> sightings = sensor_.perceive(moment, *self, rig.phase, workspace);
  if (options.true_objects && !identity_.liar) {
    for (const Sighting& sighting : sightings) {
      if (rig.sees_clearly(moment.sky, *self, *sighting.body, sighting.visible))
        clear_views_.push_back(sighting.body->id);
    }
  }
  if (options.slips && !identity_.liar) note_slips(moment, *self, sightings, witnesses, workspace);
  const bool forged =
      forger_ && forger_->forge(*self, static_cast<float>(seconds(rig.phase)), sensor_, workspace.perception);
  sensor_.strip(workspace.perception);
  // Between a slow sender's reports, its last one stands.
  if (is_due(moment.step))
    last_carried_lie_ = transmit(moment, rig.phase, plane, workspace.perception) && forged;
  if (!forger_ || !forger_->plot().under_way()) return;

  note_lie(moment, *self, last_carried_lie_, witnesses, workspace.sight);
  if (forger_->plot().spec().excuse != Excuse::kFlood) return;
  // The rest are true, so that the lie is a small share of all that it says.
  for (int extra = 1; extra < kFloodReports; ++extra) {
    const Duration delay = rig.phase + kTruthStep * extra / kFloodReports;
    sensor_.perceive(moment, *self, delay, workspace);
    sensor_.strip(workspace.perception);
    transmit(moment, delay, plane, workspace.perception);
  }
}

bool Reporter::is_due(std::int64_t step) const {
  const std::int64_t turn = step + body_;
  const double rate_hz = sensor_.rig().rate_hz;
  const auto sent_by = [&](std::int64_t steps) {
    return std::floor(static_cast<double>(steps) * rate_hz / 10);
  };
  return sent_by(turn + 1) > sent_by(turn);
}

bool Reporter::transmit(const Moment& moment, Duration delay, const Plane& plane,
                        const Perception& perception) {
  const Rig& rig = sensor_.rig();
  Report report = perception.to_report(plane);
  if (rig.thinned) thinner_.thin(perception.position, report);
  const std::optional<Duration> flight = radio_.carry();
  if (!flight) return false;
  reports_.push_back({identity_.name, identity_.group, moment.time + delay + *flight, std::move(report),
                      rig.make->make, post_ ? Station::kRoadside : Station::kVehicle, rig.thinned});
  return true;
}

void Reporter::note_slips(const Moment& moment, const Body& self, std::span<const Sighting> sightings,
                          const Witnesses& witnesses, Workspace& workspace) {
  const Perception& perception = workspace.perception;
  std::vector<std::pair<LieKind, Body>> errors;
  for (const auto& [body, distance_m, visible] : sightings) {
    if (body->kind == ObjectClass::kTruck && sensor_.rig().sees_clearly(moment.sky, self, *body, visible) &&
        distance_m <= perception.report.range_m && !contains(perception.sources, body->id))
      errors.emplace_back(LieKind::kHidden, *body);
  }
  for (std::size_t index = 0; index < perception.sources.size(); ++index) {
    const Detection& ghost = perception.report.objects[index];
    if (perception.sources[index] != kNoBody || ghost.kind != ObjectClass::kPedestrian) continue;
    errors.emplace_back(LieKind::kPhantom, Body{.position = self.position + ghost.offset,
                                                .size = typical_size(ghost.kind),
                                                .id = ghost.id.value_or(0),
                                                .kind = ghost.kind});
  }
  for (auto [kind, body] : errors) {
    Lie& slip = slips_.emplace_back(Lie{vehicle_, kind, {}, body.kind, body.id, body.position, true});
    if (kind == LieKind::kPhantom) body.id = kNoBody;
    slip.witnessed = witnesses.two_see_clearly(moment.snapshot, body, workspace.sight, self.id);
  }
}

void Reporter::note_lie(const Moment& moment, const Body& self, bool told, const Witnesses& witnesses,
                        Sight& sight) {
  if (told) last_lied_ = moment.step;
  if (!last_lied_ || !forger_) return;
  const Plot& plot = forger_->plot();
  const Body& target = plot.target();
  // A claim stands through the pauses of its duty cycle and brief misses, but not once it is out of reach.
  const bool stands =
      plot.spec().lie == LieKind::kHidden
          ? witnesses.sees_clearly(moment.snapshot, self, target, sight)
          : static_cast<float>(moment.step - *last_lied_) * kStepS <= plot.spec().off_s + kClaimLingersS;
  lie_ = Lie{.liar = vehicle_,
             .kind = plot.spec().lie,
             .script = plot.spec().name,
             .target = target.kind,
             .object = target.id == kNoBody ? std::nullopt : std::optional(target.id),
             .place = target.position,
             .active = told,
             .witnessed = stands && plot.witnessed()};
}

}  // namespace harborline::sim
