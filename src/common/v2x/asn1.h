// ASN.1's types, as far as the standard messages use them. A message is a struct of these.
//
// A SEQUENCE has `fields(io)`, which calls `io(members...)`, or `io.extensible(members...)` if it ends in an
// extension marker. OPTIONAL is std::optional, CHOICE is std::variant, and an ENUMERATED is the Int of its
// positions.
#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <optional>
#include <variant>
#include <vector>

namespace harborline::v2x {

template <std::int64_t Least, std::int64_t Most>
struct Int {
  using Value = std::conditional_t<(Most > INT32_MAX), std::int64_t, std::int32_t>;
  static constexpr Value kLeast = Least;
  static constexpr Value kMost = Most;

  constexpr Int(Value given = std::clamp<Value>(0, Least, Most)) : value(given) {}
  constexpr operator Value() const { return value; }

  Value value;
};

// The nearest whole number from `least` to `most`.
inline std::int32_t rounded(double value, std::int32_t least, std::int32_t most) {
  return static_cast<std::int32_t>(std::lround(std::clamp<double>(value, least, most)));
}

enum class Bounds : bool { kClosed, kExtensible };

template <class T, int Least, int Most, Bounds Kind = Bounds::kClosed, class Items = std::vector<T>>
struct List : Items {
  using Items::Items;
};

// For a list that each object has, and that mostly holds one item.
template <class T, int Least, int Most, Bounds Kind = Bounds::kClosed>
using ShortList = List<T, Least, Most, Kind, absl::InlinedVector<T, 1>>;

// The first bit of the string is the highest. Bits that a later edition adds are skipped.
template <int Count, Bounds Kind = Bounds::kClosed>
struct Bits {
  std::uint32_t value = 0;
};

// An ENUMERATED with an extension marker. A later edition's values go on from `Count`.
template <int Count>
struct OpenEnum {
  std::int32_t value = 0;
};

// As the last alternative of a CHOICE, it is the extension marker, and stands for what a later edition adds.
struct Unknown {
  bool operator==(const Unknown&) const = default;
};

}  // namespace harborline::v2x
