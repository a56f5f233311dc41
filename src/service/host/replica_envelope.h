// A peer::Message that has only its field `replica`. Protobuf would copy a round once more at each end.
#pragma once

#include "base/codec.h"
#include "host/peer_messages.pb.h"

namespace harborline::host {

inline constexpr std::uint8_t kReplicaTag = peer::Message::kReplicaFieldNumber << 3 | 2;

inline Bytes replica_envelope(const Bytes& message) { return encode(std::tie(kReplicaTag, message)); }

inline std::optional<ByteView> replica_message_in(ByteView bytes) {
  if (bytes.empty() || bytes[0] != kReplicaTag) return std::nullopt;
  Reader reader(bytes.subspan(1));
  const ByteView message = reader.take(reader.varint());
  return reader.ok() && reader.rest().empty() ? std::optional(message) : std::nullopt;
}

}  // namespace harborline::host
