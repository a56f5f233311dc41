// Promise 2: follows each vehicle's stamps and flags through the log.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "check/recent_segments.h"
#include "check/summary.h"

namespace harborline::check {

class TrustCheck {
 public:
  explicit TrustCheck(Summary& summary) : summary_(summary) {}

  void add(const SceneRecord& record);
  void add(const FlagRecord& flag);
  void add(const FlagEvent& event);
  void cast(VehicleId vehicle, Role role, bool thinned);
  Role role_of(VehicleId vehicle) const;

  // Fills in the summary's vehicles.
  void finish();

 private:
  struct Use {
    FrameNumber frame{};
    std::uint64_t version = 0;
  };
  struct Version {
    Stamp stamp;
    WallTime first_used;
  };
  struct OpenFlag {
    std::uint32_t serial = 0;
    WallTime raised;
    bool held = false;
  };
  struct History {
    VehicleSummary summary;
    std::vector<Version> versions;  // The highest few, in rising order.
    std::vector<OpenFlag> open_flags;
    RecentSegments<Use> highest_frames;
  };

  void check_version(History& history, VehicleId vehicle, const Stamp& stamp, WallTime time);
  void check_frame_order(History& history, VehicleId vehicle, const Stamp& stamp, const Scene& scene);

  Summary& summary_;
  absl::flat_hash_map<VehicleId, History> vehicles_;
};

// The breaches that show only in a vehicle's whole summary, however many shards it came from.
void add_lost_flags(const Summary& summary, Breaches& breaches);

}  // namespace harborline::check
