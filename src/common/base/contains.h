#pragma once

#include <algorithm>
#include <functional>

namespace harborline {

// C++23's std::ranges::contains.
template <class Projection = std::identity>
bool contains(const auto& items, const auto& value, Projection projection = {}) {
  return std::ranges::find(items, value, projection) != std::end(items);
}

}  // namespace harborline
