#pragma once

#include <map>
#include <set>

#include "base/state.h"
#include "bench/faults/world.h"

namespace harborline::faults {

// Checks that one region's records form one line, whoever leads, that each is synced on a quorum before its
// leader believes in it, and that only lost disks lose working state. It knows states only by their hashes,
// and nothing of the register's protocol.
class Lineage {
 public:
  using Hash = std::uint64_t;

  struct Hashes {
    Hash record = 0;
    Hash working = 0;
    Hash hosts = 0;  // The record, less what the register writes by itself.
  };

  static Hashes hash_of(const State& state);

  Lineage(const World& world, RegionId region);

  void synced(int machine, Hash record);
  void lost_disk(int machine) { losses_[machine] = world_.now(); }
  void proposed(Hash parent, Hashes state);
  void drafted(Hash proposal, Hash record);
  void took_over(Epoch epoch);
  bool has_every_commit(Hashes state);
  // The line goes on from this state, which lacks commits.
  void restart_from(Epoch epoch, Hashes state);
  // A leader takes the state for committed. True if that makes it the region's newest. An epoch's first
  // commit was never `proposed_at`.
  bool committed(Epoch epoch, Hashes state, std::optional<Duration> proposed_at, int quorum);

  // When a takeover last went without it, as lost disks allow.
  std::optional<Duration> working_state_lost_at() const { return lost_at_; }

 private:
  struct Version {
    Duration first_seen{};
    Hash parent = 0;
    std::optional<Hash> drafted_on;
    unsigned disks = 0;  // A bit for each machine.
    bool committed = false;
  };

  Version& version(Hash record);
  bool follow_working_state(Epoch epoch, Hash working, std::optional<Duration> proposed_at);

  const World& world_;
  RegionId region_;
  std::map<Hash, Version> versions_;
  Duration next_pruning_{};
  Hash newest_;
  Epoch newest_epoch_{};
  Epoch restarted_in_{};
  std::set<Epoch> epochs_;
  std::vector<Hash> working_{0};  // The last that was committed, and those proposed since.
  Duration working_since_{};
  std::optional<Duration> lost_at_;
  std::map<int, Duration> losses_;  // Each machine's latest.
};

}  // namespace harborline::faults
