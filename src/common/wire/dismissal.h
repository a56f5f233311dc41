// How a vehicle learns that a node's key is revoked.
#pragma once

#include "wire/datagram.h"

namespace harborline::wire {

// The authority's word that the key of a node or operator is revoked.
struct Dismissal {
  PublicKey key{};
  Signature signature{};

  bool is_signed_by(const PublicKey& authority) const;
  void fields(auto& io) { io(key, signature); }
};

Dismissal dismiss(const SigningKey& authority, const PublicKey& key);

// Every answer has it, so that a vehicle can tell when to ask. Only none gives 0.
constexpr std::uint8_t tally_of_dismissals(std::size_t count) {
  return count == 0 ? 0 : 1 + (count - 1) % 15;
}

// For a vehicle that knows of fewer than its node does. It is not sealed.
struct Dismissals {
  static constexpr std::uint8_t kType = 0x15;
  static constexpr std::size_t kMost = 12;  // They fill a datagram.

  RunId run{};
  PublicKey authority{};
  std::vector<Dismissal> list;

  void fields(auto& io) { io(run, authority, list); }
};

Bytes datagram_of_dismissals(const Dismissals& dismissals);
std::optional<Dismissals> parse_dismissals(ByteView datagram);

}  // namespace harborline::wire
