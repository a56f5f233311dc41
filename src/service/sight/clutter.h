// Clutter that only the judged vehicle lists. It may be a real booth that no other make lists, or an invented
// excuse. What tells them apart is how a miss behind it begins.
#pragma once

#include "sight/examination.h"
#include "sight/sight.h"

namespace harborline::sight {

// It has only just appeared in the list, so it explains no miss.
bool is_new_clutter(const Look& look);

// The standing clutter in one vehicle's last few reports, whatever witnesses say of it.
class ClutterMemory {
 public:
  bool is_before(const Look& look, Vec2 sensor) const;
  // A memory that has just begun takes the clutter of this report that is not new.
  void prime(std::span<const Look> looks);
  // Comes after the report's misses have been weighed.
  void note(std::span<const Look> looks);

 private:
  std::array<std::vector<Figure>, 3> listed_;  // More lets a sensor miss a booth for longer.
  bool is_primed_ = false;
};

// Whether the object was lost as a real box would have it lost.
bool could_have_gone_behind(const Examination& examination, const Look& look, std::span<const Watch> watches);

}  // namespace harborline::sight
