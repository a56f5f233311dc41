#include "console/checked_ledger.h"

#include <atomic>
#include <thread>

#include "base/contains.h"
#include "cluster/revocations.h"
#include "custody/custody.h"
#include "judge/merging.h"

namespace harborline::console {
namespace {

// Each question waits for a commit. With this many at once, an outage costs the nodes a few hundred a second.
constexpr std::size_t kQuestionsAtOnce = 32;
// No question begins after this, and each is given as long. More settles more flags, and holds the list up.
constexpr Duration kAskFor = 1500ms;

void settle_doubts(Desk& desk, Ledger& ledger) {
  const std::size_t region_count = desk.city().region_count();
  std::map<VehicleId, std::vector<LedgerFlag*>> doubts;
  std::vector<VehicleId> vehicles;  // Those with the newest flags first.
  for (LedgerFlag& flag : ledger.flags) {
    const VehicleId vehicle = flag.record.vehicle;
    if (flag.is_sure || flag.is_closed() || contains(ledger.silent, custody::home_of(vehicle, region_count)))
      continue;
    if (!doubts.contains(vehicle)) vehicles.push_back(vehicle);
    doubts[vehicle].push_back(&flag);
  }
  for (const auto& [vehicle, dossier] : dossiers_of(vehicles, desk)) {
    for (LedgerFlag* flag : doubts.at(vehicle)) take_state_from(dossier, *flag);
  }
}

void mark_unspread(const link::LevelRows& level, Ledger& ledger) {
  for (LedgerFlag& flag : ledger.flags) {
    const auto row = level.rows.find(flag.record.vehicle);
    const bool has_entry = row != level.rows.end() && row->second.find(flag.record.key()) != nullptr;
    flag.is_spread =
        !level.unspread.contains(flag.record.vehicle) && (has_entry || flag.is_closed() || !flag.has_record);
  }
}

}  // namespace

std::map<VehicleId, judge::Dossier> dossiers_of(const std::vector<VehicleId>& vehicles, Desk& desk) {
  std::map<VehicleId, judge::Dossier> dossiers;
  std::mutex mutex;
  const Instant deadline = read_clocks().mono + kAskFor;
  std::atomic<std::size_t> next = 0;
  const auto ask = [&] {
    for (std::size_t index = next++; index < vehicles.size() && read_clocks().mono < deadline;
         index = next++) {
      const auto reply = desk.client().ask_any(host::AskDossier{vehicles[index]}, kAskFor);
      const auto* held = reply ? std::get_if<host::DossierReply>(&*reply) : nullptr;
      if (held == nullptr || held->dossier.empty()) continue;
      const std::scoped_lock lock(mutex);
      if (auto dossier = judge::read_dossier(held->dossier)) dossiers[vehicles[index]] = std::move(*dossier);
    }
  };
  std::vector<std::jthread> askers(std::min(kQuestionsAtOnce, vehicles.size()));
  for (std::jthread& asker : askers) asker = std::jthread(ask);
  askers.clear();
  return dossiers;
}

Ledger checked_ledger(Desk& desk) {
  auto [level, ledger] = desk.rows_and_ledger();
  const auto cluster = desk.client().cluster();
  for (const VehicleId erased : cluster::erased_in(*cluster)) level.rows.erase(erased);
  for (const auto& [vehicle, dossier] : dossiers_of(disputed_by(level.rows, ledger), desk))
    level.rows[vehicle].merge(judge::row_of(dossier));
  take_rows(level.rows, cluster->hold_all_flags, ledger);
  if (cluster->format >= kFormatOfRows) mark_unspread(level, ledger);
  settle_doubts(desk, ledger);
  return std::move(ledger);
}

}  // namespace harborline::console
