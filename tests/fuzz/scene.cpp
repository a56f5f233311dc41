// A delta against a known frame. Whatever decodes must also survive being encoded again, bit for bit.
#include "base/error.h"
#include "tests/fuzz/target.h"
#include "tests/wire/samples.h"
#include "wire/delta.h"

namespace harborline::fuzz {
namespace {

wire::Frame frame_after(Duration span) {
  wire::Frame frame;
  wire::quantise_scene(samples::Street(30, 1).advance(span), frame);
  return frame;
}

Bytes delta(const wire::Frame& base, const wire::Frame& frame, std::size_t runs_above_bytes = 0) {
  Bytes bytes = encode(frame.head);
  wire::write_delta(base, frame, bytes, runs_above_bytes);
  return bytes;
}

std::optional<wire::Frame> rebuilt(const wire::Frame& base, ByteView bytes) {
  wire::Frame frame;
  Reader reader(bytes);
  reader(frame.head);
  wire::read_delta(base, reader, frame);
  return reader.ok() ? std::optional(frame) : std::nullopt;
}

}  // namespace

std::vector<Bytes> seeds() {
  return {delta({}, frame_after(0s)), delta(frame_after(0s), frame_after(100ms)),
          delta(frame_after(0s), frame_after(3s)), delta(frame_after(0s), frame_after(100ms), SIZE_MAX)};
}

void run(ByteView input) {
  static const wire::Frame base = frame_after(0s);
  std::optional<wire::Frame> frame = rebuilt(base, input);
  if (!frame) return;
  wire::quantise_scene(wire::scene_of(*frame), *frame);
  const std::optional<wire::Frame> again = rebuilt(base, delta(base, *frame));
  invariant(again && again->ids == frame->ids &&
                std::ranges::equal(again->columns.values(), frame->columns.values()),
            "a delta rebuilds its frame exactly");
}

}  // namespace harborline::fuzz
