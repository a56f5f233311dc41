#include "v2x/sdsm.h"

#include "v2x/uper.h"

namespace harborline::v2x::sdsm {
namespace {

using Dialect = std::monostate;

}  // namespace

std::optional<FrameHead> frame_of(ByteView bytes) {
  if (bytes.size() < 4 || (bytes[0] & 0x7F) != 0) return std::nullopt;
  if (bytes[2] >> 6 == 2) return FrameHead{bytes[1], 4, 4U + ((bytes[2] - 0x80U) << 8 | bytes[3])};
  return FrameHead{bytes[1], 3, 3U + bytes[2]};
}

std::optional<std::uint32_t> source_of(ByteView bytes, Framing framing) {
  // The id follows one byte of the message. A frame puts its own id and a length before that.
  std::size_t start = 1;
  if (framing == Framing::kFramed) {
    const auto frame = frame_of(bytes);
    if (!frame || frame->id != Message::kMessageId) return std::nullopt;
    start += frame->start;
  }
  if (bytes.size() < start + 4) return std::nullopt;
  return BitReader(bytes.subspan(start, 4)).take(32);
}

bool is_another_frame(ByteView bytes) {
  const auto frame = frame_of(bytes);
  return frame && bytes[0] == 0 && frame->id != Message::kMessageId && frame->end == bytes.size();
}

Message decode(ByteView bytes, Framing framing) {
  if (!source_of(bytes, framing)) refuse("it is no SDSM");
  Message message;
  Frame<Message> frame{{message}};
  framing == Framing::kFramed ? Decoder<Dialect>::decode(bytes, {}, frame)
                              : Decoder<Dialect>::decode(bytes, {}, message);
  return message;
}

Bytes encode(const Message& message, Framing framing) {
  return framing == Framing::kFramed ? Encoder<Dialect>::encode(Frame<const Message>{{message}}, {})
                                     : Encoder<Dialect>::encode(message, {});
}

}  // namespace harborline::v2x::sdsm
