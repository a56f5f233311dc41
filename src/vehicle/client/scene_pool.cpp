#include "client/scene_pool.h"

#include <absl/hash/hash.h>
#include <absl/types/span.h>

namespace harborline::client {
namespace {

// These hold the frame's head, with its digest, and the number of its base.
constexpr std::size_t kHashedBytes = 40;
// A shorter scene is quick to decode and seldom shared, and would push a crowd's out.
constexpr std::size_t kShortestPooled = 1000;

}  // namespace

SharedFrame decode_shared(ByteView bytes, const wire::DecodedFrame* base) {
  std::optional<wire::DecodedFrame> decoded = wire::decode_scene(bytes, base);
  return decoded ? std::make_shared<const wire::DecodedFrame>(std::move(*decoded)) : nullptr;
}

SharedFrame ScenePool::decode(ByteView bytes, const wire::DecodedFrame* base) {
  if (bytes.size() < kShortestPooled) return decode_shared(bytes, base);
  std::optional<BaseName> name;
  if (base != nullptr) {
    // A cropped frame has the digest of the whole.
    if (base->window) return decode_shared(bytes, base);
    name.emplace(base->frame.head.segment, base->frame.head.number, base->frame.head.digest);
  }
  const auto start = absl::MakeConstSpan(bytes).subspan(0, kHashedBytes);
  Slot& slot = slots_[absl::Hash<absl::Span<const std::uint8_t>>{}(start) % slots_.size()];
  {
    const std::lock_guard lock(slot.mutex);
    if (slot.base == name && std::ranges::equal(slot.bytes, bytes)) return slot.frame;
  }
  // Another thread may decode it too, which costs less than its going to sleep on the lock.
  SharedFrame frame = decode_shared(bytes, base);
  const std::lock_guard lock(slot.mutex);
  slot.bytes.assign(bytes.begin(), bytes.end());
  slot.base = name;
  return slot.frame = std::move(frame);
}

}  // namespace harborline::client
