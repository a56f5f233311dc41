#pragma once

#include <memory>
#include <mutex>

#include "wire/scene_codec.h"

namespace harborline::client {

using SharedFrame = std::shared_ptr<const wire::DecodedFrame>;

// As wire::decode_scene, with null for a failure.
SharedFrame decode_shared(ByteView bytes, const wire::DecodedFrame* base);

// Decodes a scene once for all of a fleet's vehicles that got the same bytes and hold the same base. Safe
// across threads.
class ScenePool {
 public:
  // The same result as decode_shared.
  SharedFrame decode(ByteView bytes, const wire::DecodedFrame* base);

 private:
  // A base was checked against its digest when it was decoded, so these stand for all of it.
  using BaseName = std::tuple<SegmentId, FrameNumber, std::uint32_t>;

  struct Slot {
    std::mutex mutex;
    Bytes bytes;
    std::optional<BaseName> base;
    SharedFrame frame;
  };

  // A frame's answers all come within a few milliseconds. More slots keep memory out of use for longer.
  std::array<Slot, 256> slots_;
};

}  // namespace harborline::client
