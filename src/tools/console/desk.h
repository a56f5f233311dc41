#pragma once

#include <mutex>

#include "cluster/registry.h"
#include "console/ledger.h"
#include "link/operator_client.h"
#include "trust/dossier.h"

namespace harborline::console {

struct HeldDossier {
  VehicleId vehicle{};
  RegionId holder{};
  trust::Dossier dossier;
};

struct FlagId {
  VehicleId vehicle{};
  std::uint32_t serial = 0;
};

// An operator's questions and orders to a cluster. Requests can be lost, so each is repeated until it is
// answered or `patience` runs out. Every call throws Error with the cause. Safe across threads.
class Desk {
 public:
  Desk(const cluster::Directory& directory, Duration patience);

  link::OperatorClient& client() { return client_; }
  cluster::Registry& registry() { return registry_; }
  City city() const { return *client_.cluster()->city; }
  // The name that nodes record beside this operator's acts.
  std::string operator_name() const;

  // A name, or the hexadecimal id that stands for a vehicle enrolled from another copy of the directory.
  VehicleId vehicle_named(std::string_view name);
  // "v17-2". Nothing if it has no such form.
  std::optional<FlagId> flag_named(std::string_view id);

  // A silent region keeps what it last told this desk.
  Ledger ledger();
  std::pair<LedgerFlag, FlagEvidence> evidence(std::string_view flag_id, const Ledger& ledger);
  HeldDossier dossier(std::string_view name);
  // Clears a vehicle's flags. The id is its latest one's, so that none is cleared unseen.
  HeldDossier clear(std::string_view flag_id, const std::string& reason);

 private:
  using Answered = std::multimap<RegionId, host::RegionFlags>;

  Answered ask_for_flags();
  std::optional<HeldDossier> inquire(VehicleId vehicle, const link::Question& question,
                                     std::string_view if_unanswered);

  const Duration patience_;
  const wire::PublicKey key_;
  cluster::Registry registry_;
  link::OperatorClient client_;
  std::mutex mutex_;
  Answered last_answered_;
  std::map<RegionId, NodeId> leaders_;
};

}  // namespace harborline::console
