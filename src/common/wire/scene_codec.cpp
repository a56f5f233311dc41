#include "wire/scene_codec.h"

#include <utility>

#include "base/error.h"
#include "wire/crop.h"
#include "wire/delta.h"

namespace harborline::wire {
namespace {

// Each frame kept costs 32 bytes an object.
constexpr std::size_t kMaxBases = 58;
// What one datagram holds of a scene. Runs cost CPU, and a small machine pays far more for a second datagram.
constexpr std::size_t kRunsAboveBytes = 1140;

// A whole scene says where it is, and a delta which frame it builds on.
struct Basis {
  bool is_delta = false;
  bool is_rice = false;
  bool is_cropped = false;
  bool has_ground = false;
  Setting setting;
  FrameNumber base{};
  Window window;
  std::uint32_t cropped_digest = 0;

  // With Rice codes, the base is counted back from the frame itself.
  void fields(auto& io, FrameNumber frame) {
    flag_byte(io, is_delta, is_rice, is_cropped, has_ground);
    std::uint64_t back = raw(frame) - raw(base);
    if (!is_delta) {
      io(setting);
    } else if (is_rice) {
      io(Varint{back});
      base = FrameNumber{raw(frame) - back};
    } else {
      io(base);
    }
    if (is_cropped) io(window, cropped_digest);
  }
};

void write_head(const FrameHead& head, const Setting& setting, const Frame* base, Basis basis, Bytes& out) {
  basis.is_delta = base != nullptr;
  if (base != nullptr) {
    basis.base = base->head.number;
  } else {
    basis.setting = setting;
  }
  out.clear();
  Writer writer(out);
  writer(head);
  basis.fields(writer, head.number);
}

const Frame kEmptyFrame;

// The bytes before the basis are shared by clients with ground and without.
void mark_ground(Bytes& scene) {
  static const std::size_t kFlagsAt = encode(FrameHead{}).size();
  scene[kFlagsAt] |= 1 << 3;
}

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

// A delta leaves the setting as it is, and asks `find_base` for the frame that it builds on.
bool read_frame(ByteView bytes, DecodedFrame& held, const auto& find_base) {
  Frame& frame = held.frame;
  Reader reader(bytes);
  Basis basis;
  reader(frame.head);
  basis.fields(reader, frame.head.number);
  const Frame* base = basis.is_delta ? find_base(basis.base) : &kEmptyFrame;
  if (base == nullptr || std::abs(basis.setting.origin.lat) > 90 || std::abs(basis.setting.origin.lon) > 180)
    return false;
  if (!basis.is_delta) held.setting = std::move(basis.setting);
  if (basis.is_cropped) held.window = basis.window;
  read_delta(*base, reader, frame, basis.is_rice);
  ByteView extras = reader.rest();
  frame.ground = basis.has_ground ? take_ground(extras) : std::nullopt;
  return reader.ok() && frame.ground.has_value() == basis.has_ground && read_extras(extras, frame) &&
         digest_of(frame) == (basis.is_cropped ? basis.cropped_digest : frame.head.digest);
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
  DecodedFrame held{setting_};
  if (!read_frame(bytes, held, [this](FrameNumber number) { return find(number); }) || held.window)
    return false;
  set(held.setting);
  make_room(held.frame.head.time);
  frames_.push_back(std::move(held.frame));
  latest_was_sent_ = true;  // Its maker may build on it, even if no vehicle is given its objects.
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
  if (!frames_.empty() && !latest_was_sent_) {
    frame = std::move(frames_.back());
    frames_.pop_back();
  }
  while (frames_.size() > kMaxBases ||
         (frames_.size() > 1 && frames_.front().head.time < time - kOldestBase)) {
    frame = std::move(frames_.front());
    frames_.pop_front();
  }
  encodings_used_ = 0;
  latest_was_sent_ = false;
  head_.clear();
  return frame;
}

const Frame* SceneEncoder::base_of(const SceneOrder& order) const {
  const auto& acknowledged = order.acknowledged;
  return acknowledged && acknowledged->segment == frames_.back().head.segment ? find(acknowledged->frame)
                                                                              : nullptr;
}

const SceneEncoder::Encoding& SceneEncoder::encoding_for(const SceneOrder& order) {
  const Frame& latest = frames_.back();
  const Frame* base = base_of(order);
  const bool reads_runs = order.acknowledged && order.acknowledged->reads_runs;
  const Tables tables = order.reads_rice ? Tables::kRice : reads_runs ? Tables::kRunsIfLong : Tables::kBlocks;
  for (const Encoding& encoding : std::span(encodings_).first(encodings_used_)) {
    if (encoding.base == base && encoding.tables == tables) return encoding;
  }

  if (encodings_used_ == encodings_.size()) encodings_.emplace_back();
  Encoding& encoding = encodings_[encodings_used_++];
  encoding.base = base;
  encoding.tables = tables;
  write_head(latest.head, setting_, base, {.is_rice = order.reads_rice}, encoding.bytes);
  const Frame& from = base != nullptr ? *base : kEmptyFrame;
  if (order.reads_rice) {
    write_rice_delta(from, latest, encoding.bytes);
  } else {
    write_delta(from, latest, encoding.bytes, reads_runs ? kRunsAboveBytes : SIZE_MAX);
  }
  encoding.plain_size = encoding.bytes.size();
  encoding.bytes.insert(encoding.bytes.end(), latest.sigmas.begin(), latest.sigmas.end());
  return encoding;
}

// The client's base is cut again from the whole frame, so nothing is kept for each client.
ByteView SceneEncoder::encode_cropped(const SceneOrder& order, const Window& window) {
  thread_local Frame part;
  thread_local Frame base_part;
  crop(frames_.back(), window, part);
  const Frame* base = base_of(order);
  if (base != nullptr && order.acknowledged_window) {
    crop(*base, *order.acknowledged_window, base_part);
    base = &base_part;
  }
  const std::uint32_t digest = digest_of(part);
  write_head(part.head, setting_, base,
             {.is_rice = true, .is_cropped = true, .window = window, .cropped_digest = digest}, extended_);
  write_rice_delta(base != nullptr ? *base : kEmptyFrame, part, extended_);
  if (order.with_sigmas) extended_.insert(extended_.end(), part.sigmas.begin(), part.sigmas.end());
  if (order.with_borne_out && !part.borne_out.empty()) write_borne_out(part.borne_out, extended_);
  return extended_;
}

ByteView SceneEncoder::fill(const SceneOrder& order) {
  invariant(!frames_.empty(), "a scene is pushed before it is encoded");
  if (order.head_only) return encode_head();
  latest_was_sent_ = true;
  const ByteView objects = encode_objects(order);
  const std::optional<SceneGround>& ground = frames_.back().ground;
  if (order.ground.most_bytes == 0 || !ground) return objects;
  with_ground_.assign(objects.begin(), objects.end());
  mark_ground(with_ground_);
  ground_.append(*ground, order.ground, with_ground_);
  return with_ground_;
}

ByteView SceneEncoder::encode_objects(const SceneOrder& order) {
  if (order.window) return encode_cropped(order, *order.window);
  const Encoding& encoding = encoding_for(order);
  const ByteView shared =
      ByteView(encoding.bytes).first(order.with_sigmas ? encoding.bytes.size() : encoding.plain_size);
  if (!order.with_borne_out || frames_.back().borne_out.empty()) return shared;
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
  const std::uint32_t digest = std::exchange(bare.head.digest, head.digest);
  write_head(bare.head, setting_, nullptr, {.is_cropped = true, .cropped_digest = digest}, head_);
  write_delta(kEmptyFrame, bare, head_, SIZE_MAX);
  return head_;
}

std::optional<DecodedFrame> decode_scene(ByteView bytes, const DecodedFrame* base) {
  DecodedFrame held;
  const bool whole = read_frame(bytes, held, [&](FrameNumber number) -> const Frame* {
    if (base == nullptr || base->frame.head.number != number) return nullptr;
    held.setting = base->setting;
    return &base->frame;
  });
  return whole ? std::optional(std::move(held)) : std::nullopt;
}

}  // namespace harborline::wire
