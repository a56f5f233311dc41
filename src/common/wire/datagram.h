// The sealed datagram: a clear header, a nonce, and one piece of a message, encrypted.
#pragma once

#include <functional>
#include <variant>

#include "base/codec.h"
#include "wire/certificate.h"
#include "wire/protection.h"

namespace harborline::wire {

// Small enough that no path fragments it.
inline constexpr std::size_t kMaxDatagramBytes = 1200;

// A vehicle's datagram has Request::region here in the clear, 16 bits little-endian, so that a node can hand
// it to the right thread unopened.
inline constexpr std::size_t kRegionHintOffset = 1;

// Nonces and tickets come from it, so outside simulation it must be unpredictable.
using Random = std::function<std::uint64_t()>;

enum class RunId : std::uint64_t {};  // Drawn by a client each time that it starts.
enum class Ticket : std::uint64_t {
};  // Drawn by a node for a run. It dies with the node's memory of the run.

// From a vehicle that the node may not know.
struct CertifiedHeader {
  static constexpr std::uint8_t kType = 0;         // The low four bits of the first byte.
  static constexpr std::uint8_t kSensorsType = 3;  // The certificate's sensor fields follow it.
  static constexpr std::uint8_t kGatewaysType = 6;
  RegionId region{};
  RunId run{};
  Certificate certificate;

  void fields(auto& io) { io(region, run, certificate); }
};

// From a vehicle that the node has answered.
struct TicketedHeader {
  static constexpr std::uint8_t kType = 1;
  RegionId region{};
  Ticket ticket{};

  void fields(auto& io) { io(region, ticket); }
};

struct AnswerHeader {
  static constexpr std::uint8_t kType = 2;
  NodeId node{};
  RunId run{};

  void fields(auto& io) { io(node, run); }
};

using Header = std::variant<CertifiedHeader, TicketedHeader, AnswerHeader>;

using CipherKey = std::array<std::uint8_t, 32>;

// One key for each direction, so that a datagram can't be turned back on its sender.
struct SharedKeys {
  CipherKey receive{};
  CipherKey send{};
};

// Empty if the other's key is degenerate.
std::optional<SharedKeys> agree_as_vehicle(const SecretKey& key, const PublicKey& own, const PublicKey& node);
std::optional<SharedKeys> agree_as_node(const SecretKey& key, const PublicKey& own, const PublicKey& vehicle);

// The same for the certificate's sender. A gateway has thousands, so each thread remembers its agreements.
std::optional<SharedKeys> agree_as_sender(const SecretKey& key, const Certificate& own,
                                          const PublicKey& node);
// From a gateway's keys. Each sender has its own, so that no datagram can pass for another sender's.
SharedKeys keys_of_sender(const SharedKeys& gateways, VehicleId sender);

struct Piece {
  std::uint32_t counter = 0;  // Rises by one with each datagram from one end of a run to the other.
  std::uint8_t index = 0;     // From `count` on, it is a spare.
  std::uint8_t count = 1;
  std::uint8_t padding = 0;  // The zeros after the message that make all its pieces as long.
  ByteView bytes;

  bool is_sound() const;
  void fields(auto& io) { io(counter, index, count, padding); }
};

// A datagram, parsed but not yet believed.
struct Sealed {
  Header header;
  ByteView header_bytes;
  ByteView rest;
};

std::optional<Sealed> parse_datagram(ByteView datagram);

// Empty unless it was sealed under this key. The piece's bytes lie in `buffer`.
using OpenBuffer = std::array<std::uint8_t, kMaxDatagramBytes>;
std::optional<Piece> open_piece(const Sealed& sealed, const CipherKey& key, OpenBuffer& buffer);

// A message's datagrams, which lie back to back. Only with no spares may the last be shorter.
struct Volley {
  Split split;
  std::size_t datagram_bytes = kMaxDatagramBytes;
};

// Appends the message's datagrams, and advances `counter` past them. Appends nothing if that would take over
// 255, which the largest scene doesn't.
Volley seal_message(const Header& header, ByteView message, const CipherKey& key, std::uint32_t& counter,
                    const Random& random, Bytes& out, const Protection& protection = {});

// Calls `visit` with each of the datagrams that seal_message appended. With spares, give the volley's size.
void for_each_datagram(ByteView datagrams, auto visit, std::size_t datagram_bytes = kMaxDatagramBytes) {
  for (std::size_t start = 0; start < datagrams.size(); start += datagram_bytes)
    visit(datagrams.subspan(start, std::min(datagram_bytes, datagrams.size() - start)));
}

}  // namespace harborline::wire
