// How two holders of listed keys prove them to each other and agree on fresh session keys. No I/O.
//
//   caller -> Hello    its listed key, a new key e, and the formats that it speaks. A node that has been
//                      refused tries again as a messenger, and adds its warrant
//   node   -> Welcome  a new key f, a proof, its formats, and its succession if it replaced another node
//   caller -> Proof
//
// Keys and proofs are BLAKE2b of DH(e, f), DH(e, node), DH(caller, f), the Hello, f, and the node's key and
// formats. So a recording of a link can't be replayed, nor read with keys that are stolen later. No format
// changes the handshake.
#pragma once

#include <optional>

#include "base/format.h"
#include "wire/keys.h"
#include "wire/succession.h"

namespace harborline::link {

using SessionKey = std::array<std::uint8_t, 32>;
using Proof = std::array<std::uint8_t, 32>;

struct Hello {
  static constexpr std::array<std::uint8_t, 3> kMagic{'H', 'B', 'L'};
  static constexpr std::array<std::uint8_t, 3> kMessengersMagic{'H', 'B', 'M'};
  static constexpr std::size_t kBytes = 70;

  std::array<std::uint8_t, 3> magic = kMagic;
  Formats formats = spoken_formats();
  wire::PublicKey caller{};
  std::uint8_t lane = 0;
  wire::PublicKey ephemeral{};

  bool is_messengers() const { return magic == kMessengersMagic; }
  void fields(auto& io) { io(magic, formats.newest, caller, lane, formats.oldest, ephemeral); }
};

struct Welcome {
  // It is padded with zeros to this length, which has room for the longest succession.
  static constexpr std::size_t kBytes = 256;

  wire::PublicKey ephemeral{};
  Proof proof{};
  Formats formats;
  wire::Succession succession;  // For a caller whose cluster file is too old to list the node.

  void fields(auto& io) { io(ephemeral, proof, formats, succession); }
};

// One end's view of what the handshake agreed.
struct Agreement {
  SessionKey send_key{};
  SessionKey receive_key{};
  Proof own_proof{};
  Proof peer_proof{};
  wire::PublicKey peer{};
  Formats formats = spoken_formats();  // Those that both speak.

  bool is_proved_by(const Proof& proof) const;
};

// Both give nothing if one of the peer's keys is of low order, or if the two share no format.
std::optional<Agreement> agree_as_caller(const wire::SecretKey& own, const wire::SecretKey& ephemeral,
                                         const Hello& hello, const wire::PublicKey& node,
                                         const wire::PublicKey& node_ephemeral, Formats node_formats);
std::optional<Agreement> agree_as_node(const wire::SecretKey& own, const wire::SecretKey& ephemeral,
                                       const Hello& hello);

}  // namespace harborline::link
