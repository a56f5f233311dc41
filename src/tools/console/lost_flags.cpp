#include "console/lost_flags.h"

#include "trust/decisions.h"

namespace harborline::console {
namespace {

// The flag itself, or a decision about it.
bool has_lost(const trust::Dossier& dossier, const LedgerFlag& flag, const trust::LostFlag& listed) {
  const auto own = std::ranges::find(dossier.open_flags, flag.record.key(), &trust::OpenFlag::key);
  if (own == dossier.open_flags.end()) return !dossier.knows_of(flag.record.key());
  const bool is_held = flag.state == FlagState::kHeld && flag.hold != HoldCause::kSetting;
  return (is_held || listed.confirmed) && trust::is_less_firm(*own, listed);
}

// A silent region may have a flag, or its clearing.
void require_whole(const Ledger& ledger) {
  if (ledger.silent.empty()) return;
  throw Error("its record was lost, and region {}, which may know of its flags, did not answer",
              region_name(ledger.silent.front()));
}

}  // namespace

std::vector<host::HoldFlag> orders_to_put_back(const Ledger& ledger, VehicleId vehicle,
                                               const trust::Dossier& dossier) {
  std::vector<host::HoldFlag> orders;
  for (const LedgerFlag& flag : ledger.flags) {
    const trust::LostFlag listed{flag.record.kind, flag.state == FlagState::kConfirmed};
    if (flag.record.vehicle == vehicle && !flag.is_closed() && has_lost(dossier, flag, listed))
      orders.push_back({vehicle,
                        flag.record.serial,
                        "its dossier had lost it",
                        false,
                        {.flags = {{flag.record.key()}}, .lost = listed}});
  }
  if (!orders.empty()) require_whole(ledger);
  return orders;
}

trust::Dossier with_lost_flags(Desk& desk, const Ledger& ledger, VehicleId vehicle, trust::Dossier dossier) {
  for (const host::HoldFlag& order : orders_to_put_back(ledger, vehicle, dossier))
    dossier = desk.order(vehicle, order).dossier;
  return dossier;
}

void require_all_lost_flags(const Ledger& ledger, const trust::Dossier& dossier) {
  if (dossier.behind) require_whole(ledger);
}

}  // namespace harborline::console
