#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "host/context.h"
#include "host/dial_window.h"
#include "replica/registers.h"

namespace harborline::host {

// Leaves the leader and its two best placed followers.
Route without_standbys(Route route);

// Finds other regions' leaders. It learns from the mail that passes, and asks only when mail goes unanswered,
// so its work does not grow with the city. A wrong guess costs a hop or a message, and never safety.
class Router {
 public:
  Router(Context& context, const replica::Registers& registers)
      : context_(context), registers_(registers), dials_(context.driver) {}

  // With the members that take part in every round: no standby.
  Route route(RegionId region);
  // To the region's leader, as best known.
  void send(RegionId region, const peer::Message& message, Delivery delivery, Instant now);
  // Asks after the region for a while, unless its leader is heard from first.
  void look_for(RegionId region, Instant now);
  // Whether mail that its sender repeats anyway may go now, or must wait its turn for a link.
  bool may_send_unhurried(RegionId region, DialWindow::Purpose purpose, Instant now);
  // A report, likewise. While the leader stays silent it goes to each other member too, as one may stand in.
  void relay(RegionId region, const peer::Message& report, Instant now);

  // The region's leader has sent this node something.
  void heard(RegionId region, Epoch epoch, NodeId leader);
  void note_farewell(NodeId node, RegionId region, Epoch epoch) {
    farewells_[{node, region}] = {epoch, true};
  }
  // The leader of the epoch before says that the node holds no lease. It may have got one here since.
  void inherit_farewell(NodeId node, RegionId region, Epoch epoch) {
    if (Farewell& known = farewells_[{node, region}]; known.epoch < epoch) known = {epoch, true};
  }
  void note_return(NodeId node, RegionId region, Epoch epoch) { farewells_[{node, region}] = {epoch, false}; }
  // Only the node's own word shows that, or the last leader's. A firewall refuses a connection just as a
  // stopped node's machine does.
  bool has_left(NodeId node, RegionId region, Epoch epoch) const {
    const auto found = farewells_.find({node, region});
    return found != farewells_.end() && found->second.epoch == epoch && found->second.stands;
  }
  void learn(NodeId from, const Route& route, Instant now);
  void link_lost(NodeId peer);
  // Tells the regions around a new leader's where it is.
  void announce(RegionId region);

  // Keeps up the link between a region's followers, which nothing else uses until a takeover.
  void greet_other_followers(const Route& route);

  // Asks after silent leaders, and returns when it next may.
  Instant probe(Instant now);

 private:
  struct Known {
    Route route;
    Instant last_sent;
    Instant next_probe;
    std::uint32_t unanswered_probes = 0;
    Instant replica_heard{-1h};
    std::size_t next_linked = 0;  // In the list of nodes, as is the next.
    std::size_t next_unlinked = 0;
  };

  struct Farewell {
    Epoch epoch{};
    bool stands = false;
  };

  Known& known(RegionId region);
  void answered(Known& entry);
  void search(const Route& best, std::uint32_t unanswered_probes, Instant now);
  void ask_strangers(Known& entry, std::vector<NodeId>& asked, Instant now);

  Context& context_;
  const replica::Registers& registers_;
  absl::btree_map<RegionId, Known> known_;
  absl::btree_set<RegionId> unanswered_;
  absl::btree_map<std::pair<NodeId, RegionId>, Farewell> farewells_;
  DialWindow dials_;
  Instant next_look_;
};

}  // namespace harborline::host
