#pragma once

#include <deque>
#include <set>

#include "bench/faults/world.h"
#include "city/city.h"
#include "model/records.h"
#include "model/report.h"

namespace harborline::faults {

// Checks that no report is silently dropped. What the convoy always sees would stay in the scene without any
// one report, so now and then a car glimpses a cyclist that no other report has.
class Glimpses {
 public:
  Glimpses(World& world, const City& city) : world_(world), city_(city) {}

  // May add one to a dated report.
  void add_to(Report& report, VehicleId vehicle);
  void on_delivery(const DeliveryRecord& delivery);
  void on_scene(const Scene& scene, int machine, Epoch epoch);

 private:
  struct Glimpse {
    VehicleId vehicle{};
    WallTime measured;
    Vec2 place;
    Duration sent{};
    std::optional<Duration> answered;
    std::set<std::tuple<SegmentId, int, Epoch>> shown;
  };

  struct Dated {
    VehicleId vehicle{};
    WallTime measured;
    Duration sent{};
  };

  bool is_well_inside(Vec2 place, SegmentId segment) const;

  World& world_;
  const City& city_;
  std::deque<Glimpse> recent_;
  std::vector<Dated> reports_;
};

}  // namespace harborline::faults
