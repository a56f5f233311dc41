#pragma once

#include <deque>
#include <functional>
#include <set>
#include <span>

#include "base/state.h"
#include "model/evidence.h"
#include "model/flag_outcome.h"
#include "region/originals.h"

namespace harborline::region {

// In a vehicle's history, a hold with no cause stands for the flag's own record.
inline bool is_raising(const FlagOutcome& outcome) {
  return outcome.kind == FlagEventKind::kHeld && outcome.hold == HoldCause::kNone;
}
// Whether these show that flag of their vehicle to be cleared or worked off.
bool is_closed(FlagKey flag, std::span<const FlagOutcome> outcomes);

// Takes out the names and the testimony of these witnesses.
void leave_out(const std::set<VehicleId>& witnesses, FlagEvidence& evidence);

// The flags raised in a region, and what operators and rules did to flags there. Dossiers, not this, decide
// trust, so dropping the oldest of these changes no vehicle's record. A dropped event leaves its outcome, so
// it changes no flag's state either. An old flag is kept, with its evidence, until it is known to be closed.
class Archive {
 public:
  // The latest flags, whose evidence is kept even if they are closed. A clip is up to 8 KB.
  static constexpr std::size_t kMostClips = 256;
  // Of flags, and of events. More keeps a longer history, and makes a new replica's catching up longer.
  static constexpr std::size_t kMostRecords = 8192;

  Archive() = default;
  explicit Archive(const State& synced);

  static Key flag_key(VehicleId vehicle, FlagKey flag) {
    return {Table::kFlag, raw(vehicle), std::uint64_t{raw(flag.tag)} << 32 | flag.serial};
  }

  void add(FlagEvidence evidence) { new_flags_.push_back(std::move(evidence)); }
  void add(FlagEvent event) { new_events_.push_back(std::move(event)); }
  // Other changes of the state, which go with the next sync.
  void carry(Changes changes) { std::ranges::move(changes, std::back_inserter(carried_)); }
  // Those changes erase this vehicle, or its records from before that time.
  void forget(VehicleId vehicle, WallTime before = WallTime::max()) { to_forget_.emplace(vehicle, before); }
  // A flag may come long after its witnesses were heard, and after their erasure.
  void set_erased(std::set<VehicleId> erased) { erased_ = std::move(erased); }
  const std::set<VehicleId>& erased() const { return erased_; }

  // It has just been flagged here, whether or not that is synced.
  bool wants_originals(VehicleId vehicle, WallTime now) const;
  // Stores those that bear on a clip of the vehicle's, for as long as that. True once they are synced.
  bool keep(VehicleId vehicle, std::span<const Original> originals);
  // It may soon be flagged, so those are kept too that would bear on a flag of this time.
  void suspect(VehicleId vehicle, WallTime now);
  // Lets go of those that no flag can now come for.
  void release_suspects(WallTime now);
  bool has_suspects() const { return !suspects_.empty(); }

  // Whether it is full, and has nothing older.
  bool would_drop(const FlagRecord& flag) const {
    return flags_.size() >= kMostRecords && flag.time <= flags_[flags_.size() - kMostRecords].time;
  }
  bool would_drop(const FlagEvent& event) const {
    return events_.size() >= kMostRecords && event.time <= events_.front().time;
  }
  bool is_synced() const {
    return new_flags_.empty() && new_events_.empty() && carried_.empty() && proposed_flags_.empty() &&
           proposed_events_.empty();
  }

  // Whether a flag's dossier or its row shows it closed. That may have happened in any region.
  using IsClosed = std::function<bool(const FlagRecord&)>;
  // Appends all that is new to `out`.
  void prepare_sync(const IsClosed& shows_closed, Changes& out);
  // The vehicles whose events wait for that, and the records of one's flags that do.
  std::set<VehicleId> with_unproposed_events() const;
  Changes unproposed_flags(VehicleId vehicle) const;
  // Returns the flags and events that may now be published.
  std::vector<Record> synced();

  // Synced ones, oldest first.
  const std::deque<FlagRecord>& flags() const { return flags_; }
  const std::deque<FlagEvent>& events() const { return events_; }
  const FlagOutcomes& outcomes() const { return outcomes_; }
  // All three in brief, for the vehicles that are `wanted`.
  FlagOutcomes histories(const std::function<bool(VehicleId)>& wanted) const;

 private:
  Key new_key_for(const FlagEvent& event) const;
  void keep_outcome(const FlagEvent& event, Changes& out);
  void drop_forgotten();
  bool has_unsynced_flag(VehicleId vehicle) const;
  // Tells the dates that bear on no clip of the vehicle's, nor on a suspicion.
  std::function<bool(WallTime)> beside_clips_of(VehicleId vehicle) const;
  bool is_due_to_go(std::size_t flag) const;
  void sweep(const IsClosed& shows_closed, Changes& out);

  std::deque<FlagRecord> flags_;
  std::deque<FlagEvent> events_;
  std::deque<Key> event_keys_;  // Of those, and then of the proposed ones.
  FlagOutcomes outcomes_;
  Originals originals_;
  std::map<VehicleId, WallTime> suspects_;  // When each last was one.
  bool has_new_suspects_ = false;
  std::set<Key> clips_;    // The flags that are stored with their evidence.
  bool has_news_ = false;  // Flags or events, since the last sweep.
  int syncs_unswept_ = 0;
  std::vector<FlagRecord> proposed_flags_;
  std::vector<FlagEvent> proposed_events_;
  std::vector<FlagEvidence> new_flags_;
  std::vector<FlagEvent> new_events_;
  Changes carried_;
  std::set<std::pair<VehicleId, WallTime>> to_forget_;
  std::set<VehicleId> erased_;
};

}  // namespace harborline::region
