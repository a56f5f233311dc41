#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>

#include "custody/custody.h"
#include "fusion/engine.h"
#include "region/region.pb.h"

namespace harborline::region {

struct Held {
  struct Leaving {
    RegionId to{};
    Instant heard;  // When that region last showed that it is up.
  };

  // The dossier, for a change that the next round must save.
  trust::Dossier& amend() {
    unsynced = true;
    working_copy.clear();
    return dossier;
  }
  // Someone knows of this version, which the dossier has lost. It has no weight until an operator clears it.
  void fall_behind(std::uint64_t later_version);
  bool is_believed() const { return !doubted && !dossier.behind; }
  // Whether the dossier should have known of this stamp, and doesn't.
  bool lacks(const Stamp& known) const;

  trust::Dossier dossier;
  Bytes working_copy;  // As the last round saved it, until it changes. Most slow senders' have not.
  // The newest stamp that a quorum has synced, here or at the last holder. No other may be shown.
  std::optional<Stamp> synced;
  std::optional<Stamp> proposed;  // In the pending sync.
  float recorded_trust = 1;       // Before it is rounded down to a step.
  custody::Hop hop = 0;
  Instant last_report;
  std::optional<float> range_m;  // The farthest that it has claimed or listed to this leader.
  Instant judge_by;  // Until then a lane that is behind may show its reports without judging them.
  // The dossier leaves with the next commit, and is judged here until then. So a handoff leaves the vehicle
  // unjudged only while that one is being synced.
  std::optional<Leaving> leaving;
  bool doubted = false;   // It comes from a state that may lack commits. It has no weight, and stays here.
  bool unsynced = false;  // The record lacks a change.
  bool recorded = false;  // The record has some copy.
};

// The later of two stored copies of a dossier, with the other's flags added.
Bytes merge_copies(ByteView later, ByteView earlier);

// Working state can be made again, so whatever of it can't be read is left out.
std::map<VehicleId, pb::SavedDossier> working_copies_in(const State& state);

// The dossiers that a region holds. The record has each one as it was at most a checkpoint ago, and each
// round saves those that have changed since as working state.
class Holdings {
 public:
  // How soon the dossiers need a sync.
  enum class Need : std::uint8_t { kNone, kCheckpoint, kOnBeat, kThisRound };

  Holdings(Epoch epoch, bool durable) : epoch_(epoch), durable_(durable) {}
  // Throws Error if the record can't be read.
  void restore(const State& state, const custody::Custody& custody, bool doubted, Instant now);

  Held* find(VehicleId vehicle);
  // Null if the dossier can't be read. It is then kept as it is, and its vehicle has no weight.
  Held* take_in(const custody::Received& received, custody::Hop hop, bool synced, Instant now);

  // For a dossier that comes from this region's own state, and so may lack flags that other regions list.
  void allow_for_loss(trust::Dossier& dossier) const;
  bool shows_closed(const FlagRecord& flag) const;
  Need need(Instant now) const;
  // Hands over the dossiers that are leaving, silent or superseded. Returns how many went to another holder.
  std::size_t send_off(fusion::Engine& engine, custody::Custody& custody, Instant now);
  // Records those that are new here or have a new stamp or, at a `checkpoint`, all that have changed.
  void prepare_sync(bool checkpoint, custody::Custody& custody, Changes& out);
  void synced();
  void prepare_round(Instant now, Changes& out);

  const std::map<VehicleId, Held>& all() const { return held_; }

 private:
  Held* add(VehicleId vehicle, ByteView stored, custody::Hop hop, Instant now);
  void resume_evidence(VehicleId vehicle, Held& held, std::pair<std::uint32_t, std::uint64_t> recorded_at);
  void record(VehicleId vehicle, ByteView dossier, custody::Hop hop, Changes& out) const;

  Epoch epoch_;
  bool durable_;
  std::uint64_t round_ = 0;
  std::map<VehicleId, Held> held_;
  absl::flat_hash_map<VehicleId, Held*> index_;  // A search of the tree would wait for memory at each level.
  // Working copies of dossiers whose arrival the last leader never synced. They will be sent again.
  std::map<VehicleId, pb::SavedDossier> awaited_;
  Instant awaited_until_;
  std::optional<WallTime> loss_accepted_;
  bool has_working_copies_ = false;  // In the region's state.
  Changes for_next_sync_;
};

}  // namespace harborline::region
