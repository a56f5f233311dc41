// The search for one shift and turn that lays a whole report on what the witnesses see.
#pragma once

#include "judge/lies.h"
#include "sight/others.h"
#include "sight/sight.h"

namespace harborline::judge {

// A report's places as they are, and as the witnesses would have them.
struct Misfit {
  Layout own;
  Layout mended;
  std::optional<Vec2> shift;  // From the one to the other, if that takes hardly any turn.
  std::vector<ObjectId>
      explained;  // The sightings that fit better, and the objects that they come to lie on.
};

Fit fit_of(std::span<const Look> looks);
// So many of a fit's sightings astray contradict nobody, as on the two sides of a wall: no witness denies
// them, and the objects near them are out of the vehicle's sight.
int undisputed_strays(const LookList& looks, std::span<const Glance> glances);

// By its sigma, whatever its profile allows.
bool owns_to_a_poor_position(const Examination& examination);

struct Effort {
  bool thorough = false;  // Turns and long shifts are tried too, which costs twenty times as much.
  bool lenient = false;   // A move need be less clearly better.
};

// The move with which the report fits best, if that is clearly better than none.
std::optional<Misfit> find_misfit(const Examination& examination, std::span<const Glance> glances,
                                  Effort effort);

// By how many groups those that side with the witnesses outnumber those that side with the report, its own
// among them. Negative unless two do.
int outnumbered_by(const Misfit& misfit, std::span<const Layout> others);

}  // namespace harborline::judge
