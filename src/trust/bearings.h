// Tells a vehicle that has lost its position from one that lies about an object.
#pragma once

#include "trust/comparison.h"

namespace harborline::trust {

// Decides from one report's fit whether the vehicle is lost. Getting lost again and again lowers its trust.
void update_bearings(const Fit& fit, float step_s, Dossier& dossier);

}  // namespace harborline::trust
