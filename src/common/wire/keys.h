// Vehicles, nodes and operators hold X25519 keys. The authority holds an Ed25519 key, and signs theirs.
#pragma once

#include <array>
#include <string_view>

#include "base/bytes.h"

namespace harborline::wire {

using Seed = std::array<std::uint8_t, 32>;
using PublicKey = std::array<std::uint8_t, 32>;
using Signature = std::array<std::uint8_t, 64>;

// From the operating system.
Seed random_seed();
std::uint64_t random_number();

// Any 32 bytes are a key: `SecretKey{random_seed()}`.
struct SecretKey {
  Seed bytes{};

  PublicKey public_key() const;
  void fields(auto& io) { io(bytes); }
};

class SigningKey {
 public:
  explicit SigningKey(const Seed& seed);

  Seed seed() const;
  PublicKey public_key() const;
  // `purpose` keeps a signature on one kind of thing from passing for another.
  Signature sign(std::string_view purpose, ByteView message) const;

 private:
  std::array<std::uint8_t, 64> expanded_{};
};

bool verify(const PublicKey& signer, std::string_view purpose, ByteView message, const Signature& signature);

}  // namespace harborline::wire
