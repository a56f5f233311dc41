#pragma once

#include <string>

#include "trust/look.h"

namespace harborline::trust {

// Where the nearby objects were that a vehicle listed in its last judged report, or dropped in it. It is for
// a leader that never heard that report, and goes by place because an outage may renumber the tracks.
struct LastList {
  void note(const Examination& examination);
  // Adds what the report lists and another vehicle sees, and keeps the rest.
  void extend(const Examination& examination);
  bool has(const Look& look) const;
  // Its places that no object which the report lists can account for.
  LastList without_listed(std::span<const Look> looks) const;
  // Whether the object could have come from one of them, by braking or speeding up.
  bool is_in_reach_of(const Look& look) const;

  // Every round stores these, so each is two bytes: east and north in half metres, repeating every 128 m.
  std::string places;
  float age_s = 0;  // From the instant that they describe to that of the last judged report.
};

}  // namespace harborline::trust
