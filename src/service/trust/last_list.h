#pragma once

#include <string>
#include <vector>

#include "base/contains.h"
#include "trust/look.h"

namespace harborline::trust {

// Where the objects were that a vehicle listed in its last judged report, or dropped in it. It is for
// a leader that never heard that report, and goes by place because an outage may renumber the tracks. Far
// ones are kept too, since each would otherwise take a nearer one's place.
struct LastList {
  void note(const Examination& examination);
  // Adds what the report lists and another vehicle sees, and keeps the rest.
  void extend(const Examination& examination);
  bool has(const Look& look) const;

  // Every round stores these, so each is two bytes: east and north in half metres, repeating every 128 m.
  std::string places;
  float age_s = 0;  // From the instant that they describe to that of the last judged report.
};

// Gives as many as can be of a report's sightings a place each in the last list, from which they could have
// come.
class Reckoning {
 public:
  // Both must outlive it.
  Reckoning(const LastList& list, std::span<const Look> looks);

  bool has_seated(const Look& look) const { return contains(seated_, &look); }
  // Whether an unlisted object could have a place too, with no sighting going without.
  bool has_room_for(const Look& look) const { return Reckoning(*this).seat(look); }

 private:
  bool seat(const Look& look);
  bool seat(const Look& look, std::vector<bool>& tried);

  const LastList* list_;
  std::vector<const Look*> seated_;  // For each place.
};

}  // namespace harborline::trust
