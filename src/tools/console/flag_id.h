// Flags' ids, as operators see and give them: "v17-2". If a dossier has gone back and given a serial twice,
// each of those flags has its mark in its id too: "v17-2.5f03a1c4".
#pragma once

#include <set>

#include "console/ledger.h"
#include "judge/dossier.h"

namespace harborline::console {

struct FlagId {
  std::string name;  // The vehicle's.
  std::uint32_t serial = 0;
  std::optional<FlagTag> tag;
};

// Nothing if it has no such form.
std::optional<FlagId> parse_flag_id(std::string_view text);
std::string id_of(std::string_view name, FlagKey flag, bool shares_serial);
// The dossier has these even if the region that raised them has lost its record.
std::vector<std::string> ids_of_open_flags(std::string_view name, const judge::Dossier& dossier);

// The flags of the vehicle, in the ledger or the dossier, that the id may mean.
std::set<FlagKey> flags_fitting(const FlagId& id, VehicleId vehicle, const Ledger& ledger,
                                const judge::Dossier& dossier);
// The one of those that the id means. Throws Error if there are several, or none has its mark.
FlagKey flag_meant(const FlagId& id, VehicleId vehicle, const Ledger& ledger, const judge::Dossier& dossier);

}  // namespace harborline::console
