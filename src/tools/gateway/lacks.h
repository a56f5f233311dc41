#pragma once

#include <map>

#include "city/plane.h"
#include "city/shapes.h"
#include "roster/gateway_key.h"

namespace harborline::gateway {

// Which roads' scenes may lack objects that came to a gateway and reached no region.
class Lacks {
 public:
  // A region marks its scenes for over a second each time that it is told. Less often is slower to make up
  // for a word that is lost.
  static constexpr Duration kTellEvery = 250ms;

  explicit Lacks(std::span<const roster::Road> roads);

  // They were within so far of this place.
  void note(LatLon place, float within_m, Instant now);
  // Nothing says where they were.
  void note_anywhere(Instant now);
  // The roads whose regions are now to be told. Each lack is told twice.
  std::vector<std::size_t> take_due(Instant now);
  Instant next_due() const { return next_due_; }

 private:
  struct Line {
    std::vector<Vec2> corners;
    Vec2 centre;
    float radius_m = 0;
  };
  struct Lack {
    Instant tell_at;
    int times = 0;
  };

  void note_on(std::size_t road, Instant now);

  Plane plane_;
  std::vector<Line> lines_;
  std::map<std::size_t, Lack> lacks_;
  Instant next_due_ = Instant::max();
};

}  // namespace harborline::gateway
