#include "drive/feed_gaps.h"

#include <algorithm>

namespace harborline::drive {

void FeedGaps::on_scene(SegmentId segment, FrameNumber frame) {
  Segment& known = segments_[segment];
  known.heard = std::max(known.heard, frame);
  missing_ += gap_in(std::erase_if(known.unheard, [&](FrameNumber served) { return served <= frame; }));
}

void FeedGaps::on_delivery(const DeliveryRecord& delivery) {
  // A follower that answers alone has no feed.
  if (!delivery.latency || delivery.degraded) return;
  Segment& known = segments_[delivery.segment];
  const WallTime sent = delivery.time + delivery.delay;
  if (delivery.frame <= known.heard || sent < known.noted + kStep) return;
  known.noted = sent;
  known.unheard.push_back(delivery.frame);
}

double FeedGaps::missing_s() const {
  std::size_t notes = missing_;
  for (const auto& [segment, known] : segments_) notes += gap_in(known.unheard.size());
  return static_cast<double>(notes) * seconds(kStep);
}

}  // namespace harborline::drive
