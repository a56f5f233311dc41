#include "console/ledger.h"

#include <algorithm>
#include <set>

#include "base/codec.h"

namespace harborline::console {

const LedgerFlag* Ledger::find(VehicleId vehicle, std::uint32_t serial) const {
  const auto found = std::ranges::find_if(flags, [&](const LedgerFlag& flag) {
    return flag.record.vehicle == vehicle && flag.record.serial == serial;
  });
  return found == flags.end() ? nullptr : &*found;
}

std::size_t Ledger::open_count() const {
  return std::ranges::count_if(flags, [](const LedgerFlag& flag) { return !flag.clearance; });
}

Ledger join(const std::multimap<RegionId, host::RegionFlags>& regions, std::vector<RegionId> silent) {
  using Serial = std::pair<VehicleId, std::uint32_t>;
  std::map<Serial, LedgerFlag> flags;
  std::map<Serial, std::pair<RegionId, FlagEvent>> clearances;
  std::set<std::pair<RegionId, Bytes>> vouches;
  for (const auto& [region, stored] : regions) {
    for (const FlagRecord& flag : stored.flags) flags[{flag.vehicle, flag.serial}] = {flag, region};
    for (const FlagEvent& act : stored.events) clearances[{act.vehicle, act.serial}] = {region, act};
    for (const Bytes& vouch : stored.vouches) vouches.emplace(region, vouch);
  }

  Ledger ledger{.silent = std::move(silent)};
  for (const auto& [region, bytes] : vouches) {
    if (auto vouch = decode<replica::VouchRecord>(bytes))
      ledger.vouches.emplace_back(region, std::move(*vouch));
  }
  for (auto& [serial, flag] : flags) {
    const auto first = clearances.lower_bound(serial);
    if (first != clearances.end() && first->first.first == serial.first)
      flag.clearance = first->second.second;
    ledger.flags.push_back(std::move(flag));
  }
  for (auto& [serial, act] : clearances) ledger.clearances.push_back(std::move(act));
  std::ranges::stable_sort(ledger.flags, std::greater{},
                           [](const LedgerFlag& flag) { return flag.record.time; });
  std::ranges::stable_sort(ledger.clearances, {}, [](const auto& act) { return act.second.time; });
  return ledger;
}

}  // namespace harborline::console
