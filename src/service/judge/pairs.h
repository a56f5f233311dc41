// The screen and the second tier: a report's findings go onto the dossier's pairs.
#pragma once

#include "judge/findings.h"
#include "judge/scales.h"

namespace harborline::judge {

// A pair, or the slow sum, has reached a conviction.
struct Charge {
  Lie lie{};
  ObjectClass object{};
  Vec2 position;
  ObjectId track{};
  float lied_s = 0;
  std::size_t pair = 0;  // Its index in the dossier.
};

// Returns the charges. It adds to the dossier's `lied_s` what flagged pairs go on to say.
std::vector<Charge> update_pairs(const Examination& examination, const Sight& sight, const Findings& findings,
                                 const Scales& scales, Dossier& dossier);

// Whether the pair's run would convict, if the time counted that waits for what is not heard.
bool is_overdue(const Pair& pair, const Scales& scales);

// For a report whose position is lost. A run that is under way goes on, though only a later report that fits
// can convict.
void carry_pairs(const Examination& examination, const Scales& scales, Dossier& dossier);

}  // namespace harborline::judge
