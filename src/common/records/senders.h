#pragma once

#include "base/names.h"
#include "model/report.h"

namespace harborline::records {

// Takes a recording's senders for what enrolling them from their first reports would.
class Senders {
 public:
  // Unless the make has a spelling already, its reports will have this one.
  void spell_make(const std::string& make) { spellings_.makes.add(make); }

  // Gives the report its vehicle's name, group, make, station, thinning and profile. Call it in order of
  // arrival.
  void identify(RecordedReport& report);

 private:
  struct Sender {
    std::string name;
    std::string group;
    std::string make;
    Station station{};
    bool thinned = false;
    std::optional<SensorProfile> profile;
    bool gives_station = false;
    bool gives_thinned = false;
  };

  FleetSpellings spellings_;
  absl::flat_hash_map<std::string, Sender> by_spelling_;
};

}  // namespace harborline::records
