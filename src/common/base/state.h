// A region's durable state: what its leader commits and its replicas store.
#pragma once

#include <algorithm>
#include <compare>
#include <map>
#include <optional>

#include "base/bytes.h"

namespace harborline {

// Every table but kWorking is part of the record. These numbers are stored. Add to the end.
enum class Table : std::uint8_t {
  kRound,         // The format of the other tables. Releases up to 0.3.0 kept each round here too.
  kFlag,          // A flag raised here, with its evidence.
  kClearance,     // An operator's clearing of flags.
  kResident,      // Custody: the hop count of a dossier held here.
  kHome,          // Custody: a pointer to a dossier's holder.
  kOutbox,        // Custody: a transfer not yet acknowledged.
  kChannel,       // Custody: sequence numbers to and from another region.
  kVouch,         // An operator's vouching for disks.
  kWorking,       // Working state, such as tracks, which can be made again.
  kLoss,          // The word of 0.7.0 or earlier that this state lacks commits.
  kDossier,       // A held dossier.
  kOutcomes,      // What the events that the archive has dropped did to a vehicle's flags.
  kPassedOver,    // A member that a vouch or a revocation left out, for as long as it may still answer
                  // vehicles.
  kAcceptedLoss,  // When the region last began afresh or from a backup, and kDoubtKey.
  kParked,        // Custody: a parked dossier.
  kAccess,        // An operator has recorded or exported some of the region.
  kOriginal,      // A signed message of a vehicle that was flagged here.
  kLast = kOriginal,
};

struct Key {
  Table table{};
  std::uint64_t id = 0;
  std::uint64_t part = 0;

  auto operator<=>(const Key&) const = default;
  void fields(auto& io) { io(table, id, part); }
};

// The epoch from which a region doubts its earlier state, if it ever has.
inline constexpr Key kDoubtKey{Table::kAcceptedLoss, 1};

using State = std::map<Key, Bytes>;

// One table's part of a state.
struct TableEntries {
  State::const_iterator first;
  State::const_iterator last;

  State::const_iterator begin() const { return first; }
  State::const_iterator end() const { return last; }
};

inline TableEntries entries_of(const State& state, Table table) {
  return {state.lower_bound({table}), state.upper_bound({table, UINT64_MAX, UINT64_MAX})};
}

struct Change {
  Key key;
  std::optional<Bytes> value;  // Empty erases the key.

  void fields(auto& io) { io(key, value); }
};

// Applied in order, all or none.
using Changes = std::vector<Change>;

// A quorum syncs every commit. Only the loss of one that touches the record begins a probation.
inline bool touches_record(const Changes& changes) {
  return std::ranges::any_of(changes,
                             [](const Change& change) { return change.key.table != Table::kWorking; });
}

inline void apply_changes(Changes changes, State& state) {
  for (Change& change : changes) {
    if (change.value) {
      state.insert_or_assign(change.key, std::move(*change.value));
    } else {
      state.erase(change.key);
    }
  }
}

}  // namespace harborline
