#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "host/context.h"
#include "host/dial_window.h"
#include "host/stoppages.h"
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

  // The region's leader has sent this node something.
  void heard(RegionId region, Epoch epoch, NodeId leader);
  void learn(NodeId from, const Route& route, Instant now);
  void link_lost(NodeId peer);
  // Tells the regions around a new leader's where it is.
  void announce(RegionId region);

  // Keeps up the link between a region's followers, which nothing else uses until a takeover.
  void greet_other_followers(const Route& route);

  // Asks after silent leaders, and returns when it next may.
  Instant probe(Instant now);
  Stoppages& stoppages() { return stoppages_; }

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

  Known& known(RegionId region);
  void answered(Known& entry);
  void search(const Route& best, std::uint32_t unanswered_probes, Instant now);
  void ask_strangers(Known& entry, std::vector<NodeId>& asked, Instant now);

  Context& context_;
  const replica::Registers& registers_;
  absl::btree_map<RegionId, Known> known_;
  absl::btree_set<RegionId> unanswered_;
  DialWindow dials_;
  Stoppages stoppages_;
  Instant next_look_;
};

}  // namespace harborline::host
