// kind:u8  region:u16  size:LEB128  body
#include "link/message_layout.h"

namespace harborline::link {

void write_message(const Message& message, Format /*format*/, Writer& writer) {
  writer(message.kind, message.region);
  writer.varint(message.body.size());
  writer.append(message.body.data(), message.body.size());
}

Message read_message(Format /*format*/, Reader& reader) {
  Message message;
  reader(message.kind, message.region);
  message.body = reader.take(reader.varint());
  return message;
}

}  // namespace harborline::link
