// The kinds of lie that the judge tells apart.
#pragma once

#include "model/records.h"
#include "sight/kinds.h"

namespace harborline::sight {

// These numbers are stored.
enum class Lie : std::uint8_t {
  kHidden,
  kPhantom,
  kMoved,
  kResized,
  kReclassified,
  kVelocity,
  kTurned,
  kLast = kTurned
};
inline constexpr std::size_t kLieCount = raw(Lie::kLast) + 1;
inline constexpr std::array<std::string_view, kLieCount> kLieNames{
    "hidden", "phantom", "moved", "resized", "reclassified", "velocity", "turned"};

constexpr FlagKind flag_kind_of(Lie lie) {
  return lie == Lie::kHidden    ? FlagKind::kHidden
         : lie == Lie::kPhantom ? FlagKind::kPhantom
                                : FlagKind::kAltered;
}

}  // namespace harborline::sight
