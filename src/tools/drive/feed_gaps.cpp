#include "drive/feed_gaps.h"

#include <algorithm>

#include "region/rhythm.h"

namespace harborline::drive {
namespace {

// One answer is noted in each of these.
constexpr Duration kStep = 50ms;
// Answers that span no longer may all lie between two of the feed's scenes.
constexpr Duration kNoHole = region::kFeedGap + kStep;
// After this long without an answer, a segment may have had nothing to show.
constexpr Duration kLongestQuiet = 1s;
constexpr FrameNumber kAnyFrame{UINT64_MAX};

}  // namespace

void FeedGaps::Losses::add_hole(Duration hole) {
  if (hole <= kNoHole) return;
  holes += hole;
  longest_hole = std::max(longest_hole, hole);
}

// The time between two leaders is no part of it, since nobody made scenes then.
Duration FeedGaps::Segment::hole_before(FrameNumber frame) const {
  Duration hole{};
  for (std::size_t next = 1; next < unheard.size() && unheard[next].frame < frame; ++next) {
    const Answer& last = unheard[next - 1];
    if (have_one_maker(last.frame, unheard[next].frame))
      hole += std::min(unheard[next].time - last.time, kLongestQuiet);
  }
  return hole;
}

void FeedGaps::on_scene(const SceneRecord& record) {
  const FrameNumber frame = record.scene.frame;
  Segment& known = segments_[record.scene.segment];
  if (frame <= known.heard) return;
  if (known.serial > 0 && record.serial > known.serial && have_one_maker(frame, known.heard)) {
    losses_.counted += (record.serial - known.serial - 1) * region::kFeedGap;
  } else {
    losses_.add_hole(known.hole_before(frame));
  }
  std::erase_if(known.unheard, [&](const Answer& answer) { return answer.frame <= frame; });
  known.heard = frame;
  known.serial = record.serial;
}

void FeedGaps::on_delivery(const DeliveryRecord& delivery) {
  // A follower that answers alone has no feed.
  if (!delivery.latency || delivery.degraded) return;
  Segment& known = segments_[delivery.segment];
  const WallTime answered = delivery.time + delivery.delay + *delivery.latency;
  if (delivery.frame <= known.heard || answered < known.noted + kStep) return;
  known.noted = answered;
  known.unheard.push_back({delivery.frame, answered});
}

FeedGaps::Losses FeedGaps::losses() const {
  Losses losses = losses_;
  for (const auto& [segment, known] : segments_) losses.add_hole(known.hole_before(kAnyFrame));
  return losses;
}

bool FeedGaps::is_behind() const {
  return std::ranges::any_of(segments_,
                             [](const auto& entry) { return entry.second.hole_before(kAnyFrame) > kNoHole; });
}

}  // namespace harborline::drive
