#include "console/lost_flags.h"

namespace harborline::console {

trust::Dossier with_lost_flags(Desk& desk, const Ledger& ledger, VehicleId vehicle, trust::Dossier dossier) {
  for (const LedgerFlag& flag : ledger.flags) {
    const FlagRecord& record = flag.record;
    if (record.vehicle != vehicle || flag.is_closed() || dossier.knows_of(record.serial)) continue;
    const trust::Seen seen{.lost = trust::LostFlag{record.kind, flag.state == FlagState::kConfirmed}};
    const host::HoldFlag order{vehicle, record.serial, "its dossier had lost it", false, seen};
    dossier = desk.order(vehicle, order).dossier;
  }
  return dossier;
}

void require_all_lost_flags(const Ledger& ledger, const trust::Dossier& dossier) {
  if (!dossier.behind || ledger.silent.empty()) return;
  throw Error("its record was lost, and region {}, which may know of its flags, did not answer",
              region_name(ledger.silent.front()));
}

}  // namespace harborline::console
