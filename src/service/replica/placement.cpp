#include "replica/placement.h"

#include <algorithm>
#include <map>

#include "base/contains.h"
#include "replica/timing.h"

namespace harborline::replica {
namespace {

// So many of a zone's nodes are invited before the next zone's. More pass over fewer zones that are alive,
// and take longer to get past one that is not.
constexpr std::size_t kTriesInAZone = 3;
// A move that can wait has one turn in this many. More often, a zone that returns gives more seats to nodes
// that must then pass them on.
constexpr std::size_t kTurnsToWait = 10;

// What right a node has to a seat. The least is best.
enum class Claim : std::uint8_t { kMember, kSpare, kOther, kNone };

Claim claim_of(NodeId node, const Choice& choice) {
  if (const std::size_t rank = rank_of(node, choice.preferred); rank < choice.preferred.size())
    return rank < kMembers ? Claim::kMember : Claim::kSpare;
  return std::ranges::binary_search(choice.layout.active, node) ? Claim::kOther : Claim::kNone;
}

std::vector<NodeId> without(std::vector<NodeId> nodes, std::optional<NodeId> leaving) {
  std::erase(nodes, leaving);
  return nodes;
}

// Every node that might join, best first.
std::vector<NodeId> outsiders(const std::vector<NodeId>& members, std::optional<NodeId> leaving,
                              const Choice& choice) {
  std::vector<NodeId> nodes = choice.preferred;
  // A sole member learns that its disk is old only from the preferred nodes, so it invites no other.
  if (members.size() > 1) {
    std::ranges::copy_if(choice.layout.active, std::back_inserter(nodes),
                         [&](NodeId node) { return !contains(choice.preferred, node); });
    std::ranges::sort(std::span(nodes).subspan(choice.preferred.size()), {},
                      [&](NodeId node) { return lot(raw(choice.region), node); });
  }
  const std::vector<NodeId> staying = without(members, leaving);
  std::map<std::uint16_t, std::size_t> listed;
  std::multimap<std::pair<std::size_t, std::size_t>, NodeId> in_order;
  for (const NodeId node : nodes) {
    if (contains(members, node)) continue;
    const std::uint16_t zone = choice.layout.zone_of(node);
    const std::size_t round = zone == 0 ? 0 : listed[zone]++ / kTriesInAZone;
    in_order.insert({{round, company(node, staying, choice.layout)}, node});
  }
  nodes.clear();
  for (const auto& [order, node] : in_order) nodes.push_back(node);
  return nodes;
}

std::vector<Move> fill_seat(const std::vector<NodeId>& members, std::optional<NodeId> leaving,
                            const Choice& choice) {
  std::vector<Move> moves;
  for (const NodeId node : outsiders(members, leaving, choice)) moves.push_back({leaving, node});
  return moves;
}

// The followers that could leave now, and that the cluster file doesn't name as members. The worst is first.
std::vector<NodeId> guests(const std::vector<Peer>& peers, const Choice& choice, Instant now) {
  std::vector<NodeId> nodes;
  for (const Peer& peer : peers) {
    const bool rest_are_ready = std::ranges::all_of(peers, [&](const Peer& other) {
      return &other == &peer || other.is_steady(now) || other.stays_unsteady(now);
    });
    if (rest_are_ready && claim_of(peer.node, choice) != Claim::kMember) nodes.push_back(peer.node);
  }
  std::ranges::stable_sort(nodes, std::greater{}, [&](NodeId node) {
    return std::pair(claim_of(node, choice), rank_of(node, choice.preferred));
  });
  return nodes;
}

// A node that is being drained gives way to any. Another does to one that spreads the region better, or as
// well and has a better claim.
std::vector<Move> replace_guest(const std::vector<NodeId>& members, const std::vector<NodeId>& guests,
                                const Choice& choice) {
  if (claim_of(guests.front(), choice) == Claim::kNone) return fill_seat(members, guests.front(), choice);
  std::vector<Move> moves;
  for (const NodeId node : outsiders(members, std::nullopt, choice)) {
    const auto guest = std::ranges::find_if(guests, [&](NodeId leaving) {
      const auto merit = [&, staying = without(members, leaving)](NodeId seated) {
        return std::pair(company(seated, staying, choice.layout), claim_of(seated, choice));
      };
      return merit(node) < merit(leaving);
    });
    if (guest != guests.end()) moves.push_back({*guest, node, claim_of(node, choice) == Claim::kOther});
  }
  std::ranges::stable_sort(moves, {}, &Move::can_wait);
  return moves;
}

}  // namespace

std::uint32_t rank_of(NodeId node, const std::vector<NodeId>& preferred) {
  return static_cast<std::uint32_t>(std::ranges::find(preferred, node) - preferred.begin());
}

std::optional<NodeId> choose_successor(NodeId leader, bool must_go, const std::vector<Peer>& peers,
                                       const std::vector<NodeId>& preferred, Instant now) {
  const auto order = [&](const Peer& peer) { return std::pair(peer.fitness, rank_of(peer.node, preferred)); };
  const Peer* best = nullptr;
  // A leader that is far from all the others finds none steady, and can give up its seat only to a successor.
  const bool is_guest = rank_of(leader, preferred) >= std::min(kMembers, preferred.size());
  for (const Peer& peer : peers) {
    const bool is_ready = peer.is_steady(now) || (is_guest && peer.stays_unsteady(now) &&
                                                  peer.is_answering(now) && peer.fitness == Fitness::kFit);
    const bool suits = must_go ? peer.is_answering(now) && peer.fitness != Fitness::kRetiring
                               : is_ready && order(peer).second < rank_of(leader, preferred);
    if (suits && (best == nullptr || order(peer) < order(*best))) best = &peer;
  }
  return best != nullptr ? std::optional(best->node) : std::nullopt;
}

std::vector<Move> choose_moves(NodeId leader, const std::vector<Peer>& peers, const Choice& choice,
                               Instant now) {
  const std::size_t wanted = std::min(kMembers, choice.preferred.size());
  std::vector<NodeId> members{leader};
  for (const Peer& peer : peers) members.push_back(peer.node);

  // A lost member only raises the quorum, so it leaves without waiting for a successor while three remain.
  const auto lost = std::ranges::find_if(peers, [now](const Peer& peer) { return peer.is_lost(now); });
  if (lost != peers.end() && peers.size() > kActiveFollowers) return {{lost->node}};
  // A revoked one will never answer, so two that remain need each other anyway. As a pair they can also
  // restart.
  const auto revoked = std::ranges::find_if(peers, &Peer::is_revoked);
  if (revoked != peers.end() && peers.size() == kActiveFollowers) return {{revoked->node}};
  if (wanted == 0) return {};
  if (members.size() < wanted) return fill_seat(members, std::nullopt, choice);
  if (lost != peers.end()) {
    if (auto moves = fill_seat(members, lost->node, choice); !moves.empty()) return moves;
  }
  const std::vector<NodeId> may_leave = guests(peers, choice, now);
  if (may_leave.empty()) return {};
  std::vector<Move> moves = replace_guest(members, may_leave, choice);
  if (moves.empty() && members.size() > wanted) return {{may_leave.front()}};
  return moves;
}

const Move& move_in_turn(std::span<const Move> moves, std::size_t turn) {
  const auto waiting = std::ranges::count_if(moves, &Move::can_wait);
  const std::span first = moves.first(moves.size() - waiting);
  if (first.empty() || waiting == 0) return moves[turn % moves.size()];
  const std::size_t round = turn / kTurnsToWait;
  if (turn % kTurnsToWait == kTurnsToWait - 1) return moves.last(waiting)[round % waiting];
  return first[(turn - round) % first.size()];
}

}  // namespace harborline::replica
