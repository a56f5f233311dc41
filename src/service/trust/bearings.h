// Tells a vehicle that has lost its position from one that lies about an object, or dodges judgement.
#pragma once

#include "trust/comparison.h"

namespace harborline::trust {

// Decides from one report's fit whether the vehicle is lost. Getting lost again and again lowers its trust.
void update_bearings(const Fit& fit, float step_s, Dossier& dossier);

// Whether no vehicle could have come so far in that time.
bool is_leap(float travelled_m, float elapsed_s);
// A leap counts as a loss, so one identity that reports from two places loses its weight.
void note_travel(float travelled_m, float elapsed_s, Dossier& dossier);

// A report came too fast to be judged. While those that are judged keep a pair in the second tier, it counts
// as wrong, since a flood would otherwise thin out the evidence.
void note_flood(Dossier& dossier);

}  // namespace harborline::trust
