#pragma once

#include <sodium.h>

#include <array>

#include "base/codec.h"

namespace harborline::check {

// The same for the same value, in every process.
inline std::uint64_t digest_of(const auto&... values) {
  constexpr std::array<unsigned char, crypto_shorthash_KEYBYTES> kNoKey{};
  Bytes bytes;
  Writer{bytes}(values...);
  std::array<unsigned char, crypto_shorthash_BYTES> digest{};
  crypto_shorthash(digest.data(), bytes.data(), bytes.size(), kNoKey.data());
  return std::bit_cast<std::uint64_t>(digest);
}

}  // namespace harborline::check
