#pragma once

#include "fusion/engine.h"
#include "region/holdings.h"

namespace harborline::region {

// A neighbour is told of so many discs. More bounds its doubt more closely, and lengthens each batch.
inline constexpr std::size_t kMostDiscsTold = 32;

// At most `most` discs, which must be over three, that cover these. Only those in one cell of a grid are
// joined.
std::vector<trust::Whereabouts> gathered(std::vector<trust::Whereabouts> discs, std::size_t most);

// A region's own witnesses whose votes a fault may be keeping from it. Some were reporting when a takeover
// came, a member fell silent or reports were dropped, and have no vote now. Others are heard, and their
// dossiers are out of reach. Most faults leave none, and then put nothing in doubt.
class Absentees {
 public:
  // The region's vehicles may be reporting elsewhere or in vain, or have yet to find this leader.
  void note_fault(const Holdings& holdings, Instant now);
  // The same, while a member may be answering them. Only such a fault is handed on to the next leader.
  void note_rival(const Holdings& holdings, Instant now);
  // The vehicle's report had no weight, for want of a dossier that can be believed.
  void note_stranger(const fusion::Arrival& arrival, float range_m, Instant now);
  // Its dossier is here, or its holder has answered. If it still has no weight, that is its own doing.
  void forget_stranger(VehicleId vehicle) { strangers_.erase(vehicle); }
  // Another region has judged a report that was measured then. If that is its latest, it has driven on.
  void note_vote(VehicleId vehicle, Instant measured);
  void end_round(Instant now);

  // Where each may be. If there are very many, those that are near each other share a disc.
  std::vector<trust::Whereabouts> find(const Holdings& holdings, fusion::Engine& engine, Now now) const;

  // A fault may outlast its leader, and the next can't tell from the dossiers when it began.
  void save(Instant now, pb::SavedAbsentees& out) const;
  void restore(const pb::SavedAbsentees& saved, Instant now);

 private:
  struct Stranger {
    Vec2 position;
    float range_m = 0;
    Instant heard;
    Instant missed_from;  // Its dossier should have come by then.
    float speed_mps = 0;
  };

  void add_silent(const Holdings& holdings, fusion::Engine& engine, Now now,
                  std::vector<trust::Whereabouts>& found) const;

  WallTime judged_since_;  // Those last judged before this had stopped by themselves.
  std::optional<WallTime> inherited_since_;
  Instant awaited_until_ = Instant::min();
  Instant rival_until_ = Instant::min();
  std::map<VehicleId, Stranger> strangers_;
};

}  // namespace harborline::region
