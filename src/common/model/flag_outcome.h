#pragma once

#include <map>

#include "base/codec.h"
#include "model/records.h"

namespace harborline {

// What a FlagEvent did, without who, when and why. It outlives the event, in three bytes or so, because the
// flag may be kept by another region, for however long.
struct FlagOutcome {
  std::uint32_t serial = 0;  // A clear also took those before it that were open.
  FlagEventKind kind{};
  HoldCause hold = HoldCause::kNone;

  void fields(auto& io) { io(Varint{serial}, kind, hold); }
};

// Each vehicle's are in the order of their events.
using FlagOutcomes = std::map<VehicleId, std::vector<FlagOutcome>>;

}  // namespace harborline
