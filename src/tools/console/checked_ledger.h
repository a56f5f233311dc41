// The flags as they stand. Regions' records tell each flag's story, rows outlast those records, and a
// vehicle's holder has the last word.
#pragma once

#include "console/desk.h"

namespace harborline::console {

// Of those that answer in about a second and a half, the first ones first.
std::map<VehicleId, judge::Dossier> dossiers_of(const std::vector<VehicleId>& vehicles, Desk& desk);

// It asks holders only where a region is silent, or a row and a record disagree, for about three seconds.
Ledger checked_ledger(Desk& desk);

}  // namespace harborline::console
