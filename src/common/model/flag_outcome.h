#pragma once

#include <map>

#include "base/codec.h"
#include "model/records.h"

namespace harborline {

// What a FlagEvent did to one flag, without who, when and why. It outlives the event, in seven bytes or so,
// because the flag may be kept by another region, for however long.
struct FlagOutcome {
  std::uint32_t serial = 0;  // With no mark, a clear also took the open flags before it that have none.
  FlagEventKind kind{};
  HoldCause hold = HoldCause::kNone;
  FlagTag tag{};

  FlagKey key() const { return {serial, tag}; }
  bool covers(FlagKey flag) const {
    const bool takes_earlier = kind == FlagEventKind::kCleared && tag == FlagTag::kNone;
    return flag.tag == tag && (takes_earlier ? flag.serial <= serial : flag.serial == serial);
  }
  bool operator==(const FlagOutcome&) const = default;
  void fields(auto& io) { io(Varint{serial}, kind, hold, tag); }
};

inline std::vector<FlagOutcome> outcomes_of(const FlagEvent& event) {
  std::vector<FlagOutcome> outcomes;
  outcomes.reserve(event.flags.size());
  for (const FlagKey flag : event.flags) outcomes.push_back({flag.serial, event.kind, event.hold, flag.tag});
  if (outcomes.empty()) outcomes.push_back({event.serial, event.kind, event.hold});
  return outcomes;
}

// Each vehicle's are in the order of their events.
using FlagOutcomes = std::map<VehicleId, std::vector<FlagOutcome>>;

}  // namespace harborline
