#pragma once

#include <deque>
#include <map>
#include <set>

#include "bench/faults/world.h"
#include "city/city.h"
#include "model/records.h"
#include "model/report.h"
#include "region/frame_number.h"

namespace harborline::faults {

inline Epoch leader_of(FrameNumber frame) { return static_cast<Epoch>(raw(frame) >> region::kCounterBits); }

// Checks that no report is silently dropped. What the convoy always sees would stay in the scene without any
// one report, so now and then a car reports a tracer: a cyclist that no other report has.
class Tracers {
 public:
  Tracers(World& world, const City& city) : world_(world), city_(city) {}

  // May add one to a dated report.
  void add_to(Report& report, VehicleId vehicle);
  void on_delivery(const DeliveryRecord& delivery);
  void on_scene(const Scene& scene, int machine);
  // When a vehicle first had an answer from the region's next leader after that one.
  std::optional<Duration> first_answer_after(RegionId region, Epoch epoch) const;

 private:
  struct Tracer {
    VehicleId vehicle{};
    WallTime measured;
    Vec2 place;
    Duration sent{};
    std::optional<Duration> answered;
    RegionId region{};  // That answered.
    Epoch epoch{};
    std::set<std::tuple<SegmentId, int, Epoch>> shown;
  };

  bool is_well_inside(Vec2 place, SegmentId segment) const;

  World& world_;
  const City& city_;
  std::map<std::pair<RegionId, Epoch>, Duration> first_answers_;
  std::deque<Tracer> recent_;
};

}  // namespace harborline::faults
