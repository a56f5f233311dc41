// Whether a vehicle knows where it is.
#pragma once

#include "judge/dossier.h"
#include "judge/findings.h"
#include "judge/scales.h"

namespace harborline::judge {

// The faster of what the report says and of the step that led to it. A leap says nothing of the speed.
float speed_of(const Report& report, float travelled_m, float elapsed_s);
// A leap counts as a loss of position. It may lower the trust, and leaves the version to the caller.
void note_travel(float travelled_m, float elapsed_s, Dossier& dossier);

struct Mending {
  bool misfits = false;         // The report does, as it was aligned.
  std::optional<Vec2> shift{};  // With this much more it would fit, by the word of most groups.
};

// How a whole report lies among the others'.
struct Placement {
  // By how many groups it is outnumbered, in an account that fits them better. Negative if it is not.
  int margin = -1;
  std::optional<Vec2> shift{};  // To that account, if that takes hardly any turn.
  bool fits = true;             // Enough of it does to find a position by.
};

// A report is out of place if little of it fits, or if one shift and turn make it fit clearly better and
// explain a finding, unless more groups share its account.
Placement placement_of(const Examination& examination, const Others& others, const Sight& sight,
                       std::span<const Finding> findings, const Scales& scales, const Dossier& dossier);

// Its vehicle is then lost. Being so again and again, or for long, lowers its broad Beta.
Mending update_bearings(const Examination& examination, const Placement& placement, const Scales& scales,
                        Dossier& dossier);

}  // namespace harborline::judge
