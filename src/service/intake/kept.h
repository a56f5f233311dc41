// What outlasts a region's knowledge of a sender. It travels in the dossier, so a new leader or holder has
// it. All that a Source knows beside this begins afresh at a takeover.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/time.h"

namespace harborline::intake {

// Where the objects were that the vehicle listed in its last judged report. It is for a judge that has not
// had that report.
struct LastList {
  // Every round stores these, so each is two bytes: east and north in half metres, repeating every 128 m.
  std::string places;
  float age_s = 0;        // From the instant that they describe to that of the last judged report.
  bool is_whole = false;  // It has all that may stand of a thinned sender's sightings.
};

// For how long a thinned list has lacked each object near it, with no report lost. It is empty unless the
// judge lacks the lists before.
struct Absences {
  std::string places;  // As in a last list.
  std::vector<std::uint8_t> lasted_cs;
  std::optional<std::uint32_t> sequence;  // Of the last judged report.

  void fields(auto& io) { io(places, lasted_cs, sequence); }
};

struct Kept {
  WallTime judged;  // The last judged report's own time.
  // From that to the node's time of day up to which its reports have been counted.
  Duration counted_beyond{};
  // How far that report was dated ahead, if the node's clock was confirmed.
  std::optional<Duration> postdated;
  LastList last_list;
  Absences absences;
};

}  // namespace harborline::intake
