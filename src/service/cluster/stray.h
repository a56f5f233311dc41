#pragma once

#include "cluster/succession.h"

namespace harborline::cluster {

// A sender that comes to a node with another node's key.
class Stray {
 public:
  // What to tell it, for one datagram. First come the node's own successions. If it still returns, it gets
  // all the wide ones at once, or other nodes' might take the seed that leads here. It gets nothing until it
  // has sent as many datagrams, so that it never draws more than it sends.
  std::vector<wire::Succession> answer(const Cluster& cluster, const Node& node, Instant now,
                                       std::uint64_t random);

 private:
  Instant visit_ends_ = Instant::min();
  std::size_t visits_ = 0;
  std::size_t unanswered_ = 0;
};

}  // namespace harborline::cluster
