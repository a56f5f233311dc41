// The first stage: one source for each sender. It alone knows a sender's clock, cadence, gaps and thinning.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "intake/source.h"

namespace harborline::intake {

class Intake {
 public:
  Intake() = default;
  // Its sources point to its upsets.
  Intake(const Intake&) = delete;
  Intake& operator=(const Intake&) = delete;

  void expect(VehicleId vehicle) const { hint_entry(sources_, vehicle); }
  // Valid until the next call of this or end_round().
  Source& source_of(VehicleId vehicle) { return sources_.try_emplace(vehicle, upsets_).first->second; }
  Source* find(VehicleId vehicle);
  const absl::flat_hash_map<VehicleId, Source>& sources() const { return sources_; }

  // A report was dropped in overload or a stall, and a thinned list does not answer for what may have been in
  // it.
  void note_drop(Instant now) { upsets_.dropped = now; }
  // Forgets those that have gone. Returns how long the slowest sender takes to list all that it sees.
  Duration end_round(Instant now);
  void retime(Duration later);
  // The tracks have been replaced.
  void forget_senders() { sources_.clear(); }

 private:
  Upsets upsets_;
  absl::flat_hash_map<VehicleId, Source> sources_;
};

}  // namespace harborline::intake
