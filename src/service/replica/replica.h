#pragma once

#include <algorithm>
#include <span>
#include <utility>

#include "replica/disk_queue.h"
#include "replica/roles.h"
#include "replica/status.h"
#include "replica/tolerance.h"

namespace harborline::replica {

// What all the replicas of one node share.
struct Context {
  NodeId self;
  Environment& environment;
  DiskQueue disk;
  Instant started;
  Instant now;
  bool retiring = false;
};

// One node's part in one region's register. spec/register.pml models its safety rules. Each group of private
// functions is in the file that heads it.
class Replica {
 public:
  Replica(Context& context, StoredReplica stored);

  void receive(NodeId from, Message message);
  void synced();
  void disk_failed();
  void link_lost(NodeId peer);
  void suspect_leader();
  // The cluster file gives the region to this node, which looks for it if it knows nothing of it.
  void expect();
  void placement_changed();
  void retire();
  std::string vouch(VouchRecord record);
  void tick();
  Instant deadline() const;

  std::optional<Epoch> serving_epoch() const;
  const State& state() const { return copy_.state(); }
  bool can_propose() const;
  void propose(Changes changes);
  bool has_pending() const;
  Instant last_commit_started() const;
  void renew_epoch();
  std::span<const Peer> peers() const { return std::get<Leading>(role_).peers; }
  bool follows(NodeId leader) const { return std::holds_alternative<Following>(role_) && leader_ == leader; }
  bool is_stranded(Instant now) const;

  std::optional<Route> route() const;
  std::optional<ReplicaStatus> status(Instant now) const;
  // Differs whenever the serving epoch, the route or the progress of proposals does.
  auto visible_state() const {
    return std::tuple(role_.index(), leader_, leader_epoch_, roster_.generation, roster_.seats.size(),
                      commits_, can_propose());
  }

 private:
  // It leaves once the disk has what it says.
  struct Held {
    NodeId to;
    std::size_t kind;
    Bytes message;
  };
  // A Patch, with the keys that go with it.
  struct Offer {
    Patch patch;
    std::vector<Key> keys;
  };
  struct Granted {
    NodeId to;
    std::uint64_t nonce;
    Epoch epoch;
    Instant at;
  };

  // replica.cpp: rosters, the disk and the wire.
  void learn(const Roster& roster);
  void leave();
  void dispatch(NodeId from, Message message);
  void on_invite(NodeId from);
  std::optional<Version> version() const;
  Offer offer_since(std::optional<Version> base) const;
  bool adopt(const Patch& patch, Changes changes);
  void store(Changes changes = {}, bool wipe = false);
  void store_header_alone() { store({}, true); }
  bool is_synced() const { return context_.disk.is_synced(last_write_); }
  void send(NodeId to, const Body& body, const std::vector<Key>& keys = {});
  void send_once_synced(NodeId to, const Body& body, const std::vector<Key>& keys = {});
  Fitness fitness() const;

  // recovery.cpp
  Recovering& start_recovery();
  void tick(Recovering& recovering);
  void inquire(Recovering& recovering);
  void on_inquiry(NodeId from, const Inquiry& inquiry);
  void on_answer(Recovering& recovering, NodeId from, const Answer& answer, Changes changes);
  void advance_recovery(Recovering& recovering);
  enum class Obstacle : std::uint8_t { kNone, kUnheard, kBlanks, kNoCopy, kNotAdmitted };
  Obstacle obstacle(const Recovering& recovering) const;
  std::vector<NodeId> unheard(const Recovering& recovering) const;
  std::vector<NodeId> blanks(const Recovering& recovering) const;
  std::optional<Version> version_at(const Recovering& recovering, NodeId node) const;
  std::optional<NodeId> newest_copy(const Recovering& recovering) const;
  Epoch highest_promise(const Recovering& recovering) const;
  Generation settled() const;

  // vouching.cpp
  void start_vouching(VouchRecord record);
  void decide_vouch(Recovering& recovering, VouchRecord record);
  bool is_served(Instant now) const;

  // following.cpp
  Following& follow(NodeId leader, Epoch epoch);
  void lose_leader(Duration stand_delay = {});
  void hear_leader(NodeId leader, Epoch epoch, bool stalled, Duration quiet_for);
  void on_append(NodeId from, const Append& append, Changes changes);
  void on_doubt(Following& following, NodeId from, const Doubt& doubt);
  enum class Tell : std::uint8_t { kEveryVoter, kLeaderAlone };
  void start_doubting(Following& following, Tell whom);
  void probe(Following& following, Tell whom = Tell::kEveryVoter);
  Doubt own_doubt(const Following& following) const;
  void consider_standing(Following& following);

  // election.cpp
  void stand(Epoch above, std::string_view why);
  void tick(Standing& standing);
  void withdraw();
  void on_prepare(NodeId from, const Prepare& prepare);
  void on_promise(NodeId from, const Promise& promise, Changes changes);
  void on_refusal(NodeId from, const Refusal& refusal);

  // leading.cpp
  Leading& lead(Changes first_changes = {});
  void seat_peers(Leading& leading);
  void start_commit(Leading& leading, bool proposed);
  void write_version(Changes changes);
  void progress(Leading& leading);
  void replicate(Leading& leading, Peer& peer);
  void on_ack(Leading& leading, NodeId from, const Ack& ack);
  void on_resign(Leading& leading, NodeId from);
  bool is_stalled(const Leading& leading) const;
  Instant deadline(const Leading& leading) const;

  // governing.cpp
  void govern(Leading& leading);
  void plan(Leading& leading);
  void abandon_handover(Leading& leading);
  bool try_replacement(Leading& leading, const Replacement& replacement);
  void commit_membership(Leading& leading, Membership membership);

  // status.cpp
  void describe(const Recovering& recovering, ReplicaStatus& status) const;
  void describe(const Leading& leading, Instant now, ReplicaStatus& status) const;
  std::string name(NodeId node) const { return context_.environment.node_name(node); }
  std::string names(const std::vector<NodeId>& nodes) const;
  void note(std::string_view event) const { context_.environment.note(region_, event); }

  Context& context_;
  RegionId region_;
  std::vector<NodeId> preferred_;

  // What the disk has, or will have once `last_write_` is synced.
  bool blank_ = true;
  bool has_copy_ = false;
  Epoch promise_{};
  Membership membership_;
  Copy copy_;
  WriteId last_write_{};
  std::vector<Held> held_;  // At most one of each kind for each node.

  std::variant<Out, Recovering, Following, Standing, Leading> role_;
  Roster roster_;  // The newest heard of, which may be ahead of the copy's.
  Generation committed_generation_ = 0;
  std::optional<NodeId> leader_;
  Epoch leader_epoch_{};
  Instant leader_heard_;
  Tolerance tolerance_;
  // Members that were silent when this replica last led, and have been since. Their absence goes on counting.
  std::map<NodeId, Instant> absent_since_;
  std::optional<Granted> granted_;
  Duration stand_backoff_{};
  std::uint64_t commits_ = 0;
};

}  // namespace harborline::replica
