// One vehicle's flags, as every node, backup and administrator's directory keeps them. Rows only merge, in
// any order and any number of times. A row has no name, place, operator or reason.
#pragma once

#include <span>

#include "base/codec.h"
#include "model/records.h"

namespace harborline::record {

// How firmly a flag stands. These numbers are stored.
enum class Firmness : std::uint8_t {
  kProposed,  // In a write that may never have been committed.
  kOpen,
  kHeld,
  kConfirmed,
  kLast = kConfirmed,
};

// Of two entries for one flag the firmer wins, and of two as firm the closed one. So a hold or a confirmation
// beats a clear that did not see it.
struct Entry {
  FlagKey key;
  Firmness firmness{};
  std::uint32_t closing = 0;  // Counts the row's closings up to this flag's. Zero while it is open.
  HoldCause hold = HoldCause::kNone;
  FlagKind kind{};

  bool is_open() const { return closing == 0; }
  auto operator<=>(const Entry&) const = default;
  void fields(auto& io) { io(Varint{key.serial}, key.tag, firmness, Varint{closing}, hold, kind); }
};

// What a vehicle's lapses add up to, short of a flag. These numbers are stored.
enum class Lapses : std::uint8_t {
  kFew,
  kMany,  // The next may flag it.
  kOwed,  // They would have flagged a dossier that is lost, and are being worked off.
  kLast = kOwed,
};

// Of two, the one with more changes wins.
struct Suspicion {
  std::uint32_t changes = 0;
  Lapses lapses{};

  auto operator<=>(const Suspicion&) const = default;
  void fields(auto& io) { io(Varint{changes}, lapses); }
};

class Row {
 public:
  // Beyond this many open flags, the least firm are left out.
  static constexpr std::size_t kMostOpen = 16;
  // A flag that nothing holds is over once this many later ones are closed, so its closing is not kept.
  static constexpr std::size_t kMostClosed = 16;
  // Only an operator closes a held flag, and only that closing keeps an old copy from reopening it. More
  // allows for a copy that has missed more of them, and takes 10 bytes for each on every node.
  static constexpr std::size_t kMostCleared = 1000;

  Row() = default;
  explicit Row(std::vector<Entry> entries, Suspicion suspicion = {});

  // Returns whether this row has changed.
  bool merge(const Row& other);
  bool includes(const Row& other) const { return !Row(*this).merge(other); }
  // Adds these entries as closed by one act, after all that the row knows of.
  void close(std::vector<Entry> entries);
  // Leaves the last kMostClosed, which are all that a dossier carries.
  void forget_earlier_closings() { keep_within_bounds(kMostClosed); }

  // In the order of their keys.
  std::span<const Entry> entries() const { return entries_; }
  Suspicion suspicion() const { return suspicion_; }
  bool empty() const { return *this == Row{}; }
  const Entry* find(FlagKey flag) const;
  std::size_t open_count() const;
  // Also if it is so old that its closing must have been forgotten.
  bool has_closed(FlagKey flag) const;

  bool operator==(const Row&) const = default;

 private:
  bool is_before_all_closed(FlagKey flag) const;
  void keep_within_bounds(std::size_t most_closed);

  std::vector<Entry> entries_;
  Suspicion suspicion_;
};

}  // namespace harborline::record
