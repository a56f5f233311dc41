#pragma once

#include "city/city.h"
#include "sim/random.h"
#include "sim/street_plan.h"

namespace harborline::sim {

// All that keeps out of the lanes: parked vehicles, pedestrians, cyclists, and the weavers on the median.
class Kerbside {
 public:
  // Numbers the bodies from `first_id`.
  Kerbside(const StreetPlan& plan, const City& city, const Scenario& scenario, BodyId first_id,
           Random random);

  BodyId next_id() const { return next_id_; }
  void advance(double time_s);
  void append_bodies(std::vector<Body>& bodies) const;

 private:
  // Goes to and fro along a stretch of one street, and waits at the kerb for its green.
  struct Pacer {
    Body body;
    std::size_t street = 0;
    float from_m = 0;
    float to_m = 0;
    float right_m = 0;
    float pace_mps = 0;  // Signed.
    float along_m = 0;
    float speed_mps = 0;
    float waits_at_m = 0;  // From a junction's centre.
    float idle_s = 0;
  };

  void park(float per_km, float truck_share);
  void add_pacers(ObjectClass kind, std::size_t street, float from_m, float to_m, int count);
  void add_weavers(const City& city, int count);
  Pacer& add_pacer(ObjectClass kind, std::size_t street, float from_m, float to_m, float pace_mps);
  bool must_wait(const Pacer& pacer) const;

  const StreetPlan& plan_;
  std::vector<Body> parked_;
  std::vector<Pacer> pacers_;
  std::vector<SignalTiming::State> signals_;
  BodyId next_id_;
  Random random_;
};

}  // namespace harborline::sim
