// The families of object that sensors detect differently.
#pragma once

#include <array>
#include <optional>
#include <string_view>

#include "model/family.h"
#include "model/object_class.h"

namespace harborline::sight {

inline constexpr std::array<std::string_view, kFamilyCount> kFamilyNames{"pedestrian", "two_wheeler", "car",
                                                                         "large"};

template <class T>
using ByFamily = std::array<T, kFamilyCount>;

// An object of unknown class goes by its length. A short one is clutter, which no make is bound to list.
inline std::optional<Family> family_of(ObjectClass kind, float length_m) {
  // A table, since every rule asks this of every look, and no processor could predict the answer.
  static constexpr auto kByLength = [] {
    std::array<std::array<std::optional<Family>, 4>, kObjectClassCount> families{};
    for (std::size_t named = 0; named < kObjectClassCount; ++named) {
      for (std::size_t step = 0; const float least_m : {0.0F, kShortestCarM, kLongestCarM}) {
        const ObjectClass apparent = apparent_class(static_cast<ObjectClass>(named), least_m);
        families[named][step++] =
            apparent == ObjectClass::kUnknown ? std::nullopt : std::optional(harborline::family_of(apparent));
      }
    }
    return families;
  }();
  return kByLength[raw(kind)][(length_m >= kShortestCarM) + (length_m >= kLongestCarM)];
}

}  // namespace harborline::sight
