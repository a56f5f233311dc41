#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "host/context.h"
#include "host/dial_window.h"
#include "host/lines.h"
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
      : context_(context), registers_(registers), dials_(context.driver), lines_(context) {}

  // With the members that take part in every round: no standby.
  Route route(RegionId region);
  // To the region's leader, as best known.
  void send(RegionId region, const peer::Message& message, Delivery delivery, Instant now);
  // The same, but by way of a member if the link to the leader is broken or slow, and the member's is not.
  // Only a steady stream is worth the questions that find a slow one.
  void post(RegionId region, const peer::Message& mail, Delivery delivery, Instant now,
            bool is_stream = false);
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
  Lines& lines() { return lines_; }
  Stoppages& stoppages() { return stoppages_; }

 private:
  struct Known {
    Route route;
    Instant last_sent;
    Instant next_probe;
    std::uint32_t unanswered_probes = 0;
    Instant replica_heard{-1h};
    Instant next_trip;
    absl::flat_hash_map<NodeId, Instant> named_by;  // When each other node last named that leader.
    std::size_t next_linked = 0;                    // In the list of nodes, as is the next.
    std::size_t next_unlinked = 0;
  };

  Known& known(RegionId region);
  void answered(Known& entry);
  std::optional<NodeId> next_hop(const Route& best, Instant now);
  void time_lines(const Route& best, Instant now);
  void search(const Route& best, std::uint32_t unanswered_probes, Instant now);
  void ask_strangers(Known& entry, std::vector<NodeId>& asked, Instant now);

  Context& context_;
  const replica::Registers& registers_;
  absl::btree_map<RegionId, Known> known_;
  absl::btree_set<RegionId> unanswered_;
  DialWindow dials_;
  Lines lines_;
  Stoppages stoppages_;
  Instant next_look_;
};

}  // namespace harborline::host
