#include "region/framer.h"

#include "region/rhythm.h"

namespace harborline::region {

Framer::Framer(std::span<const SegmentId> segments, Epoch epoch, Counters& counters)
    : epoch_(epoch), counters_(counters) {
  for (const SegmentId segment : segments) reels_.push_back({.segment = segment});
}

void Framer::await(SegmentId segment, Waiter waiter) {
  const auto reel =
      std::find_if(reels_.begin(), reels_.end(), [&](const Reel& one) { return one.segment == segment; });
  invariant(reel != reels_.end(), "a report waits for one of its region's segments");
  reel->waiters.push_back(waiter);
}

void Framer::use_block(std::uint32_t block) {
  for (Reel& reel : reels_) {
    invariant(reel.counter <= block * kBlockSize, "a segment's frame numbers only rise");
    reel.counter = block * kBlockSize;
  }
  counter_limit_ = (block + 1) * kBlockSize;
  nearly_exhausted_ = false;
}

Instant Framer::Reel::due(bool watched) const {
  return std::min(waiters.empty() ? Instant::max() : next_cut, watched ? next_publication : Instant::max());
}

Instant Framer::cut_due(fusion::Engine& engine, FrameMarks marks, Outlet& outlet, Now now) {
  const bool watched = outlet.watched();
  Instant next = Instant::max();
  for (Reel& reel : reels_) {
    if (reel.due(watched) <= now.mono) cut(reel, engine, marks, outlet, now);
    next = std::min(next, reel.due(watched));
  }
  return next;
}

void Framer::cut(Reel& reel, fusion::Engine& engine, FrameMarks marks, Outlet& outlet, Now now) {
  reel.next_cut = next_beat(now.mono, kFrameGap);
  // The last frame before a publication is due serves for it, which saves cutting one for the feed alone.
  const bool publishing = outlet.watched() && reel.next_publication < reel.next_cut;
  if (publishing) reel.next_publication = now.mono + kFeedGap;
  if (reel.counter + 1 == counter_limit_) {
    reel.waiters.clear();
    return;
  }

  thread_local Record record{SceneRecord{}};  // Shared by a thread's regions, so that it stays cached.
  auto& frame = std::get<SceneRecord>(record);
  Scene& scene = frame.scene;
  scene.truncated = !engine.cut(reel.segment, now.mono, marks.degraded, scene.objects) || marks.truncated;
  scene.segment = reel.segment;
  scene.frame = frame_number(epoch_, ++reel.counter);
  // A small correction of the clock must not put a segment's frames out of order in time.
  const bool stepped_back = now.wall <= reel.last_time && reel.last_time - now.wall < kDeadline;
  scene.time = reel.last_time = stepped_back ? reel.last_time + 1ms : now.wall;
  scene.degraded = marks.degraded;
  frame.stale = marks.stale;
  nearly_exhausted_ |= counter_limit_ - reel.counter < kBlockSize / 8;
  ++counters_.frames;

  if (!reel.waiters.empty()) {
    count_answers(reel, frame, now.mono);
    outlet.answer(scene, reel.waiters, now);
    reel.waiters.clear();
  }
  if (!publishing) return;
  engine.contributors(reel.segment, now.mono, frame.vehicles);
  if (marks.degraded) {
    for (Contributor& contributor : frame.vehicles) contributor.stamp.reset();
  }
  if (scene.objects.empty() && frame.vehicles.empty()) {
    // An empty segment shows its first object with the next frame, without waiting out the gap.
    reel.next_publication = next_beat(now.mono, kViewGap);
    return;
  }
  outlet.publish(record);
}

void Framer::count_answers(const Reel& reel, SceneRecord& frame, Instant now) {
  for (const Waiter& waiter : reel.waiters) {
    const Duration waited = now - waiter.arrived;
    counters_.answer_time.add(waited);
    slowest_answer_ = std::max(slowest_answer_, waited);
    counters_.degraded_answers += frame.scene.degraded ? 1 : 0;
    counters_.truncated_answers += frame.scene.truncated ? 1 : 0;
    if (waited > kDeadline) {
      ++counters_.stale_answers;
      frame.stale = true;
    }
  }
}

}  // namespace harborline::region
