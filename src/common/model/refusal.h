#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace harborline {

// Why a datagram or report was not accepted.
enum class Refusal : std::uint8_t {
  kMalformed,
  kUnauthenticated,
  kRevoked,
  kRepeated,
  kLate,
  kTooFrequent,
  kOffMap,
  kOverloaded,
  kUnserved,
  kLast = kUnserved,
};

inline constexpr std::array<std::string_view, static_cast<std::size_t>(Refusal::kLast) + 1> kRefusalNames{
    "malformed",    "unauthenticated", "revoked",    "repeated", "late",
    "too_frequent", "off_map",         "overloaded", "unserved"};

constexpr std::string_view name_of(Refusal cause) {
  return kRefusalNames.at(static_cast<std::size_t>(cause));
}

}  // namespace harborline
