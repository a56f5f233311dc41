// What the console may no longer show. It goes by the cluster file alone, so it holds from the moment of an
// erasure, whatever the nodes, an archive or a browser still have.
#pragma once

#include "cluster/cluster.h"
#include "console/ledger.h"

namespace harborline::console {

class Erasures {
 public:
  explicit Erasures(const cluster::Cluster& cluster);

  // It changes with each erasure.
  std::uint64_t revision() const { return revision_; }
  // Whether what was recorded of the vehicle at that time is erased. One that was admitted again has a
  // present.
  bool covers(VehicleId vehicle, WallTime time = WallTime::max()) const;
  // Whether the text, or a word of it, is the name of an erased vehicle or the id of its flag.
  bool is_named_in(std::string_view text) const;

  // Its box stays, as that of any vehicle that is not enrolled.
  void mask(SceneRecord& record) const;
  // An open flag stays, as it will be once the nodes have erased its record.
  void mask(Ledger& ledger) const;

 private:
  std::map<VehicleId, WallTime> before_;
  std::uint64_t revision_ = 0;
};

}  // namespace harborline::console
