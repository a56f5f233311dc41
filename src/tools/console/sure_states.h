// Any region may hold the latest event of a flag, so one that is silent leaves every open flag in doubt. A
// vehicle's dossier knows the states of its flags, wherever their events are.
#pragma once

#include "console/desk.h"

namespace harborline::console {

// The ledger, with as many of its doubts settled as dossiers can settle in about three seconds. It also has
// the flags in force whose records were lost or erased.
Ledger checked_ledger(Desk& desk);

// Whether any region has the alarm that says that flags may be missing, as far as nodes answer.
bool has_lost_records(Desk& desk);

}  // namespace harborline::console
