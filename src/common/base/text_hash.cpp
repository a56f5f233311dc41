#include "base/text_hash.h"

#include <sodium.h>

#include <array>
#include <cstring>
#include <string>

namespace harborline {

std::uint64_t text_hash(std::string_view domain, std::string_view text) {
  const std::string whole = std::string(domain).append(text);
  std::array<unsigned char, crypto_generichash_BYTES_MIN> digest{};
  crypto_generichash(digest.data(), digest.size(), reinterpret_cast<const unsigned char*>(whole.data()),
                     whole.size(), nullptr, 0);
  std::uint64_t value = 0;
  std::memcpy(&value, digest.data(), sizeof value);
  return value;
}

}  // namespace harborline
