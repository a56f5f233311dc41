// Clutter that only the judged vehicle lists. It may be a real booth that no other make lists, or an invented
// excuse. What tells them apart is how a miss behind it begins.
#pragma once

#include <vector>

#include "trust/look.h"
#include "trust/pair.h"

namespace harborline::trust {

// It has only just appeared in the list, so it explains no miss.
bool is_new_clutter(const Look& look);

// The standing clutter that casts no shadow: witnesses have voted it away, or its sensor has just missed it.
class LoneClutter {
 public:
  void gather(const Examination& examination);
  // Whether a person or a rider is behind it, and was lost as a real box would have it lost.
  bool hides(const Examination& examination, const Look& look, std::span<const Pair> pairs) const;

 private:
  std::vector<Figure> boxes_;
};

}  // namespace harborline::trust
