#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <optional>

#include "base/ids.h"
#include "base/prefetch.h"
#include "base/time.h"
#include "model/refusal.h"
#include "model/report.h"

namespace harborline::region {

// What a region remembers, briefly and not durably, of a vehicle that it has heard from or of.
struct Visitor {
  // Takes the report as the vehicle's newest, or says why not. One that is `judged` replaces an unjudged
  // copy.
  std::optional<Refusal> admit(WallTime report_measured, bool judged, Now now);

  // Whether the vehicle's own dates put this report too soon after its last. A link that stalls and drains
  // can't bring that about.
  bool floods_with(WallTime report_measured) const;

  // The last report that the vehicle sent to this region itself.
  struct Presence {
    Vec2 position;
    WallTime measured;
    Instant arrived;
    bool contradicted = false;  // By one that it sent elsewhere.
  };

  struct Newest {
    WallTime measured = WallTime::min();
    bool was_judged = false;
  };

  // Reports dated in the future are kept in order apart, so that one can't shut out those dated rightly.
  Newest on_time;
  Newest ahead;
  // The dates that `ahead` last held. A late repeat of one may no longer be in the future.
  std::array<Newest, 8> once_ahead{};
  Instant admitted{-1h};
  Instant admitted_ahead{-1h};
  Instant credit_from{-1h};  // A token bucket, as the instant from which its credit has been growing.
  std::optional<Presence> presence;
  std::optional<SegmentId> segment;  // That last answered it.
  std::optional<RegionId> holder;    // That last stamped a report of its.

 private:
  void retire_ahead();
};

class Admission {
 public:
  Visitor& visitor(VehicleId vehicle) { return visitors_[vehicle]; }
  void expect(VehicleId vehicle) const {
    if (const auto found = visitors_.find(vehicle); found != visitors_.end()) hint(found->second);
  }
  void forget_absent(Instant now);

 private:
  absl::flat_hash_map<VehicleId, Visitor> visitors_;
};

}  // namespace harborline::region
