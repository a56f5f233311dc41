// Promise 1: frame numbers only increase, and each names one scene.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include "check/recent_segments.h"
#include "check/summary.h"

namespace harborline::check {

class FrameCheck {
 public:
  explicit FrameCheck(Summary& summary) : summary_(summary) {}

  void add(const Scene& scene);
  // `true_clock` says that the times of the vehicle's reports give their order.
  void add(const DeliveryRecord& delivery, Duration latency, bool true_clock);

 private:
  // The digests of a segment's highest frames.
  using Digests = absl::btree_map<FrameNumber, std::uint32_t>;

  struct Numbered {
    FrameNumber frame{};
    WallTime time;
  };
  struct SegmentState {
    Digests published;
    Digests delivered;
    std::optional<Numbered> highest;
  };

  // Whether the two are numbered one way and timed the other, by more than `slack`.
  static bool crossed(Numbered one, Numbered other, Duration slack);
  void check_digest(Digests& digests, SegmentId segment, Numbered scene, std::uint32_t digest);

  Summary& summary_;
  absl::flat_hash_map<SegmentId, SegmentState> segments_;
  absl::flat_hash_map<VehicleId, RecentSegments<Numbered>> highest_received_;
};

}  // namespace harborline::check
