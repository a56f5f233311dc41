// A judge that lacks a thinned sender's earlier lists must wait until each object has been due. The dossier
// says how long each has been waited for, so that a change of judge does not begin the wait again.
#pragma once

#include "intake/arrival.h"
#include "intake/kept.h"
#include "sight/examination.h"

namespace harborline::intake {

// Moves them on to a report that its source has examined, and ends the excuse of each look that is overdue.
// They begin again if a report may have been lost since the last.
void carry_on(Absences& absences, const Arrival& arrival, sight::Examination& examination);

}  // namespace harborline::intake
