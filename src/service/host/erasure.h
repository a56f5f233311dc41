// Finding an erased vehicle in a region's state.
#pragma once

#include "base/ids.h"
#include "base/state.h"
#include "base/time.h"
#include "judge/dossier.h"

namespace harborline::host {

// Whether a dossier of the vehicle that is held here, or is leaving, has yet to be stripped.
bool has_unstripped(VehicleId vehicle, const State& state, WallTime before = WallTime::max());
// The changes that take out the rest: its flags' records, its testimony in others', and where it was last
// heard. Given a time, only the records from before it. Their outcomes stay, which have no time or place.
Changes erasure_of(VehicleId vehicle, const State& state, WallTime before = WallTime::max());
// The change that then takes out the outcomes of the flags that its dossier shows closed, if there are any.
Changes erasure_of_outcomes(VehicleId vehicle, const State& state, const judge::Dossier& dossier);

}  // namespace harborline::host
