#include "v2x/awareness.h"

#include "base/error.h"
#include "v2x/uper.h"

namespace harborline::v2x::awareness {
namespace {

using cpm::Dictionary;

constexpr std::size_t kEtsiHeaderBytes = 6;

struct Dialect {
  Dictionary dictionary = Dictionary::kCdd241;
  // Points of a predicted path. The standard makes the rest, up to 40, an extension, and asn1c does not.
  int most_ahead = 16;
};

template <class M>
M decode_as(ByteView bytes, Dialect dialect = {}) {
  M message;
  Decoder<Dialect>::decode(bytes, dialect, message);
  return message;
}

// An older one is known by its header too, so that its refusal can name it.
template <class M>
bool begins_as(ByteView bytes) {
  return bytes.size() >= kEtsiHeaderBytes && bytes[1] == M::kMessageId && bytes[0] >= 1 &&
         bytes[0] <= M::kProtocolVersion;
}

template <class M>
void require_version(ByteView bytes, std::string_view name) {
  if (bytes[0] != M::kProtocolVersion)
    throw Error("it is a {} of version {}, and only version {} is read", name, bytes[0], M::kProtocolVersion);
}

vam::Message decode_vam(ByteView bytes) {
  std::string first_fault;
  for (const Dialect dialect : {Dialect{}, Dialect{Dictionary::kCdd211}, Dialect{.most_ahead = 40}}) {
    try {
      return decode_as<vam::Message>(bytes, dialect);
    } catch (const Error& fault) {
      if (first_fault.empty()) first_fault = fault.what();
    }
  }
  refuse(first_fault.c_str());
}

template <class M>
std::optional<Label> framed_label_of(ByteView bytes, Format format) {
  constexpr std::size_t kBytesWithId = (M::kBitsBeforeId + 32 + 7) / 8;
  const auto frame = sdsm::frame_of(bytes);
  if (!frame || frame->id != M::kMessageId || bytes.size() < frame->start + kBytesWithId) return std::nullopt;
  BitReader bits(bytes.subspan(frame->start, kBytesWithId));
  bits.skip(M::kBitsBeforeId);
  return Label{format, static_cast<std::uint32_t>(bits.take(32)), frame->end == bytes.size()};
}

ByteView content_of_frame(ByteView bytes) {
  const sdsm::FrameHead frame = sdsm::frame_of(bytes).value();
  if (frame.end > bytes.size()) refuse("it ends too soon");
  return bytes.first(frame.end).subspan(frame.start);
}

}  // namespace

std::optional<Label> label_of(ByteView bytes) {
  if (const bool is_cam = begins_as<cam::Message>(bytes); is_cam || begins_as<vam::Message>(bytes))
    return Label{is_cam ? Format::kCam : Format::kVam,
                 static_cast<std::uint32_t>(BitReader(bytes.subspan(2, 4)).take(32))};
  const auto basic = framed_label_of<bsm::Basic>(bytes, Format::kBsm);
  return basic ? basic : framed_label_of<bsm::Personal>(bytes, Format::kPsm);
}

Message decode(ByteView bytes) {
  const auto label = label_of(bytes);
  if (!label) refuse("it is no CAM, VAM, BSM or PSM");
  if (label->format == Format::kBsm) return decode_as<bsm::Basic>(content_of_frame(bytes));
  if (label->format == Format::kPsm) return decode_as<bsm::Personal>(content_of_frame(bytes));
  if (label->format == Format::kVam) {
    require_version<vam::Message>(bytes, "VAM");
    return decode_vam(bytes);
  }
  require_version<cam::Message>(bytes, "CAM");
  return decode_as<cam::Message>(bytes);
}

Bytes encode(const Message& message, Dictionary dictionary) {
  return std::visit(
      [&]<class M>(const M& one) {
        if constexpr (requires { M::kBitsBeforeId; }) {
          return Encoder<Dialect>::encode(sdsm::Frame<const M>{{one}}, {});
        } else {
          return Encoder<Dialect>::encode(one, {dictionary});
        }
      },
      message);
}

}  // namespace harborline::v2x::awareness
