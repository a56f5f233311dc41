#pragma once

#include <absl/container/node_hash_map.h>

#include <set>
#include <span>

#include "custody/custody.h"
#include "record/rows.h"
#include "region/panel.h"
#include "region/region.pb.h"

namespace harborline::region {

struct Resident {
  struct Leaving {
    RegionId to{};
    Instant heard;  // When that region last showed that it is up.
  };

  // The dossier, for a change that the next round must save.
  judge::Dossier& amend() {
    unsynced = true;
    return dossier;
  }
  bool is_believed() const { return !quarantined && !dossier.behind; }
  // Whether the dossier should have known of this stamp, and doesn't.
  bool lacks(const Stamp& known) const;

  judge::Dossier dossier;
  // The newest stamp that a quorum has synced, here or at the last holder. No other may be shown.
  std::optional<Stamp> synced;
  std::optional<Stamp> proposed;  // In the pending sync.
  Instant last_report;
  std::optional<float> range_m;  // The farthest that it has claimed or listed to this leader.
  Instant judge_by;  // Until then a lane that is behind may show its reports without judging them.
  // The dossier leaves with the next commit, and is judged here until then. So a handoff leaves the vehicle
  // unjudged only while that one is being synced.
  std::optional<Leaving> leaving;
  std::size_t desk = 0;  // Of the engine that had its last report.
  record::Row shared;    // Its row, as last proposed by this leader.
  bool quarantined =
      false;  // It comes from a state in which 0.7.0 found a loss. It has no weight, and stays here.
  bool unsynced = false;  // The record lacks a change.
  bool recorded = false;  // The record has some copy.
};

// The later of two stored copies of a dossier, with the other's flags added.
Bytes merge_copies(ByteView later, ByteView earlier);

// The dossiers that a region holds. Each commit has those that have changed.
class Holdings {
 public:
  explicit Holdings(bool durable) : durable_(durable) {}
  // Throws Error if the record can't be read.
  void restore(const State& state, const custody::Custody& custody, bool quarantined, Instant now);

  Resident* find(VehicleId vehicle);
  // Null if the dossier can't be read. It is then kept as it is, and its vehicle has no weight.
  Resident* take_in(const custody::Received& received, bool synced, Instant now);

  // For a dossier that comes from this region's own state, and so may lack flags that other regions list.
  void allow_for_loss(judge::Dossier& dossier) const;
  bool shows_closed(const FlagRecord& flag) const;
  // Hands over the dossiers that are leaving, silent or superseded. Returns how many went to another holder.
  std::size_t send_off(Panel& panel, custody::Custody& custody, const std::set<VehicleId>& erased,
                       Instant now);
  // The rows that the next commit will change, or that this leader has yet to share.
  record::Rows take_changed_rows();
  void prepare_sync(custody::Custody& custody, Changes& out);
  void synced();
  // The dossiers that have changed since then, and could be stored by themselves.
  Changes draft(const std::set<VehicleId>& apart_from) const;

  const absl::node_hash_map<VehicleId, Resident>& all() const { return residents_; }
  std::span<const std::pair<VehicleId, Resident*>> in_order() const { return order_; }

 private:
  Resident* add(VehicleId vehicle, ByteView stored, Instant now);

  bool durable_;
  absl::node_hash_map<VehicleId, Resident> residents_;
  // Each round goes through them several times, and a walk of a tree would wait for memory at each step.
  std::vector<std::pair<VehicleId, Resident*>> order_;
  std::optional<WallTime> loss_accepted_;
  Changes for_next_sync_;
};

}  // namespace harborline::region
