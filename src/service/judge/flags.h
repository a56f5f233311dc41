// A flag's life: it is raised, and then worked off by evidence or held for an operator.
#pragma once

#include "judge/dossier.h"

namespace harborline::judge {

// It is undated.
FlagEvent event_of(VehicleId vehicle, const OpenFlag& flag, FlagEventKind kind);

// Nothing if the dossier has all the open flags that it can hold.
const OpenFlag* raise_flag(FlagKind kind, float lied_s, bool hold_all, Dossier& dossier);

// Holds the flags that may no longer be worked off. `gap_s` has passed since the last judged report.
void hold_flags_by_rule(VehicleId vehicle, float gap_s, bool hold_all, Dossier& dossier,
                        std::vector<FlagEvent>& events);

// Counts this much witnessed agreement towards working flags off.
void work_off(VehicleId vehicle, float agreed_s, Dossier& dossier, std::vector<FlagEvent>& events);

}  // namespace harborline::judge
