#pragma once

#include <deque>

#include "base/state.h"
#include "model/evidence.h"

namespace harborline::region {

// The flags raised in a region and the clearances made there, for operators. Dossiers, not this, decide
// trust, so dropping the oldest of these changes no vehicle's record.
class Archive {
 public:
  explicit Archive(const State& committed);

  static Key flag_key(VehicleId vehicle, std::uint32_t serial) {
    return {Table::kFlag, raw(vehicle), serial};
  }

  void add(FlagEvidence evidence) { new_flags_.push_back(std::move(evidence)); }
  void add(FlagEvent clearance) { new_clearances_.push_back(std::move(clearance)); }

  // Dates the new flags, and appends all that is new to `out`.
  void prepare_commit(WallTime now, Changes& out);
  // Returns the flags that may now be published.
  std::vector<FlagRecord> committed();

  // Committed ones, oldest first.
  const std::deque<FlagRecord>& flags() const { return flags_; }
  const std::deque<FlagEvent>& clearances() const { return clearances_; }

 private:
  std::deque<FlagRecord> flags_;
  std::deque<FlagEvent> clearances_;
  std::vector<FlagRecord> proposed_flags_;
  std::vector<FlagEvent> proposed_clearances_;
  std::vector<FlagEvidence> new_flags_;
  std::vector<FlagEvent> new_clearances_;
};

}  // namespace harborline::region
