// ChaCha20-Poly1305 as RFC 8439 has it, from libsodium's two halves. Its own joining of them makes the
// authenticator's key and a text's last blocks one by one, and each takes as long as eight together.
#pragma once

#include <array>

#include "base/bytes.h"

namespace harborline::wire {

using CipherKey = std::array<std::uint8_t, 32>;

// For one text.
class Aead {
 public:
  static constexpr std::size_t kTagBytes = 16;
  // Of the clear bytes and the text together.
  static constexpr std::size_t kMostBytes = 4 << 10;
  using Nonce = std::array<std::uint8_t, 12>;
  using LongNonce = std::array<std::uint8_t, 24>;

  Aead(const CipherKey& key, const Nonce& nonce) : key_(key), nonce_(nonce) {}
  // XChaCha20-Poly1305.
  Aead(const CipherKey& key, const LongNonce& nonce);
  Aead(const Aead&) = delete;
  ~Aead();

  // In place. The last kTagBytes of `sealed` are room for the tag.
  void seal(ByteView clear, std::span<std::uint8_t> sealed) const;
  // `text` may be where `sealed` is. Nothing is written there unless the tag is right.
  [[nodiscard]] bool open(ByteView clear, ByteView sealed, std::uint8_t* text) const;

 private:
  CipherKey key_{};
  Nonce nonce_{};
};

}  // namespace harborline::wire
