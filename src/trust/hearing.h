// Screening and the second tier: how one report's looks change the pairs in a dossier.
#pragma once

#include "trust/two_tier.h"

namespace harborline::trust {

// Returns the worst score among the pairs and the slow sum. It is at least a half: what would fall lower is a
// conviction.
float hear_pairs(const Examination& examination, const Agreement& agreement, Dossier& dossier,
                 std::vector<Conviction>& convictions);

}  // namespace harborline::trust
