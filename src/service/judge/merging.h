// What a holder does with a dossier that may be older than some other copy.
#pragma once

#include "judge/dossier.h"

namespace harborline::judge {

record::Row row_of(const Dossier& dossier);

// Gives the dossier the flags, holds and closings that it lacks, and a higher version. False if it lacks
// none. One that has missed a flag's raising or closing, or a change of suspicion, is old, and goes on
// probation.
bool absorb(const record::Row& row, Dossier& dossier);

// Makes the dossier the worst that a lost copy with the same row could have been, so that the same reports
// never take it above that copy. Its flags are held, since their lies may have gone on.
void begin_probation(Dossier& dossier);

// Nobody knows how far a lost copy had counted. Versions rise more slowly than seconds pass, so this takes
// the version past any from before `now`, within its incarnation's band.
void leap_version(WallTime now, Dossier& dossier);

}  // namespace harborline::judge
