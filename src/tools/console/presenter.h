// The JSON that the console and `--json` share. docs/console.md describes it.
#pragma once

#include <nlohmann/json.hpp>

#include "console/desk.h"
#include "records/log_writer.h"

namespace harborline::console {

using Json = nlohmann::ordered_json;

// Bytes that aren't UTF-8 are replaced.
std::string text_of(const Json& json, int indent = -1);

class Presenter {
 public:
  Presenter(City city, cluster::Registry& registry) : registry_(registry), format_{std::move(city), names_} {}

  Json flag(const LedgerFlag& flag);
  // Those of the ledger's flags that `wanted` accepts, and its silent regions.
  Json flags(const Ledger& ledger, const std::function<bool(const LedgerFlag&)>& wanted);
  Json evidence(const LedgerFlag& flag, const FlagEvidence& clip);
  Json dossier(const HeldDossier& held);
  // Every flag, clearance and vouching, oldest first, and the silent regions.
  Json audit(const Ledger& ledger);
  // As a line of the log.
  void append(const SceneRecord& scene, std::string& out);

 private:
  void learn_name(VehicleId vehicle);
  Json place(Vec2 position) const;
  Json sighting(const std::optional<Sighting>& seen) const;
  Json pair(const trust::Pair& disagreement) const;
  Json sample(const EvidenceSample& moment);

  cluster::Registry& registry_;
  records::VehicleNames names_;
  records::LogFormat format_;
};

}  // namespace harborline::console
