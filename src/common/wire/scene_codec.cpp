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

// No sigma is zero, so a zero ends the sigmas. Four bits for each row follow it.
void write_borne_out(std::span<const BorneOut> rows, Bytes& out) {
  out.push_back(0);
  for (std::size_t row = 0; row < rows.size(); row += 2)
    out.push_back(rows[row].bits() | (row + 1 < rows.size() ? rows[row + 1].bits() << 4 : 0));
}

bool read_extras(ByteView bytes, Frame& frame) {
  const std::size_t rows = frame.ids.size();
  frame.sigmas.assign(bytes.begin(), std::ranges::find(bytes, 0));
  frame.borne_out.clear();
  if (const ByteView rest = bytes.subspan(frame.sigmas.size()); !rest.empty()) {
    if (rest.size() != 1 + (rows + 1) / 2) return false;
    for (std::size_t row = 0; row < rows; ++row)
      frame.borne_out.push_back(BorneOut::of(rest[1 + row / 2] >> row % 2 * 4));
  }
  return frame.sigmas.empty() || frame.sigmas.size() == rows;
}

// A delta leaves `setting` as it is, and asks `find_base` for the frame that it builds on.
bool read_frame(ByteView bytes, Setting& setting, Frame& frame, const auto& find_base) {
  Reader reader(bytes);
  Basis basis;
  reader(frame.head, basis);
  const Frame* base = &kEmptyFrame;
  if (auto* own = std::get_if<Setting>(&basis)) {
    if (std::abs(own->origin.lat) > 90 || std::abs(own->origin.lon) > 180) return false;
    setting = std::move(*own);
  } else {
    base = find_base(std::get<FrameNumber>(basis));
    if (base == nullptr) return false;
  }
  read_delta(*base, reader, frame);
  return reader.ok() && read_extras(reader.rest(), frame) && digest_of(frame) == frame.head.digest;
}

}  // namespace

SceneEncoder::SceneEncoder(std::string segment_name, const Plane& plane)
    : setting_{std::move(segment_name), plane.origin()} {}

void SceneEncoder::set(const Setting& setting) {
  if (setting == setting_) return;
  setting_ = setting;
  frames_.clear();
}

void SceneEncoder::push(const Scene& scene) {
  Frame frame = make_room(scene.time);
  quantise_scene(scene, frame);
  frames_.push_back(std::move(frame));
}

bool SceneEncoder::push_encoded(ByteView bytes) {
  Setting setting = setting_;
  Frame frame;
  if (!read_frame(bytes, setting, frame, [this](FrameNumber number) { return find(number); })) return false;
  set(setting);
  make_room(frame.head.time);
  frames_.push_back(std::move(frame));
  return true;
}

std::optional<Acknowledged> SceneEncoder::latest() const {
  if (frames_.empty()) return std::nullopt;
  return Acknowledged{frames_.back().head.segment, frames_.back().head.number};
}

const Frame* SceneEncoder::find(FrameNumber number) const {
  const auto found = std::find_if(frames_.rbegin(), frames_.rend(),
                                  [&](const Frame& frame) { return frame.head.number == number; });
  return found == frames_.rend() ? nullptr : &*found;
}

Frame SceneEncoder::make_room(WallTime time) {
  Frame frame;
  if (!frames_.empty() && encodings_used_ == 0) {
    frame = std::move(frames_.back());
    frames_.pop_back();
  }
  while (frames_.size() > kMaxBases ||
         (frames_.size() > 1 && frames_.front().head.time < time - kOldestBase)) {
    frame = std::move(frames_.front());
    frames_.pop_front();
  }
  encodings_used_ = 0;
  head_.clear();
  return frame;
}

const SceneEncoder::Encoding& SceneEncoder::encoding_for(const std::optional<Acknowledged>& acknowledged) {
  invariant(!frames_.empty(), "a scene is pushed before it is encoded");
  const Frame& latest = frames_.back();
  const Frame* held =
      acknowledged && acknowledged->segment == latest.head.segment ? find(acknowledged->frame) : nullptr;
  const Frame* base = held != nullptr ? held : &kEmptyFrame;
  const bool reads_runs = acknowledged && acknowledged->reads_runs;
  for (const Encoding& encoding : std::span(encodings_).first(encodings_used_)) {
    if (encoding.base == base && encoding.may_have_runs == reads_runs) return encoding;
  }

  if (encodings_used_ == encodings_.size()) encodings_.emplace_back();
  Encoding& encoding = encodings_[encodings_used_++];
  encoding.base = base;
  encoding.may_have_runs = reads_runs;
  encoding.bytes.clear();
  Writer{encoding.bytes}(latest.head, base == &kEmptyFrame ? Basis{setting_} : Basis{base->head.number});
  write_delta(*base, latest, encoding.bytes, reads_runs ? kRunsAboveBytes : SIZE_MAX);
  encoding.plain_size = encoding.bytes.size();
  encoding.bytes.insert(encoding.bytes.end(), latest.sigmas.begin(), latest.sigmas.end());
  return encoding;
}

ByteView SceneEncoder::encode(const std::optional<Acknowledged>& acknowledged, bool with_sigmas,
                              bool with_borne_out) {
  const Encoding& encoding = encoding_for(acknowledged);
  const ByteView shared =
      ByteView(encoding.bytes).first(with_sigmas ? encoding.bytes.size() : encoding.plain_size);
  if (!with_borne_out || frames_.back().borne_out.empty()) return shared;
  extended_.assign(shared.begin(), shared.end());
  write_borne_out(frames_.back().borne_out, extended_);
  return extended_;
}

ByteView SceneEncoder::encode_head() {
  invariant(!frames_.empty(), "a scene is pushed before it is encoded");
  if (!head_.empty()) return head_;
  Frame bare;
  const FrameHead& head = frames_.back().head;
  quantise_scene({head.segment, head.number, head.time, head.degraded, true}, bare);
  Writer{head_}(bare.head, Basis{setting_});
  write_delta(kEmptyFrame, bare, head_, SIZE_MAX);
  return head_;
}

std::optional<HeldFrame> decode_scene(ByteView bytes, const HeldFrame* base) {
  HeldFrame held;
  const bool whole = read_frame(bytes, held.setting, held.frame, [&](FrameNumber number) -> const Frame* {
    if (base == nullptr || base->frame.head.number != number) return nullptr;
    held.setting = base->setting;
    return &base->frame;
  });
  return whole ? std::optional(std::move(held)) : std::nullopt;
}

}  // namespace harborline::wire
