#include "cluster/stray.h"

namespace harborline::cluster {
namespace {

// A vehicle that still has the wrong key after this long has had time to hear the last notice.
constexpr Duration kVisitLasts = 200ms;
// For each of a node's own successions. Fewer find a lost vehicle sooner, and cost more vehicles on a lossy
// radio their other seeds.
constexpr std::size_t kVisitsForEach = 3;

}  // namespace

std::vector<wire::Succession> Stray::answer(const Cluster& cluster, const Node& node, Instant now,
                                            std::uint64_t random) {
  if (now >= visit_ends_) {
    visit_ends_ = now + kVisitLasts;
    ++visits_;
  }
  if (node.wide_successions.empty() || visits_ <= kVisitsForEach * node.successions.size()) {
    const auto own = succession_of(cluster, node, random);
    return own ? std::vector{*own} : std::vector<wire::Succession>{};
  }
  if (++unanswered_ < node.wide_successions.size()) return {};
  *this = {};
  return wide_successions_of(cluster, node);
}

}  // namespace harborline::cluster
