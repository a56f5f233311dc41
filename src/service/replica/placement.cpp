#include "replica/placement.h"

#include <algorithm>

#include "replica/timing.h"

namespace harborline::replica {

std::uint32_t rank_of(NodeId node, const std::vector<NodeId>& preferred) {
  return static_cast<std::uint32_t>(std::ranges::find(preferred, node) - preferred.begin());
}

std::optional<NodeId> choose_successor(NodeId leader, bool must_go, const std::vector<Peer>& peers,
                                       const std::vector<NodeId>& preferred, Instant now) {
  const auto order = [&](const Peer& peer) { return std::pair(peer.fitness, rank_of(peer.node, preferred)); };
  const Peer* best = nullptr;
  for (const Peer& peer : peers) {
    const bool suits = must_go ? peer.is_answering(now) && peer.fitness != Fitness::kRetiring
                               : peer.is_steady(now) && order(peer).second < rank_of(leader, preferred);
    if (suits && (best == nullptr || order(peer) < order(*best))) best = &peer;
  }
  return best != nullptr ? std::optional(best->node) : std::nullopt;
}

std::optional<Move> choose_move(NodeId leader, const std::vector<Peer>& peers,
                                const std::vector<NodeId>& preferred, Instant now) {
  const std::size_t wanted = std::min(kMembers, preferred.size());
  const std::size_t seated = peers.size() + 1;
  std::vector<NodeId> outsiders = preferred;
  std::erase(outsiders, leader);
  for (const Peer& peer : peers) std::erase(outsiders, peer.node);

  // A lost member only raises the quorum, so it leaves without waiting for a successor while three remain.
  const auto lost = std::ranges::find_if(peers, [now](const Peer& peer) { return peer.is_lost(now); });
  if (lost != peers.end() && peers.size() > kActiveFollowers) return Move{lost->node};
  // A revoked one will never answer, so two that remain need each other anyway. As a pair they can also
  // restart.
  const auto revoked = std::ranges::find_if(peers, &Peer::is_revoked);
  if (revoked != peers.end() && peers.size() == kActiveFollowers) return Move{revoked->node};
  if (seated < wanted) return Move{std::nullopt, outsiders};
  if (lost != peers.end() && !outsiders.empty()) return Move{lost->node, outsiders};
  if (peers.empty() || wanted == 0) return std::nullopt;

  const auto rank = [&](const Peer& peer) { return rank_of(peer.node, preferred); };
  const Peer& worst = *std::ranges::max_element(peers, {}, [&](const Peer& peer) {
    return std::tuple(rank(peer) >= wanted, !peer.is_steady(now), rank(peer));
  });
  const bool rest_steady =
      std::ranges::all_of(peers, [&](const Peer& peer) { return &peer == &worst || peer.is_steady(now); });
  if (rank(worst) < wanted || !rest_steady) return std::nullopt;
  // It may be answering vehicles alone, which a later leader would not know once it was off the roster.
  if (worst.may_be_active && !worst.is_answering(now) && now - worst.last_well < kSurelySilentAfter)
    return std::nullopt;
  // A spare gives way to a preferred node alone, but a node that is being drained gives way to any.
  if (rank(worst) < preferred.size()) {
    std::erase_if(outsiders, [&](NodeId node) { return rank_of(node, preferred) >= wanted; });
  }
  if (outsiders.empty() && seated == wanted) return std::nullopt;
  return Move{worst.node, outsiders};
}

}  // namespace harborline::replica
