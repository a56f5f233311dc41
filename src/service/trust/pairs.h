// The screen and the second tier: a report's findings go onto the dossier's pairs.
#pragma once

#include "trust/findings.h"

namespace harborline::trust {

// What one report counts for.
struct Scales {
  float step_s = 0;  // The time that it stands for.
  const MakeModel& model;
  const Rates& rates;
  Method method{};

  // The make's limit, lengthened where its vehicles now show more long runs than its model says.
  float limit_s(Lie lie, Family family) const;
};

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
std::vector<Charge> update_pairs(const Examination& examination, const Findings& findings,
                                 const Scales& scales, Dossier& dossier);

// For a report whose position is lost. A run that is under way goes on, though only a later report that fits
// can convict.
void carry_pairs(const Examination& examination, const Scales& scales, Dossier& dossier);

}  // namespace harborline::trust
