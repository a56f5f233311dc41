#pragma once

#include <mutex>

#include "base/error.h"
#include "cluster/registry.h"
#include "console/ledger.h"
#include "judge/dossier.h"
#include "link/operator_client.h"
#include "model/original.h"

namespace harborline::console {

struct FetchedDossier {
  VehicleId vehicle{};
  RegionId holder{};
  judge::Dossier dossier;
};

// An operator's questions and orders to a cluster. Requests can be lost, so each is repeated until it is
// answered or `patience` runs out. Every call throws Error with the cause. Safe across threads.
class Desk {
 public:
  // A node's answer, where another Error may mean that none came.
  struct Refused : Error {
    using Error::Error;
  };

  // A node that is sending its flags is given `to_send_flags`, if that is longer than what is left. With it,
  // flags come on links of their own, so that a long list holds up no other answer.
  Desk(const cluster::Directory& directory, Duration patience, Duration to_send_flags = {});

  link::OperatorClient& client() { return client_; }
  // With the enrolments of the newest cluster file.
  cluster::Registry& registry();
  City city() const { return *client_.cluster()->city; }
  // The name that nodes record beside this operator's acts.
  std::string operator_name() const;
  bool is_reviewer() const;  // Or more.

  // A name, or the hexadecimal id that stands for a vehicle whose enrolment is not known here.
  VehicleId vehicle_named(std::string_view name);

  // An id is the hash of a name, so a name that fits a known id is that vehicle's, published or not.
  void learn_name(std::string_view name);
  std::size_t names_learnt();
  // Its id in hexadecimal, if the name is neither published nor learnt.
  std::string name_of(VehicleId vehicle);

  enum class Wait : std::uint8_t { kForEveryRegion, kOneRound };
  // A silent region keeps what it last told this desk.
  Ledger ledger(Wait wait = Wait::kForEveryRegion);
  // The rows are those of this directory, and of the nodes that answer. A region whose leader's could not be
  // read counts as silent.
  std::pair<link::LevelRows, Ledger> rows_and_ledger();
  // For an export of the audit, which the regions note. One that does not answer joins the silent.
  void add_accesses(Ledger& ledger);
  std::pair<LedgerFlag, FlagEvidence> evidence(std::string_view flag_id, const Ledger& ledger);
  FlagEvidence clip_of(const LedgerFlag& flag);
  // Oldest first. Nothing if this operator may not read them.
  std::optional<std::vector<Original>> originals_of(const LedgerFlag& flag);
  FetchedDossier dossier(std::string_view name);
  std::optional<FetchedDossier> find_dossier(VehicleId vehicle);
  FetchedDossier flagged(VehicleId vehicle);  // The dossier of one that is said to have a flag.
  // A ClearFlags or a HoldFlag. It returns once that is committed.
  FetchedDossier order(VehicleId vehicle, const link::Question& order);

 private:
  using Answered = std::multimap<RegionId, host::RegionFlags>;

  link::OperatorClient& flag_client() { return own_flag_client_ ? *own_flag_client_ : client_; }
  host::AskFlags question_for(NodeId node);
  bool fill_in(host::RegionFlags& flags) const;
  Answered ask_for_flags(Instant deadline);
  template <class Answer>
  std::optional<Answer> ask_leader(RegionId region, const link::Question& question);
  std::optional<FetchedDossier> inquire(VehicleId vehicle, const link::Question& question,
                                        std::string_view if_unanswered);

  const Duration patience_;
  const Duration to_send_flags_;
  const wire::PublicKey key_;
  cluster::Registry registry_;
  link::OperatorClient client_;
  std::optional<link::OperatorClient> own_flag_client_;
  std::mutex mutex_;
  std::shared_ptr<const cluster::Cluster> adopted_;  // By the registry.
  std::map<VehicleId, std::string> learnt_names_;
  Answered last_sure_;  // Or the last in doubt, of a region that has given no other.
  std::map<RegionId, NodeId> leaders_;
  std::set<NodeId> last_answering_;  // The question for flags.
};

}  // namespace harborline::console
