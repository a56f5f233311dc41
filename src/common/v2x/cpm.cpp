#include "v2x/cpm.h"

#include "base/error.h"
#include "v2x/uper.h"

namespace harborline::v2x::cpm {
namespace {

constexpr std::size_t kHeaderBytes = 6;

struct Dialect {
  Dictionary dictionary;
  // Most stacks leave out the extension bit that the standard gives this list.
  Bounds containers = Bounds::kClosed;
};

Message decode_as(ByteView bytes, Dialect dialect) {
  Message message;
  Decoder<Dialect>::decode(bytes, dialect, message);
  const Containers& containers = message.payload.containers;
  if (containers.empty() || std::holds_alternative<Unknown>(containers.front().content))
    refuse("its first container is of no known kind");
  return message;
}

}  // namespace

void Container::choose(std::size_t index) {
  static const std::array<decltype(content), 6> kEmpty{FromVehicle{}, FromRoadside{}, Sensors{},
                                                       Regions{},     Objects{},      Unknown{}};
  content = kEmpty[std::min(index, kEmpty.size() - 1)];
}

std::optional<std::uint32_t> station_of(ByteView bytes) {
  if (bytes.size() < kHeaderBytes || bytes[0] != kProtocolVersion || bytes[1] != kMessageId)
    return std::nullopt;
  return BitReader(bytes.subspan(2, 4)).take(32);
}

Message decode(ByteView bytes, Dictionary dictionary) {
  if (!station_of(bytes)) refuse("it is no CPM of version 2");
  try {
    return decode_as(bytes, {dictionary});
  } catch (const Error& usual_fault) {
    try {
      return decode_as(bytes, {dictionary, Bounds::kExtensible});
    } catch (const Error&) {
      refuse(usual_fault.what());
    }
  }
}

Bytes encode(const Message& message, Dictionary dictionary) {
  return Encoder<Dialect>::encode(message, {dictionary});
}

}  // namespace harborline::v2x::cpm
