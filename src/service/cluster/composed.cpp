#include "cluster/composed.h"

#include <absl/strings/ascii.h>
#include <unicase.h>
#include <uninorm.h>

#include <memory>

namespace harborline::cluster {
namespace {

std::string converted(std::string_view text, const auto& convert) {
  std::size_t size = 0;
  const std::unique_ptr<std::uint8_t, decltype(&free)> result(
      convert(reinterpret_cast<const std::uint8_t*>(text.data()), &size), free);
  if (!result) throw std::bad_alloc();
  return {result.get(), result.get() + size};
}

}  // namespace

std::string composed(std::string_view text) {
  return converted(text, [&](const std::uint8_t* bytes, std::size_t* size) {
    return u8_normalize(UNINORM_NFC, bytes, text.size(), nullptr, size);
  });
}

std::string folded(std::string_view text) {
  std::string plain = converted(text, [&](const std::uint8_t* bytes, std::size_t* size) {
    return u8_casefold(bytes, text.size(), nullptr, UNINORM_NFKC, nullptr, size);
  });
  absl::RemoveExtraAsciiWhitespace(&plain);
  // A name of spaces alone must not become the spelling of no name at all.
  return plain.empty() ? std::string(text) : plain;
}

}  // namespace harborline::cluster
