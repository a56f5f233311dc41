#include "v2x/sdsm.h"

#include "v2x/uper.h"

namespace harborline::v2x::sdsm {
namespace {

constexpr int kMessageId = 41;

using Dialect = std::monostate;

// M is const for writing.
template <class M>
struct Frame {
  struct Value {
    M& message;

    void code(auto& io) { io.nested(message); }
  };

  Value value;
  Int<0, 32767> id = kMessageId;

  void fields(auto& io) { io.extensible(id, value); }
};

}  // namespace

std::optional<std::uint32_t> source_of(ByteView bytes, Framing framing) {
  // The id follows one byte of the message. A frame puts its own id and a length before that.
  std::size_t start = 1;
  if (framing == Framing::kFramed) {
    if (bytes.size() < 3 || (bytes[0] & 0x7F) != 0 || bytes[1] != kMessageId) return std::nullopt;
    start += bytes[2] >> 6 == 2 ? 4 : 3;
  }
  if (bytes.size() < start + 4) return std::nullopt;
  return BitReader(bytes.subspan(start, 4)).take(32);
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
