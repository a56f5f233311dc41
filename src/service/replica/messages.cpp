#include "replica/messages.h"

#include "base/codec.h"
#include "base/overloaded.h"

namespace harborline::replica {
namespace {

// Holds any message without changes, so that heartbeats allocate once.
constexpr std::size_t kSmallMessageBytes = 256;

bool is_well_formed(const Body& body) {
  return std::visit(
      Overloaded{
          [](const Append& append) { return append.patch.membership.is_well_formed(); },
          [](const Promise& promise) { return promise.patch.membership.is_well_formed(); },
          [](const Answer& answer) { return !answer.patch || answer.patch->membership.is_well_formed(); },
          [](const auto&) { return true; }},
      body);
}

}  // namespace

Bytes encode_message(const Roster& roster, const Body& body, const Copy& copy, const std::vector<Key>& keys) {
  Bytes out;
  out.reserve(kSmallMessageBytes);
  Writer{out}(kFormat, roster, body);
  copy.encode_changes(keys, out);
  return out;
}

std::optional<Message> decode_message(ByteView bytes) {
  std::optional<Message> message = decode<Message>(bytes);
  if (message && message->format == kFormat && message->roster.is_well_formed() &&
      is_well_formed(message->body)) {
    return message;
  }
  return std::nullopt;
}

std::optional<Header> decode_header(ByteView bytes) {
  std::optional<Header> header = decode<Header>(bytes);
  if (header && header->format == kFormat && header->membership.is_well_formed()) return header;
  return std::nullopt;
}

}  // namespace harborline::replica
