#include "console/sure_states.h"

#include <atomic>
#include <thread>

#include "base/contains.h"
#include "custody/custody.h"

namespace harborline::console {
namespace {

// Each question waits for a commit. With this many at once, an outage costs the nodes a few hundred a second.
constexpr std::size_t kQuestionsAtOnce = 32;
// No question begins after this, and each is given as long. More settles more flags, and holds the list up.
constexpr Duration kAskFor = 1500ms;

}  // namespace

Ledger checked_ledger(Desk& desk) {
  Ledger ledger = desk.ledger();
  const std::size_t region_count = desk.city().region_count();
  std::map<VehicleId, std::vector<LedgerFlag*>> doubts;
  std::vector<VehicleId> vehicles;  // Those with the newest flags first.
  for (LedgerFlag& flag : ledger.flags) {
    const VehicleId vehicle = flag.record.vehicle;
    if (flag.is_sure || contains(ledger.silent, custody::home_of(vehicle, region_count))) continue;
    if (!doubts.contains(vehicle)) vehicles.push_back(vehicle);
    doubts[vehicle].push_back(&flag);
  }
  const Instant deadline = read_clocks().mono + kAskFor;
  std::atomic<std::size_t> next = 0;
  const auto ask = [&] {
    for (std::size_t index = next++; index < vehicles.size() && read_clocks().mono < deadline;
         index = next++) {
      const auto reply = desk.client().ask_any(host::AskDossier{vehicles[index]}, kAskFor);
      const auto* held = reply ? std::get_if<host::DossierReply>(&*reply) : nullptr;
      if (held == nullptr || held->dossier.empty()) continue;
      if (const auto dossier = trust::read_dossier(held->dossier)) {
        for (LedgerFlag* flag : doubts.at(vehicles[index])) take_state_from(*dossier, *flag);
      }
    }
  };
  std::vector<std::jthread> askers(std::min(kQuestionsAtOnce, vehicles.size()));
  for (std::jthread& asker : askers) asker = std::jthread(ask);
  askers.clear();
  return ledger;
}

}  // namespace harborline::console
