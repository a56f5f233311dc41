// How far a report's misses count against what few others see.
#pragma once

#include "trust/look.h"

namespace harborline::trust {

// The odds of seeing come from the boxes that witnesses agree on. A vehicle's own list tells more: what it
// lists beside or beyond a line of sight, and how much else it misses. This weighs each vote against an
// object with under two witnesses by those. It changes no evidence against the vehicle itself.
void weigh_votes(const Examination& examination);

}  // namespace harborline::trust
