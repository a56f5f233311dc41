#include "cluster/composed.h"

#include <uninorm.h>

#include <memory>

namespace harborline::cluster {

std::string composed(std::string_view text) {
  std::size_t size = 0;
  const auto* bytes = reinterpret_cast<const std::uint8_t*>(text.data());
  const std::unique_ptr<std::uint8_t, decltype(&free)> result(
      u8_normalize(UNINORM_NFC, bytes, text.size(), nullptr, &size), free);
  if (!result) throw std::bad_alloc();
  return {result.get(), result.get() + size};
}

}  // namespace harborline::cluster
