// What is left of a vehicle that the authority has erased: under its id, a dossier with no place in it.
#pragma once

#include "base/state.h"
#include "trust/dossier.h"

namespace harborline::region {

inline bool has_places_from_before(WallTime time, const trust::Dossier& dossier) {
  return (dossier.bearings.position || !dossier.pairs.empty()) && dossier.judged_at() < time;
}

// Its flags stay, and are held, since their evidence goes.
inline void strip(trust::Dossier& dossier) {
  dossier.hold_flags(1, UINT32_MAX);
  dossier.pairs.clear();
  dossier.bearings = {};
  dossier.precedent = {};
  dossier.last_list = {};
  dossier.judged = {};
}

}  // namespace harborline::region
