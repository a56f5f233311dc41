#pragma once

#include <absl/container/btree_set.h>

#include <map>
#include <memory>
#include <span>
#include <string>

#include "base/state.h"
#include "base/time.h"
#include "model/restart.h"
#include "model/route.h"
#include "replica/disk.h"
#include "replica/environment.h"
#include "replica/placement.h"
#include "replica/slices.h"
#include "replica/status.h"
#include "replica/unrest.h"

namespace harborline::replica {

class Replica;
struct Context;

// The disk of a founding member, at a region's one first start. members[0] will lead.
StoredReplica genesis(RegionId region, const std::vector<NodeId>& members);

// One node's fenced registers: commits, takeover, recovery, membership and healing. No I/O and no clock.
class Registers {
 public:
  // `expected` lists the regions that the cluster file gives this node, whether or not its disk has them.
  Registers(NodeId self, std::vector<StoredReplica> disk, const std::vector<RegionId>& expected,
            Environment& environment, Instant now);
  ~Registers();

  // `region` must be one that preferred_nodes knows.
  void receive(NodeId from, RegionId region, ByteView message, Instant now);
  // A long message is arriving, and the sender's next ones wait behind it.
  void hear_part(NodeId from, RegionId region, Instant now);
  void synced(WriteId through, Instant now);
  void on_read(const DiskRead& read, Changes found, Instant now);
  // No write will complete again. This node's replicas step aside.
  void disk_failed(std::string_view cause, Instant now);
  // The link broke or was refused, so messages to it may be lost.
  void link_lost(NodeId peer, Instant now);
  // A client got no answer from the region's leader.
  // `unanswered` is how many probes the caller's own evidence is worth.
  void suspect_leader(RegionId region, Instant now, int unanswered = 0);
  // preferred_nodes or a fence has changed.
  void placement_changed(const std::vector<RegionId>& expected, Instant now);
  // What preferred_nodes gave at first was out of date even then.
  void started_from_old_placement(Instant now);
  // The process is about to stop: hand over every leadership, and take no more.
  void retire(Instant now);
  // An operator's word that the disks within reach may stand in for those that are gone. Returns what was
  // done, or throws Error saying why not. Unless it is forced, the region waits for most of the panel.
  std::string vouch(RegionId region, const std::string& by, const std::string& reason, Now now,
                    bool is_forced = false);
  void tick(Instant now);
  Instant next_deadline() const;

  // Regions whose leading(), route(), can_propose() or has_published() has changed, or that have committed,
  // since the last call.
  std::vector<RegionId> take_changed();

  // The epoch that this node has committed and may serve under. It lasts through a lost majority, until the
  // node hears of a higher epoch or hands over.
  std::optional<Epoch> leading(RegionId region) const;
  // While leading: the state, pending changes included. None is pending when an epoch's service begins.
  const State& state(RegionId region) const;
  // While leading: a parked dossier's value, which is empty if there is none. Nothing while it is being read.
  std::optional<ByteView> fetch(RegionId region, const Key& key);
  // While leading: the open flags of each parked dossier that has any.
  const std::map<VehicleId, std::uint32_t>& parked_flags(RegionId region) const;
  // While leading.
  Restart latest_restart(RegionId region) const;
  // While leading: whether propose may be called now.
  bool can_propose(RegionId region) const;
  // Starts a commit, which waits for a quorum to store it. Empty changes are a heartbeat: a
  // sole member commits one at once. A host with nothing to do need not propose at all.
  // `coded` goes unread to the disks of those members that take this proposal by itself.
  void propose(RegionId region, Changes changes, Instant now, Bytes coded = {});
  // While leading: the last proposal is not yet committed. If the epoch ends first, its fate is
  // unknown, so look at leading() before this.
  bool has_pending(RegionId region) const;
  // While leading: whether every flag, decision and entry of the audit would outlast a restart by a bare
  // majority with an old disk. That follows their commit, or some seconds after a takeover unless hastened.
  bool has_published(RegionId region) const;
  void hasten_publishing(RegionId region, Instant now);
  // While leading: whether the pending commit has waited so long for disks that draft should be called.
  bool wants_draft(RegionId region, Instant now) const;
  // New values that a successor may commit after the pending commit, each with or without the others.
  void draft(RegionId region, const Changes& changes, Instant now);
  const State& drafted(RegionId region) const;  // Since the last proposal.
  // While leading: when the latest committed write was sent.
  Instant last_commit_started(RegionId region) const;
  // While leading: no later epoch had a quorum then. It runs ahead of commits that wait for slow disks.
  Instant last_confirmed(RegionId region) const;
  // While leading: any successor will take it to have led until then, which may be yet to come.
  Instant led_until(RegionId region) const;
  // While leading: the same of the members that may still take themselves for the leader.
  Instant others_led_until(RegionId region) const;
  // While leading: takes over afresh, for a new epoch.
  void renew_epoch(RegionId region, Instant now);
  // While leading: what is known of the active followers.
  std::span<const Peer> peers(RegionId region) const;
  std::span<const Peer> all_peers(RegionId region) const;  // The standbys too.
  // While leading: former members that were left out of reach, and may still be answering vehicles.
  std::vector<NodeId> passed_over(RegionId region) const;

  // Whether this node's replica is an active follower that has recovered, and takes that node for its leader.
  bool follows(RegionId region, NodeId leader) const;
  // Whether it has no leader, and has had long enough to elect one.
  bool is_stranded(RegionId region, Instant now) const;
  // The region has so few members that none can commit without this one.
  bool is_in_every_quorum(RegionId region) const;
  Unrest unrest(RegionId region) const;

  // Nothing if this node has no replica of the region.
  std::optional<Route> route(RegionId region) const;
  std::vector<ReplicaStatus> status(Instant now) const;

 private:
  struct Slot;

  Slot& open(StoredReplica stored);
  const Replica* find(RegionId region) const;
  void mark_changed(Slot& slot);
  void note_download(Slot& slot);
  Instant next_download() const;
  // Every call that may change a replica goes through these, which note its deadline and what changed.
  void act(Slot& slot, const auto& action);
  void act(RegionId region, Instant now, const auto& action);
  void act_on_all(Instant now, const auto& action);

  std::unique_ptr<Context> context_;
  std::map<RegionId, std::unique_ptr<Slot>> slots_;
  std::vector<RegionId> changed_;
  // Exact, since most deadlines are put off before they come, and waking for one costs more than moving it.
  absl::btree_set<std::pair<Instant, RegionId>> deadlines_;
  absl::btree_set<std::pair<DownloadRank, RegionId>> downloads_;  // Those that wait for a turn.
  int downloads_asking_ = 0;
};

}  // namespace harborline::replica
