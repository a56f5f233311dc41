#include "check/frame_check.h"

#include <fmt/format.h>

#include "check/digest.h"

namespace harborline::check {
namespace {

// For each segment: about a minute of frames.
constexpr std::size_t kMaxDigests = 4096;
// Numbers this close come from one leader's counter, and must be in order to the microsecond.
constexpr std::uint64_t kOneLeaderSpan = 1024;
// A deposed leader may go on for this long before its scenes are degraded.
constexpr Duration kDeposedFor = 300ms;
// A time of receipt is read from two clocks, and in a log with no delays it lacks the report's own.
constexpr Duration kReceiptSlack = 20ms;

}  // namespace

bool FrameCheck::crossed(Numbered one, Numbered other, Duration slack) {
  if (one.frame > other.frame) std::swap(one, other);
  return one.frame < other.frame && one.time > other.time + slack;
}

void FrameCheck::check_digest(Digests& digests, SegmentId segment, Numbered scene, std::uint32_t digest) {
  if (digests.try_emplace(scene.frame, digest).first->second != digest) {
    summary_.breaches.add(
        Breach::kOneNumberTwoScenes,
        {scene.time, {}, fmt::format("frame {} of segment {}", raw(scene.frame), raw(segment))});
  }
  if (digests.size() > kMaxDigests) digests.erase(digests.begin());
}

void FrameCheck::add(const Scene& scene) {
  SegmentState& state = segments_[scene.segment];
  const Numbered numbered{scene.frame, scene.time};
  check_digest(state.published, scene.segment, numbered, static_cast<std::uint32_t>(digest_of(scene)));
  if (scene.degraded) return;
  const Numbered highest = state.highest.value_or(numbered);
  const std::uint64_t apart =
      raw(std::max(highest.frame, scene.frame)) - raw(std::min(highest.frame, scene.frame));
  if (summary_.options.clocks_right &&
      crossed(highest, numbered, apart < kOneLeaderSpan ? 0ms : kDeposedFor)) {
    summary_.breaches.add(Breach::kSegmentFrameOrder,
                          {scene.time,
                           {},
                           fmt::format("frames {} and {} of segment {}", raw(highest.frame), raw(scene.frame),
                                       raw(scene.segment))});
  }
  if (scene.frame >= highest.frame) state.highest = numbered;
}

void FrameCheck::add(const DeliveryRecord& delivery, Duration latency, bool true_clock) {
  const Numbered numbered{delivery.frame, delivery.time + delivery.delay + latency};
  Digests& digests = segments_[delivery.segment].delivered;
  if (!digests.contains(delivery.frame))
    summary_.frame_digests.add(digest_of(delivery.segment, delivery.frame), delivery.digest);
  check_digest(digests, delivery.segment, numbered, delivery.digest);
  if (!true_clock) return;
  Numbered& highest = highest_received_[delivery.vehicle].in(delivery.segment, numbered);
  if (crossed(highest, numbered, kReceiptSlack)) {
    summary_.breaches.add(Breach::kVehicleFrameOrder,
                          {delivery.time, delivery.vehicle,
                           fmt::format("frames {} and {}", raw(highest.frame), raw(delivery.frame))});
  }
  if (delivery.frame > highest.frame) highest = numbered;
}

}  // namespace harborline::check
