#include "console/sure_states.h"

#include <atomic>
#include <thread>

#include "admin/survey.h"
#include "base/contains.h"
#include "cluster/revocations.h"
#include "custody/custody.h"

namespace harborline::console {
namespace {

// Each question waits for a commit. With this many at once, an outage costs the nodes a few hundred a second.
constexpr std::size_t kQuestionsAtOnce = 32;
// No question begins after this, and each is given as long. More settles more flags, and holds the list up.
constexpr Duration kAskFor = 1500ms;

// Of those that answer in time, the first ones first.
std::map<VehicleId, trust::Dossier> dossiers_of(const std::vector<VehicleId>& vehicles, Desk& desk) {
  std::map<VehicleId, trust::Dossier> dossiers;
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
      if (auto dossier = trust::read_dossier(held->dossier)) dossiers[vehicles[index]] = std::move(*dossier);
    }
  };
  std::vector<std::jthread> askers(std::min(kQuestionsAtOnce, vehicles.size()));
  for (std::jthread& asker : askers) asker = std::jthread(ask);
  askers.clear();
  return dossiers;
}

void settle_doubts(Desk& desk, Ledger& ledger) {
  const std::size_t region_count = desk.city().region_count();
  std::map<VehicleId, std::vector<LedgerFlag*>> doubts;
  std::vector<VehicleId> vehicles;  // Those with the newest flags first.
  for (LedgerFlag& flag : ledger.flags) {
    const VehicleId vehicle = flag.record.vehicle;
    if (flag.is_sure || contains(ledger.silent, custody::home_of(vehicle, region_count))) continue;
    if (!doubts.contains(vehicle)) vehicles.push_back(vehicle);
    doubts[vehicle].push_back(&flag);
  }
  for (const auto& [vehicle, dossier] : dossiers_of(vehicles, desk)) {
    for (LedgerFlag* flag : doubts.at(vehicle)) take_state_from(dossier, *flag);
  }
}

// Those whose holder counts more flags than are listed, and those whose records were lost or erased.
std::vector<VehicleId> short_of_records(const Ledger& ledger, const cluster::Cluster& cluster) {
  std::map<VehicleId, std::int64_t> unlisted(ledger.in_force.begin(), ledger.in_force.end());
  for (const LedgerFlag& flag : ledger.flags) unlisted[flag.record.vehicle] -= flag.is_closed() ? 0 : 1;
  for (const LedgerFlag& flag : ledger.flags) {
    if (!flag.has_record) unlisted[flag.record.vehicle] = 1;
  }
  for (const cluster::Act& act : cluster.history) {
    if (act.nameless) unlisted[*act.nameless] = 1;
  }
  for (const VehicleId vehicle : cluster::erased_in(cluster)) unlisted.erase(vehicle);
  std::vector<VehicleId> vehicles;
  for (const auto& [vehicle, count] : unlisted) {
    if (count > 0) vehicles.push_back(vehicle);
  }
  return vehicles;
}

}  // namespace

Ledger checked_ledger(Desk& desk) {
  Ledger ledger = desk.ledger();
  if (ledger.silent.empty()) {
    const auto dossiers = dossiers_of(short_of_records(ledger, *desk.client().cluster()), desk);
    if (!dossiers.empty()) ledger = desk.ledger();  // A flag may have been raised meanwhile.
    for (const auto& [vehicle, dossier] : dossiers) add_unrecorded(vehicle, dossier, ledger);
  }
  settle_doubts(desk, ledger);
  return ledger;
}

bool has_lost_records(Desk& desk) {
  const auto is_loss = [](const host::Rollback& rollback) { return rollback.lacks_commits || rollback.seen; };
  return std::ranges::any_of(admin::take_survey(desk.client()).nodes, [&](const admin::NodeView& view) {
    return view.status && std::ranges::any_of(view.status->rollbacks, is_loss);
  });
}

}  // namespace harborline::console
