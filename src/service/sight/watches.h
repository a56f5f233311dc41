// What a vehicle's standing disagreements say of one object.
#pragma once

#include <algorithm>

#include "sight/look.h"
#include "sight/sight.h"

namespace harborline::sight {

// Whether the vehicle has been missing something so near the object, in a way for which `holds` does.
bool has_missed(const Look& look, float within_m, std::span<const Watch> watches, auto holds) {
  return std::ranges::any_of(watches, [&](const Watch& watch) {
    return watch.is_miss && holds(watch) &&
           norm_squared(watch.position - look.reference.position) < square(within_m);
  });
}

}  // namespace harborline::sight
