#include "drive/feed_gaps.h"

#include <algorithm>

#include "region/rhythm.h"

namespace harborline::drive {
namespace {

// One answer is noted for each of these that a segment is served.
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

// The time between two leaders is no service, since nobody made scenes then. Nor is a leader's stall, which
// shows as an answer that was held up, and whose frame closely follows the last.
void FeedGaps::Segment::serve(FrameNumber frame, WallTime time, bool was_delayed) {
  if (have_one_maker(frame, answered) && time > answered_at) {
    Duration service = std::min(time - answered_at, kLongestQuiet);
    const auto frames = static_cast<Duration::rep>(raw(frame) - raw(answered));
    if (was_delayed) service = std::min(service, frames * region::kFeedGap);
    served += service;
  }
  answered = frame;
  answered_at = std::max(answered_at, time);
}

Duration FeedGaps::Segment::hole_before(FrameNumber frame) const {
  const auto end = std::ranges::lower_bound(unheard, frame, {}, &Answer::frame);
  return end == unheard.begin() ? Duration{} : std::prev(end)->served - unheard.front().served;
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
  least_latency_ = std::min(least_latency_, *delivery.latency);
  if (delivery.frame <= known.answered) return;
  known.serve(delivery.frame, delivery.time + delivery.delay + *delivery.latency,
              *delivery.latency > least_latency_ + region::kFeedGap);
  if (delivery.frame <= known.heard) return;
  if (known.unheard.empty() || known.served >= known.unheard.back().served + kStep)
    known.unheard.push_back({delivery.frame, known.served});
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
