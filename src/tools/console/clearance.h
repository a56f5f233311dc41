// Which of a vehicle's flags an operator's clear may take.
#pragma once

#include "console/ledger.h"
#include "judge/dossier.h"

namespace harborline::console {

struct Clearance {
  VehicleId vehicle{};
  std::string name;                           // The vehicle's.
  std::map<FlagKey, judge::Firmness> chosen;  // As the operator saw them.
  bool takes_earlier = false;                 // Those that are not confirmed need not be chosen.
};

// What the order says to the vehicle's holder, which has the last word. The ledger must have been read after
// the dossier. Throws Error if the clear would take a flag that it may not.
judge::Seen terms_of(const Clearance& clearance, const judge::Dossier& dossier, const Ledger& ledger);

}  // namespace harborline::console
