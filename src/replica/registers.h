#pragma once

#include <functional>
#include <string>

#include "base/state.h"
#include "base/time.h"
#include "model/route.h"
#include "replica/disk.h"
#include "replica/status.h"

namespace harborline::replica {

// What the registers ask of their surroundings. No call may re-enter them.
class Environment {
 public:
  virtual ~Environment() = default;

  // Ordered while a link lasts, and lost when it breaks.
  virtual void send(NodeId to, RegionId region, Bytes message) = 0;
  // Writes complete in order, each by a later call of Registers::synced or disk_failed.
  virtual void write(DiskWrite write) = 0;
  virtual std::uint64_t random() = 0;
  // The nodes that should hold the region, best first: its leader, two followers, and then spares.
  virtual std::vector<NodeId> preferred_nodes(RegionId region) = 0;
  // Something that an operator would want in the node's log.
  virtual void note(RegionId region, std::string_view event) = 0;
};

// The disk of a founding member, at a region's one first start. members[0] will lead.
StoredReplica genesis(RegionId region, const std::vector<NodeId>& members);

// One node's fenced registers: commits, takeover, recovery, membership and healing. No I/O and no clock.
class Registers {
 public:
  // `expected` lists the regions that the cluster file gives this node, whether or not its disk has them.
  Registers(NodeId self, std::vector<StoredReplica> disk, const std::vector<RegionId>& expected,
            Environment& environment, Instant now);

  void receive(NodeId from, RegionId region, ByteView message, Instant now);
  void synced(WriteId through, Instant now);
  // No write will complete again. This node's replicas step aside.
  void disk_failed(std::string_view cause, Instant now);
  // The link broke or was refused, so messages to it may be lost.
  void link_lost(NodeId peer, Instant now);
  // A client got no answer from the region's leader.
  void suspect_leader(RegionId region, Instant now);
  // preferred_nodes has changed.
  void placement_changed(const std::vector<RegionId>& expected, Instant now);
  // The process is about to stop: hand over every leadership, and take no more.
  void retire(Instant now);
  // An operator's word that the disks within reach may stand in for those that are gone. Returns what was
  // done, or throws Error saying why not.
  std::string vouch(RegionId region, const std::string& by, const std::string& reason, Now now);
  void tick(Instant now);
  Instant next_deadline() const;

  // Regions whose leading(), route() or has_pending() has changed since the last call.
  std::vector<RegionId> take_changed();

  // The epoch that this node has committed and may serve under. It lasts through a lost majority, until the
  // node hears of a higher epoch or hands over.
  std::optional<Epoch> leading(RegionId region) const;
  // While leading: the state, pending changes included. None is pending when an epoch's service begins.
  const State& state(RegionId region) const;
  // While leading: whether propose may be called now.
  bool can_propose(RegionId region) const;
  // Starts a commit. Empty changes are a heartbeat, which needs no disk.
  void propose(RegionId region, Changes changes, Instant now);
  // The last proposal is not yet synced on a majority.
  bool has_pending(RegionId region) const;
  // While leading: when the latest committed write was sent.
  Instant last_commit_sent(RegionId region) const;
  // While leading: takes over afresh, for a new epoch.
  void renew_epoch(RegionId region, Instant now);

  // Nothing if this node has no replica of the region.
  std::optional<Route> route(RegionId region) const;
  std::vector<ReplicaStatus> status(Instant now) const;
};

}  // namespace harborline::replica
