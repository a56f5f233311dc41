// The JSON that the console and `--json` share. docs/console.md describes it.
#pragma once

#include <nlohmann/json.hpp>

#include "console/decision.h"
#include "console/enrolled_names.h"
#include "console/weight_book.h"
#include "records/log_writer.h"

namespace harborline::console {

using Json = nlohmann::ordered_json;

// Bytes that aren't UTF-8 are replaced.
std::string text_of(const Json& json, int indent = -1);

Json outcomes_of(FlagEventKind kind, const std::vector<Outcome>& outcomes);

class Presenter {
 public:
  // For one answer: it keeps the cluster file of this moment.
  explicit Presenter(Desk& desk)
      : desk_(desk),
        cluster_(desk.client().cluster()),
        registry_(desk.registry()),
        format_{*cluster_->city, names_} {}

  Json flag(const LedgerFlag& flag);
  // Those of the ledger's flags that `wanted` accepts, and its silent regions.
  Json flags(const Ledger& ledger, const std::function<bool(const LedgerFlag&)>& wanted);
  Json evidence(const LedgerFlag& flag, const FlagEvidence& clip);
  Json standing(const Standing& standing);
  Json dossier(const FetchedDossier& held);
  // Every flag, its later events and every act of an operator, oldest first, and the silent regions.
  Json audit(const Ledger& ledger);
  // A flag with its evidence, its vehicle's dossier and rows of the audit, and the sensor model.
  Json bundle(const Ledger& ledger, const LedgerFlag& entry, const FlagEvidence& clip);
  // As a line of the log.
  void append(const SceneRecord& scene, std::string& out);

 private:
  void learn_name(VehicleId vehicle);
  Json make_and_group(VehicleId vehicle, MakeId make, GroupId group);
  Json place(Vec2 position) const;
  Json heading(std::optional<float> on_plane_deg, Vec2 position) const;
  Json sighting(const std::optional<Sighting>& seen) const;
  Json pair(const judge::Pair& disagreement) const;
  Json sample(const EvidenceSample& moment);

  Desk& desk_;
  std::shared_ptr<const cluster::Cluster> cluster_;
  cluster::Registry& registry_;
  EnrolledNames enrolled_{registry_, cluster_.get()};
  records::VehicleNames names_;
  records::LogFormat format_;
};

}  // namespace harborline::console
