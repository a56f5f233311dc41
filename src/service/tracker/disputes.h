// A sighting counts from any distance, and a miss only from nearby and in the open. So a few who invent many
// vehicles outnumber the deniers of some, though they lose the count of the rest. Such a loss carries over:
// what they alone see is not verified once anyone misses it, and nobody answers for missing it.
#pragma once

#include "tracker/accounts.h"

namespace harborline::tracker {

// A loss counts for so long. More rides out a longer lapse of the deniers' votes, and costs more after an
// honest slip.
inline constexpr std::uint8_t kRoundsOutvoted = 13;

// Honest witnesses lose one count now and then, as when most of the others list a lorry in parts.
inline constexpr int kLeastLosses = 2;

// Whether two or more list the vehicle, and their deniers are as many, and at least three.
bool is_outvoted(const Track& track);

// Once a round. It sets Track::rests_on_outvoted.
void carry_disputes_over(const Accounts& accounts, Tracks& tracks);

}  // namespace harborline::tracker
