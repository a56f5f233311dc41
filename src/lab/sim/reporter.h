#pragma once

#include "sim/forger.h"
#include "sim/radio.h"
#include "sim/thinner.h"
#include "sim/world.h"

namespace harborline::sim {

// One identity's source of reports: a sensor on a body, perhaps a forger, and a radio.
class Reporter {
 public:
  // The identity of `body`. With a plot it lies as that says.
  Reporter(TrueVehicle identity, BodyId body, const Rig& rig, const RadioSpec& radio, const Plot* plot,
           std::uint64_t seed);

  // A second, honest source for this identity, on whichever car the plot makes its twin.
  Reporter twin(std::uint64_t seed) const;

  // Makes it a roadside sensor.
  void mount_on(const Body& post) { post_ = post; }

  // Replaces its reports and lie with this step's. With true objects it fills clear_views() too.
  void step(const Moment& moment, const Plane& plane, const Witnesses& witnesses, const WorldOptions& options,
            Workspace& workspace);

  VehicleId vehicle() const { return vehicle_; }
  int fleet() const { return sensor_.rig().fleet; }
  BodyId body() const { return twin_of_ ? twin_of_->twin() : body_; }
  std::vector<RecordedReport>& reports() { return reports_; }
  const std::optional<Lie>& lie() const { return lie_; }
  const std::vector<BodyId>& clear_views() const { return clear_views_; }
  const std::vector<Lie>& slips() const { return slips_; }

 private:
  bool is_due(std::int64_t step) const;
  bool transmit(const Moment& moment, Duration delay, const Plane& plane, const Perception& perception);
  void note_lie(const Moment& moment, const Body& self, bool told, const Witnesses& witnesses, Sight& sight);
  void note_slips(const Moment& moment, const Body& self, std::span<const Sighting> sightings,
                  const Witnesses& witnesses, Workspace& workspace);

  TrueVehicle identity_;
  VehicleId vehicle_;
  BodyId body_;
  std::optional<Body> post_;
  Sensor sensor_;
  Thinner thinner_;
  bool last_carried_lie_ = false;
  std::optional<Forger> forger_;
  const Plot* twin_of_ = nullptr;
  Radio radio_;
  std::optional<std::int64_t> last_lied_;  // A step.
  std::vector<RecordedReport> reports_;
  std::optional<Lie> lie_;
  std::vector<BodyId> clear_views_;
  std::vector<Lie> slips_;
};

}  // namespace harborline::sim
