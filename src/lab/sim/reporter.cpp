#include "sim/reporter.h"

namespace harborline::sim {
namespace {

constexpr Duration kProcessing = 5ms;  // From measuring a frame to sending it.
constexpr float kFadeGoesOn = 0.4F;    // The chance that a loss follows a loss.
constexpr float kDelaySigma = 0.8F;
constexpr float kClaimLingersS = 0.5F;
constexpr int kFloodReports = 10;  // In each step.

}  // namespace

Reporter::Reporter(TrueVehicle identity, BodyId body, const Rig& rig, const RadioSpec& radio,
                   const Plot* plot, std::uint64_t seed)
    : identity_(std::move(identity)),
      vehicle_(vehicle_id(identity_.name)),
      body_(body),
      sensor_(rig, Random(seed, Stream::kSensor, vehicle_)),
      radio_(radio),
      radio_random_(seed, Stream::kRadio, vehicle_) {
  if (plot) forger_.emplace(*plot, Random(seed, Stream::kForger, vehicle_));
}

Reporter Reporter::twin(std::uint64_t seed) const {
  Rig rig = sensor_.rig();
  rig.phase = (rig.phase + kTruthStep / 2) % kTruthStep;
  Reporter result(identity_, kNoBody, rig, radio_, nullptr, ~seed);
  if (forger_) result.twin_of_ = &forger_->plot();
  return result;
}

void Reporter::step(const Moment& moment, const Plane& plane, const Witnesses& witnesses,
                    bool note_clear_views, Workspace& workspace) {
  reports_.clear();
  clear_views_.clear();
  lie_.reset();
  const Body* self = post_ ? &*post_ : moment.snapshot.find(body());
  if (!self || (forger_ && forger_->plot().silent())) return;

  const Rig& rig = sensor_.rig();
  const std::span<const Sighting> sightings = sensor_.perceive(moment, *self, rig.phase, workspace);
  if (note_clear_views && !identity_.liar) {
    for (const Sighting& sighting : sightings) {
      if (rig.sees_clearly(moment.sky, *self, *sighting.body, sighting.visible))
        clear_views_.push_back(sighting.body->id);
    }
  }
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
  fading_ = radio_random_.chance(fading_ ? kFadeGoesOn : radio_.loss_share * (1 - kFadeGoesOn));
  if (fading_) return false;
  const Duration flight =
      radio_.delay_s > 0 ? from_seconds(radio_.delay_s * radio_random_.lognormal(kDelaySigma)) : Duration{};
  reports_.push_back({identity_.name, identity_.group, moment.time + delay + kProcessing + flight,
                      std::move(report), rig.make->make, post_ ? Station::kRoadside : Station::kVehicle,
                      rig.thinned});
  return true;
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
