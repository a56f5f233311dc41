// A gateway's word on which pseudonyms a report rests on, so that a node can refuse one that is withdrawn.
#pragma once

#include <cstdint>
#include <optional>

#include "base/codec.h"

namespace harborline::wire {

// Only the authority can make one, so it links no pseudonym on the air to a vehicle.
enum class PseudonymHash : std::uint64_t {};

// As a certificate's `withdrawal`: its gateway has no pseudonym of the vehicle.
inline constexpr std::uint64_t kHasNoPseudonyms = UINT64_MAX;
// Or: each request ends with its signers.
inline constexpr std::uint64_t kNamesSigners = UINT64_MAX - 1;

struct Signers {
  std::uint64_t floor = 0;  // The vehicle's, when the gateway's bindings were written.
  PseudonymHash latest{};
  std::optional<PseudonymHash> earlier;  // What it signed may have gone into the report too.

  bool operator==(const Signers&) const = default;
  void fields(auto& io) { io(Varint{floor}, latest, earlier); }
};

// They are followed by their length, which is zero if no pseudonym was used.
inline void append_signers(const std::optional<Signers>& signers, Bytes& request) {
  const std::size_t before = request.size();
  if (signers) Writer{request}(*signers);
  request.push_back(static_cast<std::uint8_t>(request.size() - before));
}

// Takes them off the request's end. False if they are malformed.
inline bool take_signers(ByteView& request, std::optional<Signers>& signers) {
  if (request.empty() || request.back() >= request.size()) return false;
  const ByteView own = request.last(request.back() + 1U).first(request.back());
  request = request.first(request.size() - own.size() - 1);
  signers = decode<Signers>(own);
  return signers || own.empty();
}

}  // namespace harborline::wire
