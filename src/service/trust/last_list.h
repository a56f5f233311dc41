// A dossier has its vehicle's last list by place, since an outage may renumber the tracks.
#pragma once

#include "trust/dossier.h"
#include "trust/look.h"

namespace harborline::trust {

// To what the report lists, or has just dropped. Far objects are kept too, since each would otherwise take a
// nearer one's place.
void rewrite(LastList& list, std::span<const Look> looks);
// Adds what the report lists and another vehicle sees, and keeps the rest.
void extend(LastList& list, std::span<const Look> looks);
// Says which of the objects that the report lacks, or is alone in listing, that list had.
void recall(const LastList& list, std::span<Look> looks, Vec2 sensor);

}  // namespace harborline::trust
