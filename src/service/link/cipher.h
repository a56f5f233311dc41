#pragma once

#include <openssl/types.h>

#include <memory>

#include "link/handshake.h"

namespace harborline::link {

// One direction of a link, in ChaCha20-Poly1305 with the count of earlier batches as the nonce.
// OpenSSL's is three times as fast as libsodium's on a region's state, and costs more to start on a short
// batch.
class Cipher {
 public:
  static constexpr std::size_t kTagBytes = 16;

  explicit Cipher(const SessionKey& key);

  // Both work in place, on text with a tag, or room for one, after it.
  void seal(std::span<std::uint8_t> batch);
  [[nodiscard]] bool open(std::span<std::uint8_t> batch);

 private:
  bool run(std::span<std::uint8_t> batch, bool sealing);

  SessionKey key_;
  std::unique_ptr<EVP_CIPHER_CTX, void (*)(EVP_CIPHER_CTX*)> context_;
  std::uint64_t batches_ = 0;
};

}  // namespace harborline::link
