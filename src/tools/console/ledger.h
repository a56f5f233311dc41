// The whole city's flags and what became of them, joined from what each region stores.
#pragma once

#include <map>
#include <set>

#include "host/operator_messages.h"
#include "judge/dossier.h"
#include "record/rows.h"
#include "replica/vouch.h"

namespace harborline::console {

// In the order in which they need an operator. The last is either of the two before it, if only a row tells.
enum class FlagState : std::uint8_t { kHeld, kOpen, kConfirmed, kWorkedOff, kCleared, kClosed };
inline constexpr std::array kFlagStateNames{"held", "open", "confirmed", "worked_off", "cleared", "closed"};
inline constexpr const char* kUnknownState = "unknown";

struct LedgerFlag {
  FlagRecord record;
  RegionId region{};  // Where it was raised, and where its evidence is.
  FlagState state = FlagState::kOpen;
  HoldCause hold = HoldCause::kNone;  // Why it was first held.
  std::vector<FlagEvent> history;     // The events that are still kept, oldest first.
  bool shares_serial = false;         // With another flag of its vehicle.
  bool is_sure = true;  // If not, a silent region may have decided it, and `state` is only the last known.
  // If not, that was lost or erased, and `record` has only its vehicle and its key.
  bool has_record = true;
  bool is_spread = true;  // If not, the loss of a few nodes could lose it, or its latest decision.

  bool is_closed() const { return state >= FlagState::kWorkedOff; }
  // Null if it is open, or the event is no longer kept.
  const FlagEvent* closing() const {
    return !history.empty() && history.back().closes() ? &history.back() : nullptr;
  }
};

struct Ledger {
  std::vector<LedgerFlag> flags;                       // Newest first.
  std::vector<std::pair<RegionId, FlagEvent>> events;  // Oldest first, with the region that held the dossier.
  std::vector<std::pair<RegionId, replica::VouchRecord>> vouches;
  std::vector<std::pair<RegionId, host::Access>> accesses;  // Only once Desk::add_accesses has asked.
  std::vector<RegionId> silent;  // These did not answer, so flags or events may be missing.

  const LedgerFlag* find(VehicleId vehicle, FlagKey key) const;
  // Of the flags whose state is sure.
  std::size_t count(FlagState state) const;
  std::size_t open_count() const;
};

// Makes a flag's state sure, if its vehicle's dossier shows what that is.
void take_state_from(const judge::Dossier& dossier, LedgerFlag& flag);

// The vehicles with a flag that is closed on record and open in its row. Either may be the older.
std::vector<VehicleId> disputed_by(const record::Rows& rows, const Ledger& ledger);

// Rows outlast records, so they add the open flags that have none, and the decisions that have none. They
// must have been read before the ledger, or a new flag would seem to have lost its record. A flag that they
// open again is in doubt.
void take_rows(const record::Rows& rows, bool holds_all_flags, Ledger& ledger);

void leave_out(const std::set<VehicleId>& vehicles, Ledger& ledger);

// A region may be there twice, from an old leader and a new one.
Ledger join(const std::multimap<RegionId, host::RegionFlags>& regions, std::vector<RegionId> silent,
            bool holds_all_flags = false);

}  // namespace harborline::console
