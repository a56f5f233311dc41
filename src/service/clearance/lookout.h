// The ground on which each witness could see a person, and lists nothing.
#pragma once

#include <absl/container/node_hash_map.h>

#include "clearance/surroundings.h"

namespace harborline::clearance {

class Lookout {
 public:
  struct Outlook {
    Patch patch;
    Levels level;  // That it is surely on.
  };

  // The city must outlive it.
  Lookout(const City& city, const Lattice& lattice) : city_(city), lattice_(lattice) {}

  // Of the report whose votes now stand.
  void note(VehicleId vehicle, Gaze gaze, Instant now);
  // Of a scene that is cut now. Those of its objects that have no track cast shadows too.
  void note(const Scene& scene, const tracker::Tracks& tracks, Instant now);
  // Its ground as it was when it last looked, less the edges over which anyone may have come since. Null if
  // it has none.
  const Outlook* outlook_of(const tracker::Voter& voter, const tracker::Tracks& tracks, Instant now);
  // Forgets those whose last gaze came before then.
  void forget_before(Instant time);

 private:
  struct Witness {
    Gaze gaze;
    Instant began;
    Instant noted = tracker::kLongAgo;
    Instant looked = tracker::kLongAgo;  // What the outlook describes.
    Gaze looked_by;
    int eroded = 0;  // The cells that have been taken off its edges.
    Outlook outlook;
    Keenness keenness;
  };
  struct Shared {
    Keenness keenness;
    Instant faded;

    void learn(const Keenness& newer, Instant now);
  };

  void look(Witness& witness, const tracker::Voter& voter, const tracker::Tracks& tracks, Instant now);

  const City& city_;
  Lattice lattice_;
  absl::node_hash_map<VehicleId, Witness> witnesses_;
  absl::node_hash_map<std::uint64_t, Shared> makes_;
  Shared all_;
  std::vector<Untracked> untracked_;  // Of the last scene of each segment.
  Surroundings surroundings_;
};

}  // namespace harborline::clearance
