// How a vehicle learns the key of a node that has replaced one of its seeds.
#pragma once

#include "wire/datagram.h"

namespace harborline::wire {

// The authority's word that a node has taken the place of others.
struct Succession {
  // With more, a notice would be longer than the shortest datagram that draws it.
  static constexpr std::size_t kMostPredecessors = 16;

  NodeId heir{};
  PublicKey key{};
  std::vector<NodeId> predecessors;
  Signature signature{};

  bool is_signed_by(const PublicKey& authority) const;
  void fields(auto& io) { io(heir, key, predecessors, signature); }
};

Signature sign(const SigningKey& authority, const Succession& succession);

// An heir's reply to a certified datagram that it can't open. It is not sealed.
struct Notice {
  static constexpr std::uint8_t kType = 0x14;

  RunId run{};
  PublicKey authority{};
  Succession succession;

  // A vehicle knows its authority by the signature on its own certificate.
  bool is_genuine(const Certificate& own) const;
  void fields(auto& io) { io(run, authority, succession); }
};

Bytes datagram_of(const Notice& notice);
std::optional<Notice> parse_notice(ByteView datagram);

}  // namespace harborline::wire
