// A delta against a known frame. Whatever decodes must also survive being encoded again, bit for bit.
#include "base/error.h"
#include "tests/fuzz/target.h"
#include "tests/wire/samples.h"
#include "wire/crop.h"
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

Bytes rice_delta(const wire::Frame& base, const wire::Frame& frame) {
  Bytes bytes = encode(frame.head);
  wire::write_rice_delta(base, frame, bytes);
  return bytes;
}

std::optional<wire::Frame> rebuilt(const wire::Frame& base, ByteView bytes, bool is_rice) {
  wire::Frame frame;
  Reader reader(bytes);
  reader(frame.head);
  wire::read_delta(base, reader, frame, is_rice);
  return reader.ok() ? std::optional(frame) : std::nullopt;
}

void read_and_write(ByteView input, bool is_rice) {
  static const wire::Frame base = frame_after(0s);
  std::optional<wire::Frame> frame = rebuilt(base, input, is_rice);
  if (!frame) return;
  wire::Frame part;
  wire::crop(*frame, {static_cast<std::int32_t>(frame->head.digest), 0, 100}, part);
  wire::quantise_scene(wire::scene_of(*frame), *frame);
  const std::optional<wire::Frame> again =
      rebuilt(base, is_rice ? rice_delta(base, *frame) : delta(base, *frame), is_rice);
  invariant(again && again->ids == frame->ids &&
                std::ranges::equal(again->columns.values(), frame->columns.values()),
            "a delta rebuilds its frame exactly");
}

}  // namespace

std::vector<Bytes> seeds() {
  return {delta({}, frame_after(0s)),
          delta(frame_after(0s), frame_after(100ms)),
          delta(frame_after(0s), frame_after(3s)),
          delta(frame_after(0s), frame_after(100ms), SIZE_MAX),
          rice_delta({}, frame_after(0s)),
          rice_delta(frame_after(0s), frame_after(100ms))};
}

void run(ByteView input) {
  for (const bool is_rice : {false, true}) read_and_write(input, is_rice);
}

}  // namespace harborline::fuzz
