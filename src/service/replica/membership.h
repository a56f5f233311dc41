// Who holds a region, and how many of them are enough.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/ids.h"

namespace harborline::replica {

// Five let a region restart with one absent and one old disk, and serve with two dead.
inline constexpr std::size_t kMembers = 5;
// The followers that get every round. The others are standbys.
inline constexpr std::size_t kActiveFollowers = 2;

// An old disk looks just like a good one, so a replica is recovering from any start until a leader admits it.
enum class Recovery : std::uint8_t { kRecovered, kRecovering, kBlank, kLast = kBlank };

struct Vote {
  NodeId node{};
  Recovery recovery{};
  bool is_stored = true;  // A replica whose disk has failed can only say what it has.

  // A disk that could not be opened looks blank, and may have any commit.
  bool is_unread() const { return recovery == Recovery::kBlank && !is_stored; }
  bool operator==(const Vote&) const = default;
};

struct Roster {
  std::uint64_t generation = 0;  // One generation names two rosters only after commits were lost.
  std::vector<NodeId> nodes;     // Empty when a node knows nothing of the region.

  bool has(NodeId node) const;
  bool is_newer_than(const Roster& other) const;
  bool is_twin_of(const Roster& other) const;
  bool has_recovered_majority(std::span<const Vote> votes) const;
  // Of members whose disks work, and were not blank.
  bool has_sound_majority(std::span<const Vote> votes) const;
  // So many have stored it that any majority has two of them.
  bool is_wide(std::span<const Vote> votes) const;
  // A majority that has recovered, or else so many that two of them were in any earlier majority.
  bool is_quorum(std::span<const Vote> votes) const;
};

// It is part of the replicated state. A change takes two commits: the first names `next`, and needs a quorum
// of both rosters. The second makes `next` the roster.
struct Membership {
  Roster roster;
  std::vector<NodeId> next;  // Empty unless a change is under way.

  std::vector<NodeId> voters() const;
  bool may_lead(NodeId node) const;
  // Each as in a Roster, of both.
  bool has_recovered_majority(std::span<const Vote> votes) const;
  bool has_sound_majority(std::span<const Vote> votes) const;
  bool is_wide(std::span<const Vote> votes) const;
  bool is_quorum(std::span<const Vote> votes) const;
  Membership done() const { return {{roster.generation + 1, next}}; }
  // A roster exists only once the change that led to it is committed, so a newer one is believed on sight.
  Membership updated(const Roster& newest) const;
};

}  // namespace harborline::replica
