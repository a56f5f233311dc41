#include "geonet/wave.h"

#include "geonet/oer.h"

namespace harborline::geonet {
namespace {

constexpr std::uint8_t kVersion = 3;  // Of both standards.
constexpr std::uint8_t kHasExtensions = 0x08;
// The tags of IEEE 1609.2's kinds of content. A short message has its kind of transport there, 0 or 1.
enum Content : std::uint8_t { kUnsecured = 0x80, kSigned, kEncrypted };
constexpr std::uint8_t kExtendedTransport = 1;

std::size_t short_length(Reader& reader) {
  const std::size_t first = reader.byte();
  return first < 0x80 ? first : (first - 0x80) << 8 | reader.byte();
}

void skip_extensions(Reader& reader) {
  for (std::size_t left = short_length(reader); left > 0; --left) {
    reader.byte();
    reader.bytes(short_length(reader));
  }
}

ByteView short_messages_data(Reader& reader) {
  if (reader.byte() != kVersion) skip_extensions(reader);
  const std::uint8_t transport = reader.byte();
  if (transport > kExtendedTransport) throw Error("it names no service");
  reader.bytes(std::countl_one(reader.byte()));  // The service, whose first bits give its length.
  if (transport == kExtendedTransport) skip_extensions(reader);
  return reader.bytes(short_length(reader));
}

bool is_secured(ByteView bytes) {
  return bytes.size() > 1 && bytes[0] == kVersion && bytes[1] >= kUnsecured && bytes[1] <= kEncrypted;
}

bool is_short_message(ByteView bytes) {
  return bytes.size() > 1 && (bytes[0] == (kVersion | kHasExtensions) ||
                              (bytes[0] == kVersion && bytes[1] <= kExtendedTransport));
}

Unwrapped open_secured(Reader reader) {
  const std::uint8_t content = reader.bytes(2).back();
  if (content == kEncrypted) throw Error("it is encrypted");
  if (content == kSigned) {
    reader.byte();  // Its hash.
    Presence has(reader);
    has.next();
    if (!has.next() || reader.byte() != kVersion || reader.byte() != kUnsecured)
      throw Error("what it signs is no message");
  }
  const ByteView message = reader.octets();
  return {message, content == kSigned, reader.rest().empty()};
}

}  // namespace

std::optional<Unwrapped> unwrap(ByteView bytes) try {
  Reader reader(bytes);
  if (is_secured(bytes)) return open_secured(reader);
  if (!is_short_message(bytes)) return std::nullopt;
  const ByteView data = short_messages_data(reader);
  return is_secured(data) ? open_secured(Reader(data)) : Unwrapped{data};
} catch (const Error& fault) {
  throw Error("it is no CPM, SDSM or JSON; as IEEE 1609's wrapper, {}", fault.what());
}

}  // namespace harborline::geonet
