#pragma once

#include <absl/container/flat_hash_map.h>

#include "judge/dossier.h"
#include "judge/sensor_model.h"
#include "model/report.h"

namespace harborline::judge {

struct MakeRates {
  Rates rates;            // To judge a vehicle by, never below its model's.
  Rates learnt;           // Those that a region has counted, now or before. The rest are zero.
  bool is_heard = false;  // Its slips have been counted, or three other groups now show them.
};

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

  // The vehicle's own group has no voice in them. Its dossier remembers what was learnt, for emptier streets.
  MakeRates rates_for(const Identity& sender, const MakeModel& model, const Dossier& dossier) const;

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

}  // namespace harborline::judge
