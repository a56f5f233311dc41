// A flag is on record where it was raised, so it can outlive its dossier. Only an operator's command sees
// every region's archive, and so can tell whether it is still open.
#pragma once

#include "console/desk.h"

namespace harborline::console {

// One for each flag that the ledger has open, if the dossier has lost it or a decision about it. Throws Error
// if there is any, and a region is silent.
std::vector<host::HoldFlag> orders_to_put_back(const Ledger& ledger, VehicleId vehicle,
                                               const trust::Dossier& dossier);

// Gives those orders. `dossier` is as last read, and the result is as it is now.
trust::Dossier with_lost_flags(Desk& desk, const Ledger& ledger, VehicleId vehicle, trust::Dossier dossier);

// Throws Error if the dossier is behind, and the ledger may lack flags that it has lost.
void require_all_lost_flags(const Ledger& ledger, const trust::Dossier& dossier);

}  // namespace harborline::console
