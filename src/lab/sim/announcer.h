#pragma once

#include "sim/radio.h"
#include "sim/sensor.h"
#include "sim/thinner.h"

namespace harborline::sim {

// A vehicle or a phone that has no sensors, and sends where it believes itself to be.
class Announcer {
 public:
  // Any process can tell, from the district's seed.
  static bool is_one(const Body& body, const AnnouncersSpec& spec, std::uint64_t seed);

  Announcer(std::string name, const Body& body, const Scenario& scenario, std::uint64_t seed);

  // Adds this step's report, if one is due and the radio carries it.
  void step(const Moment& moment, const Body& self, const Plane& plane, std::vector<RecordedReport>& reports);

  BodyId body() const { return body_; }
  VehicleId vehicle() const { return vehicle_id(name_); }

 private:
  bool is_due(const Said& now);

  std::string name_;
  BodyId body_;
  float rate_hz_;
  Random random_;
  Radio radio_;
  Duration phase_;  // Of its reports within a step.
  float sigma_m_;
  float stated_sigma_m_;
  Drift drift_;
  Vec2 error_;  // In standard deviations.
  std::optional<Said> said_;
};

}  // namespace harborline::sim
