// Tells a vehicle that has lost its position from one that lies about an object.
#pragma once

#include "trust/comparison.h"

namespace harborline::trust {

// Decides from one report's fit whether the vehicle is lost. Getting lost again and again lowers its trust.
void update_bearings(const Fit& fit, float step_s, Dossier& dossier);

// A leap that no vehicle could make counts as a loss, so one identity that reports from two places loses its
// weight.
void note_travel(float travelled_m, float elapsed_s, Dossier& dossier);

}  // namespace harborline::trust
