// Screening and the second tier: how one report's looks change the pairs in a dossier.
#pragma once

#include "trust/two_tier.h"

namespace harborline::trust {

// A pair's Beta fades by a share of each second's witnessed evidence: this many seconds fade it by about e.
inline constexpr float kPairMemoryS = 30;

// Returns the worst score among the pairs and the slow sum. It is at least a half: what would fall lower is a
// conviction.
float hear_pairs(const Examination& examination, const Agreement& agreement, Dossier& dossier,
                 std::vector<Conviction>& convictions);

}  // namespace harborline::trust
