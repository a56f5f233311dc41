// What is left of a vehicle that the authority has erased: under its id, a dossier with no place in it.
#pragma once

#include "base/state.h"
#include "judge/dossier.h"

namespace harborline::region {

inline bool has_places_from_before(WallTime time, const judge::Dossier& dossier) {
  return (dossier.bearings.position || !dossier.pairs.empty()) && dossier.judged_at() < time;
}

// Its flags stay, and are held, since their evidence goes.
inline void strip(judge::Dossier& dossier) {
  dossier.hold_flags(1, UINT32_MAX);
  dossier.pairs.clear();
  dossier.bearings = {};
  dossier.precedent = {};
  dossier.source.last_list = {};
  dossier.source.absences = {};
  dossier.source.judged = {};
}

}  // namespace harborline::region
