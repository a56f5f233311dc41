#include "wire/scene_codec.h"

#include "base/error.h"
#include "wire/delta.h"

namespace harborline::wire {
namespace {

// A client whose base is older than either gets a whole scene. Each frame kept costs 32 bytes an object.
constexpr Duration kOldestBase = 450ms;
constexpr std::size_t kMaxBases = 48;
// What one datagram holds of a scene. Runs cost CPU, and a small machine pays far more for a second datagram.
constexpr std::size_t kRunsAboveBytes = 1140;

// A whole scene says where it is, and a delta which frame it builds on.
using Basis = std::variant<Setting, FrameNumber>;

const Frame kEmptyFrame;

}  // namespace

SceneEncoder::SceneEncoder(std::string segment_name, const Plane& plane)
    : setting_{std::move(segment_name), plane.origin()} {}

void SceneEncoder::push(const Scene& scene) {
  Frame frame;
  if (!frames_.empty() && encodings_used_ == 0) {
    frame = std::move(frames_.back());
    frames_.pop_back();
  }
  while (frames_.size() > kMaxBases ||
         (frames_.size() > 1 && frames_.front().head.time < scene.time - kOldestBase)) {
    frame = std::move(frames_.front());
    frames_.pop_front();
  }
  quantise_scene(scene, frame);
  frames_.push_back(std::move(frame));
  encodings_used_ = 0;
}

ByteView SceneEncoder::encode(const std::optional<Acknowledged>& acknowledged) {
  invariant(!frames_.empty(), "a scene is pushed before it is encoded");
  const Frame& latest = frames_.back();
  const Frame* base = &kEmptyFrame;
  if (acknowledged && acknowledged->segment == latest.head.segment) {
    const auto held = std::find_if(frames_.rbegin(), frames_.rend(), [&](const Frame& frame) {
      return frame.head.number == acknowledged->frame;
    });
    if (held != frames_.rend()) base = &*held;
  }
  const bool reads_runs = acknowledged && acknowledged->reads_runs;
  for (const Encoding& encoding : std::span(encodings_).first(encodings_used_)) {
    if (encoding.base == base && encoding.may_have_runs == reads_runs) return encoding.bytes;
  }

  if (encodings_used_ == encodings_.size()) encodings_.emplace_back();
  Encoding& encoding = encodings_[encodings_used_++];
  encoding.base = base;
  encoding.may_have_runs = reads_runs;
  encoding.bytes.clear();
  Writer{encoding.bytes}(latest.head, base == &kEmptyFrame ? Basis{setting_} : Basis{base->head.number});
  write_delta(*base, latest, encoding.bytes, reads_runs ? kRunsAboveBytes : SIZE_MAX);
  return encoding.bytes;
}

std::optional<HeldFrame> decode_scene(ByteView bytes, const HeldFrame* base) {
  Reader reader(bytes);
  HeldFrame held;
  Basis basis;
  reader(held.frame.head, basis);
  if (auto* setting = std::get_if<Setting>(&basis)) {
    if (std::abs(setting->origin.lat) > 90 || std::abs(setting->origin.lon) > 180) return std::nullopt;
    held.setting = std::move(*setting);
    read_delta(kEmptyFrame, reader, held.frame);
  } else {
    if (base == nullptr || base->frame.head.number != std::get<FrameNumber>(basis)) return std::nullopt;
    held.setting = base->setting;
    read_delta(base->frame, reader, held.frame);
  }
  if (!reader.ok() || !reader.rest().empty() || digest_of(held.frame) != held.frame.head.digest)
    return std::nullopt;
  return held;
}

}  // namespace harborline::wire
