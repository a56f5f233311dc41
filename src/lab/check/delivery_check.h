// Promise 4, with latency and gap.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "check/summary.h"

namespace harborline::check {

class DeliveryCheck {
 public:
  explicit DeliveryCheck(Summary& summary) : summary_(summary) {}

  void add(const DeliveryRecord& delivery);
  void set_hot(const std::vector<VehicleId>& vehicles) { hot_ = {vehicles.begin(), vehicles.end()}; }

  // Fills in the summary's seconds.
  void finish() { summary_.seconds = table_of(seconds_); }

 private:
  struct Wait {
    WallTime last_report;
    // At that report's time. Negative if the scene that ended the last wait came later.
    Duration since_fresh{};
    bool served = true;  // That report had a fresh answer.
    bool at_10_hz = false;
  };

  static Duration gap_at(Wait& wait, const DeliveryRecord& delivery, std::optional<Duration> fresh_after);

  Summary& summary_;
  absl::flat_hash_set<VehicleId> hot_;
  absl::flat_hash_map<VehicleId, Wait> waits_;
  absl::flat_hash_map<std::int64_t, SecondOfLatency> seconds_;
};

}  // namespace harborline::check
