// The whole city's flags and what operators did about them, joined from what each region stores.
#pragma once

#include <map>

#include "host/operator_messages.h"
#include "replica/vouch.h"

namespace harborline::console {

struct LedgerFlag {
  FlagRecord record;
  RegionId region{};                   // Where it was raised, and where its evidence is.
  std::optional<FlagEvent> clearance;  // Stored by whichever region held the dossier then.
};

struct Ledger {
  std::vector<LedgerFlag> flags;                           // Newest first.
  std::vector<std::pair<RegionId, FlagEvent>> clearances;  // Oldest first.
  std::vector<std::pair<RegionId, replica::VouchRecord>> vouches;
  std::vector<RegionId> silent;  // These did not answer, so flags or clearances may be missing.

  const LedgerFlag* find(VehicleId vehicle, std::uint32_t serial) const;
  std::size_t open_count() const;
};

// A region may be there twice, from an old leader and a new one.
Ledger join(const std::multimap<RegionId, host::RegionFlags>& regions, std::vector<RegionId> silent);

}  // namespace harborline::console
