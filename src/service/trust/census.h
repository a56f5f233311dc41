#pragma once

#include <absl/container/flat_hash_map.h>

#include "model/report.h"
#include "trust/dossier.h"
#include "trust/sensor_model.h"

namespace harborline::trust {

// What a region's vehicles show of how each make errs now: in fog, say, or when it has no model of its own.
// Each group has one voice, and the best and the worst are left out, so no few vehicles teach. It is worked
// out from the dossiers, and needs no storing.
class Census {
 public:
  // A vehicle that is not in good standing has empty tallies. While it awaits a verdict, its misses in the
  // open stay as they were last noted.
  void note(const Identity& sender, const Tallies& tallies, bool awaits_verdict = false);
  // Takes the voices that are newer there.
  void hear(const Census& other);
  void end_round();
  void expect(const Identity& sender) const;

  // The rates to judge the vehicle by, never below its model's. Its own group has no voice in them. Its
  // dossier remembers them for emptier streets.
  Rates rates_for(const Identity& sender, const MakeModel& model, Dossier& dossier) const;

 private:
  struct Mean {
    float value;
    float says;  // The groups that it rests on.
  };
  struct Estimate {
    Mean trimmed;
    Mean floor;  // Of groups too few for that. It may only raise a rate.
  };
  using Count = std::array<Estimate, kRateCount>;
  class Ranking;
  struct Voice {
    Tallies tallies{};
    std::uint64_t round = 0;
    Count others{};  // Without this group.
  };
  struct Make {
    absl::flat_hash_map<GroupId, Voice> groups;
    Count all{};

    void count();
    const Count& without(GroupId group) const;
  };

  absl::flat_hash_map<MakeId, Make> makes_;
  std::uint64_t round_ = 0;
};

}  // namespace harborline::trust
