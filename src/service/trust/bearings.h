// Whether a vehicle knows where it is.
#pragma once

#include "trust/dossier.h"
#include "trust/findings.h"
#include "trust/scales.h"

namespace harborline::trust {

// Whether no vehicle could have gone so far.
bool is_leap(float travelled_m, float elapsed_s);
// The faster of what the report says and of the step that led to it. A leap says nothing of the speed.
float speed_of(const Report& report, float travelled_m, float elapsed_s);
// A leap counts as a loss of position. It may lower the trust, and leaves the version to the caller.
void note_travel(float travelled_m, float elapsed_s, Dossier& dossier);

struct Mending {
  bool misfits = false;         // The report does, as it was aligned.
  std::optional<Vec2> shift{};  // With this much more it would fit, by the word of most groups.
};

// A vehicle is lost if little of its report fits, or if one shift and turn make it fit clearly better and
// explain a finding, unless more groups share its account. Being so again and again, or for long, lowers its
// broad Beta.
Mending update_bearings(const Examination& examination, std::span<const Finding> findings,
                        const Scales& scales, Dossier& dossier);

}  // namespace harborline::trust
