#pragma once

#include <deque>

#include "city/plane.h"
#include "wire/frame.h"
#include "wire/ground_codec.h"

namespace harborline::wire {

// A client whose base is older gets a whole scene.
inline constexpr Duration kOldestBase = 560ms;

// Encodes one segment's frames, each once for each base that clients hold.
class SceneEncoder {
 public:
  SceneEncoder() = default;
  SceneEncoder(std::string segment_name, const Plane& plane);

  // Forgets the frames of any other setting, as after a change of map.
  void set(const Setting& setting);
  void push(const Scene& scene);
  // The same, for a frame that another node encoded. False if it is malformed, or builds on none here.
  bool push_encoded(ByteView bytes);
  // What another node may build the next on.
  std::optional<Acknowledged> latest() const;
  // The latest frame, against `acknowledged` if that is a recent one of this segment, and else whole. Valid
  // until the next push, or with `with_borne_out`, until the next call.
  ByteView encode(const std::optional<Acknowledged>& acknowledged, bool with_sigmas = false,
                  bool with_borne_out = false) {
    return fill({acknowledged, with_sigmas, with_borne_out});
  }
  // The same, as a client ordered it. A cropped one, or one with ground, is valid until the next call.
  ByteView fill(const SceneOrder& order);
  // The latest frame with no objects, and so marked truncated. Valid until the next push.
  ByteView encode_head();

 private:
  enum class Tables : std::uint8_t { kBlocks, kRunsIfLong, kRice };

  struct Encoding {
    const Frame* base = nullptr;
    Tables tables{};
    std::size_t plain_size = 0;  // The sigmas follow.
    Bytes bytes;
  };

  ByteView encode_objects(const SceneOrder& order);
  const Frame* base_of(const SceneOrder& order) const;
  const Encoding& encoding_for(const SceneOrder& order);
  ByteView encode_cropped(const SceneOrder& order, const Window& window);
  const Frame* find(FrameNumber number) const;
  // Drops the frames that are too old for one of this time to build on, and returns one for its memory.
  Frame make_room(WallTime time);

  Setting setting_;
  std::deque<Frame> frames_;  // Those that were sent, and then the latest.
  std::vector<Encoding> encodings_;
  std::size_t encodings_used_ = 0;  // The rest are kept for their memory.
  bool latest_was_sent_ = false;
  Bytes extended_;
  GroundEncoder ground_;
  Bytes with_ground_;
  Bytes head_;  // Empty until it is asked for.
};

// A frame as a client holds it.
struct DecodedFrame {
  Setting setting;
  Frame frame;
  std::optional<Window> window;  // If it was cropped. The digest in its head is still that of the whole.
};

// Empty if the bytes are malformed, or build on anything but `base`, which may be null.
std::optional<DecodedFrame> decode_scene(ByteView bytes, const DecodedFrame* base);

}  // namespace harborline::wire
