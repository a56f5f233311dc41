#include "region/framer.h"

#include "region/rhythm.h"

namespace harborline::region {
namespace {

// The epoch is renewed with this many numbers left, which last the busiest segment over an hour.
constexpr std::uint32_t kSpareFrames = 1U << 19;

}  // namespace

Framer::Framer(std::span<const SegmentId> segments, Epoch epoch, Counters& counters,
               std::uint32_t frames_used)
    : epoch_(epoch), counters_(counters) {
  for (const SegmentId segment : segments) streams_.push_back({.segment = segment, .counter = frames_used});
}

Framer::Stream& Framer::stream_of(SegmentId segment) {
  const auto stream = std::ranges::find(streams_, segment, &Stream::segment);
  invariant(stream != streams_.end(), "a report is for one of its region's segments");
  return *stream;
}

void Framer::await(SegmentId segment, Waiter waiter) {
  Stream& stream = stream_of(segment);
  stream.waiters.push_back(waiter);
  stream.wants_ground |= waiter.wants_ground;
}

Instant Framer::Stream::due(bool watched) const {
  return std::min(waiters.empty() ? Instant::max() : next_cut,
                  watched && !still_empty ? next_publication : Instant::max());
}

void Framer::note_input() {
  if (!std::exchange(any_empty_, false)) return;
  for (Stream& stream : streams_) stream.still_empty = false;
}

std::optional<Instant> Framer::cut_at(SegmentId segment, FrameNumber frame) const {
  const auto stream = std::ranges::find(streams_, segment, &Stream::segment);
  if (stream == streams_.end()) return std::nullopt;
  const auto [counter, cut] = stream->recent_cuts.at(raw(frame) % stream->recent_cuts.size());
  return counter > 0 && frame_number(epoch_, counter) == frame ? std::optional(cut) : std::nullopt;
}

Instant Framer::cut_due(fusion::Engine& engine, FrameMarks marks, Outlet& outlet, Now now) {
  const bool watched = outlet.watched();
  Instant next = Instant::max();
  for (Stream& stream : streams_) {
    if (stream.due(watched) <= now.mono) cut(stream, engine, marks, outlet, now);
    next = std::min(next, stream.due(watched));
  }
  return next;
}

void Framer::cut(Stream& stream, fusion::Engine& engine, FrameMarks marks, Outlet& outlet, Now now) {
  stream.next_cut = next_beat(now.mono, kFrameGap);
  // The last frame before a publication is due serves for it, which saves cutting one for the feed alone.
  const bool publishing = stream.next_publication < stream.next_cut;
  if (publishing) stream.next_publication = stream.next_cut + kFeedGap - kFrameGap;
  if (stream.counter + 1 == kCounterLimit) {
    stream.waiters.clear();
    return;
  }

  thread_local Record record{SceneRecord{}};  // Shared by a thread's regions, so that it stays cached.
  auto& frame = std::get<SceneRecord>(record);
  Scene& scene = frame.scene;
  scene.truncated = !engine.cut(stream.segment, now.mono, marks.degraded, scene.objects) || marks.truncated ||
                    engine.witnesses().losses().is_placed_in(stream.segment, now.mono);
  scene.segment = stream.segment;
  scene.frame = frame_number(epoch_, ++stream.counter);
  stream.recent_cuts.at(stream.counter % stream.recent_cuts.size()) = {stream.counter, now.mono};
  // A small correction of the clock must not put a segment's frames out of order in time.
  const bool stepped_back = now.wall <= stream.last_time && stream.last_time - now.wall < kDeadline;
  scene.time = stream.last_time = stepped_back ? stream.last_time + 1ms : now.wall;
  scene.degraded = marks.degraded;
  const bool misdated = marks.misdated || scene.time - now.wall > kMostMisdating;
  frame.stale = marks.stale || misdated;
  nearly_exhausted_ |= kCounterLimit - stream.counter < kSpareFrames;
  ++counters_.frames;
  const bool feed_wants_ground = outlet.wants_ground();
  clearance_.describe(scene, std::exchange(stream.wants_ground, false) | (publishing & feed_wants_ground),
                      engine, now.mono);

  if (!stream.waiters.empty()) {
    for (Waiter& waiter : stream.waiters) waiter.stale = misdated || now.mono - waiter.arrived > kDeadline;
    count_answers(stream, frame, now.mono);
    outlet.answer(scene, stream.waiters, now);
    stream.waiters.clear();
  }
  if (!publishing) return;
  if (!outlet.watched()) {
    ++stream.publications;
    return;
  }
  engine.contributors(stream.segment, now.mono, frame.vehicles);
  if (marks.degraded) {
    for (Contributor& contributor : frame.vehicles) {
      contributor.stamp.reset();
      contributor.withheld = Cause::kDegraded;
    }
  }
  if (scene.objects.empty() && frame.vehicles.empty()) {
    // An empty segment shows its first object with the next frame, without waiting out the gap.
    stream.next_publication = next_beat(now.mono, kViewGap);
    any_empty_ = stream.still_empty = true;
    return;
  }
  frame.serial = ++stream.publications;
  clearance::Clearance::blank_if_stale(frame);
  outlet.publish(record);
}

void Framer::count_answers(const Stream& stream, SceneRecord& frame, Instant now) {
  for (const Waiter& waiter : stream.waiters) {
    const Duration waited = now - waiter.arrived;
    counters_.answer_time.add(waited);
    slowest_answer_ = std::max(slowest_answer_, waited);
    counters_.degraded_answers += frame.scene.degraded ? 1 : 0;
    counters_.truncated_answers += frame.scene.truncated ? 1 : 0;
    if (waiter.stale) {
      ++counters_.stale_answers;
      frame.stale = true;
    }
  }
}

}  // namespace harborline::region
