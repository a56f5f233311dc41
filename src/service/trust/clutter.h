// Clutter that only the judged vehicle lists. It may be a real booth that no other make lists, or an invented
// excuse. What tells them apart is how a miss behind it begins.
#pragma once

#include <vector>

#include "trust/look.h"
#include "trust/pair.h"

namespace harborline::trust {

// It has only just appeared in the list, so it explains no miss.
bool is_new_clutter(const Look& look);

// What one vehicle's last reports said of its clutter.
struct ClutterMemory {
  struct Box {
    ObjectId object{};
    int reports_ago = 0;
  };
  struct Vanishing {
    ObjectId object{};
    float ago_s = 0;
  };
  std::vector<Box> listed;
  std::vector<Vanishing> excused;
};

// The standing clutter that casts no shadow: witnesses have voted it away, or its sensor has just missed it.
class LoneClutter {
 public:
  void gather(const Examination& examination);
  // Whether it explains the miss of a person or a rider. If an excuse ends at once and the miss goes on, the
  // look is marked as the vanishing that the excuse put off.
  bool excuses(const Examination& examination, Look& look, std::span<const Pair> pairs) const;

 private:
  // Whether the object is behind it, and was lost as a real box would have it lost.
  bool hides(const Examination& examination, const Look& look, std::span<const Pair> pairs) const;

  std::vector<Figure> boxes_;
  std::vector<Figure> listed_;  // All the standing clutter that only it lists, with a shadow or not.
};

}  // namespace harborline::trust
