#pragma once

#include <absl/container/btree_map.h>

#include "model/report.h"
#include "trust/dossier.h"
#include "trust/sensor_model.h"

namespace harborline::trust {

// What a region's vehicles show of how each make errs now: in fog, say, or when it has no model of its own.
// Each group has one voice, and the best and the worst are left out, so no few vehicles teach. It is worked
// out from the dossiers, and needs no storing.
class Census {
 public:
  // A vehicle that is not in good standing has empty tallies.
  void note(const Identity& sender, const Tallies& tallies);
  void end_round();

  // The rates to judge the vehicle by, never below its model's. Its dossier remembers them for emptier
  // streets.
  Rates rates_for(const Identity& sender, const MakeModel& model, Dossier& dossier) const;

 private:
  struct Voice {
    Tallies tallies{};
    std::uint64_t round = 0;
  };
  struct Make {
    absl::btree_map<GroupId, Voice> groups;
    Rates rates{};
    Rates says{};  // The groups that each rate rests on.

    void count();
  };

  absl::btree_map<MakeId, Make> makes_;
  std::uint64_t round_ = 0;
};

}  // namespace harborline::trust
