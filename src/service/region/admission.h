#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/prefetch.h"
#include "intake/order.h"

namespace harborline::region {

using intake::name_of;
using intake::ReportName;

// What a region remembers, briefly and not durably, of a vehicle that it has heard from or of.
struct Visitor {
  // The last report that the vehicle sent to this region itself.
  struct Presence {
    Vec2 position;
    WallTime measured;
    Instant arrived;
    bool contradicted = false;  // By one that it sent elsewhere.
  };

  intake::Order order;
  std::optional<Presence> presence;
  std::optional<SegmentId> segment;  // That last answered it.
  std::optional<RegionId> holder;    // That last stamped a report of its.
};

class Admission {
 public:
  Visitor& visitor(VehicleId vehicle) { return visitors_[vehicle]; }
  void expect(VehicleId vehicle) const { hint_entry(visitors_, vehicle); }
  void forget_absent(Instant now);
  // Notes a report that was too late. True if several groups' just were, which no one vehicle can bring
  // about.
  bool is_late_with_others(GroupId group, Instant now);

 private:
  std::vector<std::pair<GroupId, Instant>> late_;  // The last few groups, the latest last.
  absl::flat_hash_map<VehicleId, Visitor> visitors_;
};

}  // namespace harborline::region
