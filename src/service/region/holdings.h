#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <utility>

#include "custody/custody.h"
#include "fusion/engine.h"

namespace harborline::region {

struct Held {
  trust::Dossier dossier;
  Stamp came_with;  // Committed by its last holder.
  Instant taken_in;
  Instant last_report;
  // The dossier leaves with the next commit, and is judged here until then. So a handoff costs no extra
  // commit, and leaves the vehicle unjudged only while that one is being synced.
  std::optional<RegionId> leaving_for;

  // Whether a newer report has been judged, perhaps by another leader or holder.
  bool overtook(WallTime measured, Now now) const;
  // For evidence that comes with no judged report.
  void amend(const auto& change) {
    const Stamp before = dossier.stamp();
    change(dossier);
    if (dossier.stamp() != before) ++dossier.version;
  }
};

// The dossiers that a region holds.
class Holdings {
 public:
  Held* find(VehicleId vehicle);
  // Null if the dossier can't be read. It is then kept as it is, and its vehicle has no weight.
  Held* take_in(custody::Received received, Instant now);

  // Hands over the dossiers that are leaving or silent. Returns how many went to another holder.
  std::size_t send_off(fusion::Engine& engine, custody::Custody& custody, Instant now);

  void save(Bytes& out) const;
  bool restore(ByteView saved, Instant now);

  const std::map<VehicleId, Held>& all() const { return held_; }
  // Whether a dossier has come or gone since the last call.
  bool take_changed() { return std::exchange(changed_, false); }

 private:
  std::map<VehicleId, Held> held_;
  absl::flat_hash_map<VehicleId, Held*> index_;  // A search of the tree would wait for memory at each level.
  std::map<VehicleId, Bytes> unreadable_;
  bool changed_ = false;
};

}  // namespace harborline::region
