#include "schema/stored_flags.h"

#include "schema/records.h"

namespace harborline::schema {

Bytes stored(const FlagEvidence& evidence) { return serialize(to_message(evidence)); }
Bytes stored(const FlagEvent& event) { return serialize(to_message(event)); }

std::optional<FlagEvidence> read_flag(const Key& key, ByteView value) {
  const auto message = parse<pb::FlagEvidence>(value);
  if (!message || message->flag().vehicle() != key.id) return std::nullopt;
  return from_message(*message);
}

std::optional<FlagEvent> read_flag_event(const Key& key, ByteView value) {
  const auto message = parse<pb::FlagEvent>(value);
  if (!message || message->vehicle() != key.id) return std::nullopt;
  return from_message(*message);
}

}  // namespace harborline::schema
