#include "replica/membership.h"

#include <utility>

#include "base/contains.h"

namespace harborline::replica {
namespace {

std::size_t majority_of(const Roster& roster) { return roster.nodes.size() / 2 + 1; }

std::size_t wide_quorum_of(const Roster& roster) {
  return std::min(roster.nodes.size(), roster.nodes.size() - majority_of(roster) + 2);
}

bool holds_in_both(const Membership& membership, std::span<const Vote> votes, auto test) {
  return (membership.roster.*test)(votes) &&
         (membership.next.empty() || (membership.done().roster.*test)(votes));
}

}  // namespace

bool Roster::has(NodeId node) const { return contains(nodes, node); }

bool Roster::is_newer_than(const Roster& other) const {
  return !nodes.empty() && (other.nodes.empty() || generation > other.generation);
}

bool Roster::is_twin_of(const Roster& other) const {
  return !nodes.empty() && generation == other.generation && !std::ranges::is_permutation(nodes, other.nodes);
}

bool Roster::has_recovered_majority(std::span<const Vote> votes) const {
  const auto counts = [this](const Vote& vote) { return has(vote.node) && vote == Vote{vote.node}; };
  return 2 * std::ranges::count_if(votes, counts) > std::ssize(nodes);
}

bool Roster::has_sound_majority(std::span<const Vote> votes) const {
  const auto counts = [this](const Vote& vote) {
    return has(vote.node) && vote.is_stored && vote.recovery != Recovery::kBlank;
  };
  return 2 * std::ranges::count_if(votes, counts) > std::ssize(nodes);
}

bool Roster::is_wide(std::span<const Vote> votes) const {
  const auto counts = [this](const Vote& vote) { return has(vote.node) && vote.is_stored; };
  return std::cmp_greater_equal(std::ranges::count_if(votes, counts), wide_quorum_of(*this));
}

bool Roster::is_quorum(std::span<const Vote> votes) const {
  std::size_t stored = 0;
  std::size_t not_blank = 0;
  bool any_blank = false;
  for (const Vote& vote : votes) {
    if (!has(vote.node)) continue;
    stored += vote.is_stored ? 1 : 0;
    not_blank += vote.recovery != Recovery::kBlank ? 1 : 0;
    any_blank |= vote.recovery == Recovery::kBlank && !vote.is_unread();
  }
  // One blank disk may be the one that is allowed to be bad. A second tells nothing.
  return has_recovered_majority(votes) ||
         (stored >= majority_of(*this) && not_blank + (any_blank ? 1 : 0) >= wide_quorum_of(*this));
}

std::vector<NodeId> Membership::voters() const {
  std::vector<NodeId> voters = roster.nodes;
  std::ranges::copy_if(next, std::back_inserter(voters), [this](NodeId node) { return !roster.has(node); });
  return voters;
}

bool Membership::may_lead(NodeId node) const {
  return roster.has(node) && (next.empty() || contains(next, node));
}

bool Membership::has_recovered_majority(std::span<const Vote> votes) const {
  return holds_in_both(*this, votes, &Roster::has_recovered_majority);
}

bool Membership::has_sound_majority(std::span<const Vote> votes) const {
  return holds_in_both(*this, votes, &Roster::has_sound_majority);
}

bool Membership::is_wide(std::span<const Vote> votes) const {
  return holds_in_both(*this, votes, &Roster::is_wide);
}

bool Membership::is_quorum(std::span<const Vote> votes) const {
  return holds_in_both(*this, votes, &Roster::is_quorum);
}

Membership Membership::updated(const Roster& newest) const {
  return newest.is_newer_than(roster) ? Membership{newest} : *this;
}

}  // namespace harborline::replica
