// In format 7 the body comes first, and then one number for the region and the kind.
#include "link/message_layout.h"

namespace harborline::link {

void write_message(const Message& message, Format format, Writer& writer) {
  if (format <= kFormatOfRows) writer(message.kind, message.region);
  writer.varint(message.body.size());
  writer.append(message.body.data(), message.body.size());
  if (format > kFormatOfRows) writer.varint(std::uint64_t{raw(message.region)} << 4 | raw(message.kind));
}

Message read_message(Format format, Reader& reader) {
  Message message;
  if (format <= kFormatOfRows) reader(message.kind, message.region);
  message.body = reader.take(reader.varint());
  if (format <= kFormatOfRows) return message;
  const std::uint64_t label = reader.varint();
  return {static_cast<MessageKind>(label & 15), static_cast<RegionId>(label >> 4), message.body};
}

}  // namespace harborline::link
