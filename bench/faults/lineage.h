#pragma once

#include <map>
#include <set>

#include "base/state.h"
#include "bench/faults/world.h"

namespace harborline::faults {

// Checks that one region's commits form one line, whoever leads, and that each lies on two disks before its
// leader believes in it. It knows states only by their hashes, and nothing of the register's protocol.
class Lineage {
 public:
  using Hash = std::uint64_t;

  static Hash hash_of(const State& state);

  Lineage(const World& world, RegionId region);

  void synced(int machine, Hash state);
  void proposed(Hash parent, Hash state);
  void took_over(Epoch epoch);
  // A leader takes the state for committed. True if that makes it the region's newest.
  bool committed(Epoch epoch, Hash state);

 private:
  struct Version {
    Duration first_seen{};
    Hash parent = 0;
    unsigned disks = 0;  // A bit for each machine.
    bool committed = false;
  };

  Version& version(Hash state);

  const World& world_;
  RegionId region_;
  std::map<Hash, Version> versions_;
  Duration next_pruning_{};
  Hash newest_;
  Epoch newest_epoch_{};
  std::set<Epoch> epochs_;
};

}  // namespace harborline::faults
