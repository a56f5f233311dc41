#include "trust/pair.h"

#include <algorithm>
#include <numeric>

namespace harborline::trust {

void Window::add(float strength, float share) {
  for (float left = std::min(share, 2.0F) * kSlices; left > 0;) {
    const float part = std::min(left, 1 - filled);
    slices.front() += strength * part;
    filled += part;
    left -= part;
    if (filled < 1) break;
    std::shift_right(slices.begin(), slices.end(), 1);
    slices.front() = filled = 0;
  }
}

float Window::mean() const {
  return (std::reduce(slices.begin(), slices.end()) - slices.back() * filled) / kSlices;
}

}  // namespace harborline::trust
