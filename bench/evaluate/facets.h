// Tells a recording's senders and lies apart: by make, by how they send, and by the liar's view.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "check/statistics.h"
#include "model/report.h"
#include "model/truth.h"

namespace harborline::evaluate {

class Facets {
 public:
  void add(const TruthFrame& truth);
  void add(const RecordedReport& recorded);

  const std::string& make_of(VehicleId vehicle) { return senders_[vehicle].make; }
  // Such as "thinned slow".
  std::string cadence_of(VehicleId vehicle);
  // "clear", or "obstructed" if a vehicle stood between a hider and its target for most of the lie's first 3
  // witnessed seconds. Empty for other lies, and if the truth has no objects.
  std::string view_of(VehicleId liar);

 private:
  struct Sender {
    std::string make;
    bool thinned = false;
    bool roadside = false;
    int reports = 0;
    check::Share obstructed;
  };

  absl::flat_hash_map<VehicleId, Sender> senders_;
  int steps_ = 0;
};

}  // namespace harborline::evaluate
