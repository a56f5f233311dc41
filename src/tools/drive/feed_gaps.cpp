#include "drive/feed_gaps.h"

#include <algorithm>

#include "region/rhythm.h"

namespace harborline::drive {

void FeedGaps::on_scene(const SceneRecord& record) {
  const FrameNumber frame = record.scene.frame;
  Segment& known = segments_[record.scene.segment];
  if (frame <= known.heard) return;
  const std::size_t notes = std::erase_if(known.unheard, [&](FrameNumber served) { return served <= frame; });
  const bool is_counted =
      known.serial > 0 && record.serial > known.serial && have_one_maker(frame, known.heard);
  missing_ += is_counted ? (record.serial - known.serial - 1) * region::kFeedGap : gap_in(notes);
  known.heard = frame;
  known.serial = record.serial;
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
  Duration missing = missing_;
  for (const auto& [segment, known] : segments_) missing += gap_in(known.unheard.size());
  return seconds(missing);
}

}  // namespace harborline::drive
