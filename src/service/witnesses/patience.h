// How long scenes and new runs wait for a witness that is not heard. No flag follows just because one of
// these has passed: Silences goes on waiting for each that may have lost its radio.
#pragma once

#include "tracker/parameters.h"

namespace harborline::witnesses {

// The slowest sender had reported within this, when a fault is noticed.
inline constexpr Duration kReportedWithin = tracker::kLongestInterval + 400ms;
// A silent witness stays on the roll for this long. Longer rides out longer outages, and waits for more that
// have parked.
inline constexpr Duration kRememberedFor = 10s;
// Its last word stands for so many times as long as it has been heard, so that an accomplice can't keep a
// question open by turning up once. It stands for a slow sender's interval in any case.
inline constexpr int kCreditPerHeard = 2;
// Once a vehicle near it has been heard for this long, it is taken to have left, and no new track waits for
// it.
inline constexpr Duration kPatience = tracker::kLongestInterval + tracker::kVoteGrace;
// After a fault, the members are waited for this long. It takes two reports to show how long a slow sender's
// vote stands.
inline constexpr Duration kAwaitFor = 2 * tracker::kLongestInterval + kDeadline;
// With no fault, a dossier or its holder's word comes within this. Shorter puts calm handoffs in doubt.
inline constexpr Duration kDossierDueWithin = 400ms;

}  // namespace harborline::witnesses
