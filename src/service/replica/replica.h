#pragma once

#include <algorithm>
#include <set>
#include <span>
#include <utility>
#include <variant>

#include "replica/disk_queue.h"
#include "replica/download.h"
#include "replica/download_pace.h"
#include "replica/lineage.h"
#include "replica/panel.h"
#include "replica/roles.h"
#include "replica/status.h"
#include "replica/timing.h"
#include "replica/tolerance.h"
#include "replica/unrest.h"

namespace harborline::replica {

// What all the replicas of one node share.
struct Context {
  NodeId self;
  Environment& environment;
  DiskQueue disk;
  Instant started;
  Instant now;
  bool retiring = false;
  Duration quickest_quorum = kLate;  // Of the commits that it has led, if any was quicker.
  DownloadPace pace{};
  Panel panel{};  // By the cluster file.
  Instant catch_up_on_marks_at = Instant::max();

  bool is_on_panel() const { return std::ranges::binary_search(panel, self); }
};

// One node's part in one region's register. spec/register.pml models its safety rules. Each group of private
// functions is in the file that heads it.
class Replica {
 public:
  Replica(Context& context, StoredReplica stored);

  void receive(NodeId from, const pb::Message& message);
  void hear_part(NodeId from);
  void synced();
  void on_read(const DiskRead& read, Changes found);
  void disk_failed();
  void link_lost(NodeId peer);
  void suspect_leader(int unanswered = 0);
  // The cluster file gives the region to this node, which looks for it if it knows nothing of it.
  void expect();
  void placement_changed();
  void started_from_old_placement();
  // From the rest of the panel.
  void catch_up_on_marks();
  void retire();
  std::string vouch(VouchRecord record);
  void tick();
  Instant deadline() const;
  const Download& download() const { return download_; }
  // It is this replica's turn, of those whose downloads have a rank.
  void ask_for_slices();

  std::optional<Epoch> serving_epoch() const;
  const State& state() const { return copy_.state(); }
  std::optional<ByteView> fetch(const Key& key);
  const std::map<VehicleId, std::uint32_t>& parked_flags() const { return copy_.parked_flags(); }
  const pb::Lineage& lineage() const { return lineage_; }
  bool can_propose() const;
  void propose(Changes changes, Bytes coded);
  bool has_pending() const;
  bool has_published() const;
  void hasten_publishing();
  bool wants_draft(Instant now) const;
  void draft(const Changes& changes);
  const State& drafted() const { return draft_.entries; }
  Instant last_commit_started() const;
  Instant last_confirmed() const;
  Instant led_until() const;
  Instant others_led_until() const;
  void renew_epoch();
  std::span<const Peer> peers() const;
  std::span<const Peer> all_peers() const;
  bool follows(NodeId leader) const { return is_active_follower() && leader_ == leader; }
  bool is_stranded(Instant now) const;
  const Unrest& unrest() const { return unrest_; }
  bool is_in_every_quorum() const { return membership().voters().size() <= 2; }
  std::vector<NodeId> passed_over() const;

  std::optional<Route> route() const;
  std::optional<ReplicaStatus> status(Instant now) const;
  // Differs whenever the serving epoch, the route or the progress of proposals does.
  auto visible_state() const {
    return std::tuple(role_.index(), leader_, leader_epoch_, roster_.generation, roster_.nodes.size(),
                      commits_, can_propose(), has_published(), is_active_follower());
  }

 private:
  // It leaves once the disk has what it says.
  struct Deferred {
    NodeId to;
    pb::Message::BodyCase kind;
    Bytes message;
  };
  // The promise that this replica has made in this life, and still stands by.
  struct Granted {
    NodeId to;
    std::uint64_t nonce;
  };
  // The last patch that went with a promise.
  struct Patched {
    std::uint64_t nonce = 0;
    Instant again_at = Instant::min();
  };
  struct Upload {
    std::shared_ptr<const SlicedCopy> copy;
    Instant until;
  };
  struct Vouching {
    VouchRecord record;
    Instant decide_at;
  };
  struct Draft {
    Version base;
    State entries;
  };
  using Promises = std::vector<const Standing::Promise*>;

  // replica.cpp: rosters, the disk and the wire.
  void learn(const Roster& roster);
  void begin_life();
  void dispatch(const Sender& sender, const pb::Message& message);
  void on_invite(NodeId from);
  std::optional<Version> version() const;
  Membership membership() const { return membership_.updated(roster_); }
  bool knows_no_member() const;
  std::vector<NodeId> other_members() const;
  bool is_sole_member() const { return membership_.voters() == std::vector{context_.self}; }
  std::vector<NodeId> outsiders() const;
  std::vector<NodeId> awaited_outsiders() const;
  void offer_since(std::optional<Version> base, NodeId to, pb::Patch& patch);
  bool adopt(const pb::Patch& patch);
  pb::Header header() const;
  void store(Changes changes = {}, bool wipe = false, ByteView coded = {});
  void store_commit();
  bool is_synced() const { return context_.disk.is_synced(last_write_); }
  Bytes sign(pb::Message& message) const;
  void send(NodeId to, pb::Message message);
  void send_once_synced(NodeId to, pb::Message message);
  void send_roster(NodeId to);
  void refuse(NodeId to, Epoch epoch);
  Sender self() const;

  // sitting.cpp
  std::vector<NodeId> panel_nodes(const pb::Lineage& lineage) const;
  // The same question is not repeated within the gap.
  void ask_panel(const std::vector<NodeId>& nodes, pb::Marks marks, Duration gap);
  void send_question(const std::vector<NodeId>& nodes, const pb::Marks& marks);
  void on_question(NodeId from, const pb::Question& question);
  void keep_marks(const pb::Marks& marks);
  void on_answer(NodeId from, const pb::Question& answer);
  void compare_marks();

  // chartering.cpp
  bool is_past_era(const pb::Lineage& lineage) const;
  pb::Marks claim(std::uint64_t nonce) const;
  bool is_granted(const Standing& standing, const Promises& promises, std::uint32_t round) const;
  bool has_heard_panel(const pb::Lineage& lineage) const;
  bool has_waited_for_panel(std::span<const Vote> votes, std::optional<Instant>& since);
  bool has_copy_of_roster() const;
  std::optional<Epoch> await_panel(std::span<const Vote> votes, std::optional<Instant>& since);
  bool may_restart_from(const pb::Lineage& lineage) const;
  bool should_make_way_for_restart(const Standing& standing, std::span<const Vote> votes,
                                   const pb::Lineage& lineage);
  bool is_changing() const { return !membership_.next.empty() || lineage_.has_next_charter(); }
  bool is_wide(std::vector<Vote> votes) const;
  bool is_enough_of_panel(std::size_t nodes) const;
  Panel living_panel() const;
  void fall_back_on_panel(const Leading& leading, pb::Marks marks);
  bool could_publish(const Leading& leading, const std::vector<Vote>& answering);
  bool publish(const Leading& leading, Version version);  // False until that is done.
  bool is_publishing(const Leading& leading) const;
  void publish_records(Leading& leading);
  bool lacks_charter() const;
  void renew_charter(Leading& leading);
  void complete_change(Leading& leading);
  std::optional<Epoch> heed_panel(const Leading& leading);

  // copying.cpp
  std::shared_ptr<const SlicedCopy> sliced_copy();
  void offer_whole(NodeId to, pb::Patch& patch);
  void keep_upload(NodeId to);
  void on_want(NodeId from, const pb::Want& want);
  void on_manifest(NodeId from, pb::Message message);
  void use_own_slices();
  void on_slice(NodeId from, const std::string& slice);
  void take_downloads();
  bool downloads_from_leader() const;
  void expire_copies();
  Instant copies_deadline() const;

  // shelving.cpp
  bool fetch_since(std::optional<Version> base);  // False until offer_since may be called.
  void send_rescue();
  void on_partial_rescue(const pb::Patch& patch);
  void complete_rescue();
  void shelve_later();
  void shelve();

  // leaving.cpp
  Knowledge knowledge() const { return {lineage_, committed_, version(), unchanged_since_}; }
  Loss loss_under(const pb::Lineage& lineage) const { return loss_in(lineage, knowledge()); }
  void give_up_copy(Loss loss, const Changes& kept = {});
  void disown_lone_history();
  void disown_history();
  void leave();
  bool is_leaving() const;
  void tick(Out& out);
  void on_farewell(const Sender& sender, const pb::Header& left);
  void own_to_loss(const std::string& witness, Epoch known_to_it = {});
  void begin_doubt(bool is_loss_known, Changes& opening);
  void on_release(const pb::Release& release);

  // remains.cpp
  std::optional<std::set<Key>> unsure_records() const;
  void note_records(const Changes& changes);
  void keep_remains(Loss loss, const Changes& kept);
  void turn_to_next_remains();
  void offer_remains();
  bool is_merged(const pb::Remains& remains);
  void on_remains(NodeId from, const pb::Remains& remains);
  void on_merged(std::uint64_t id);

  // following.cpp
  Following& follow(NodeId leader, Epoch epoch);
  void lose_leader(Duration stand_delay = {});
  void hear_leader(NodeId leader, const pb::Alive& alive);
  void on_append(NodeId from, const pb::Append& append);
  Loss accept(const pb::Append& append);
  bool is_active_follower() const;
  void on_doubt(Following& following, const Sender& sender, const pb::Doubt& doubt);
  void probe(Following& following, bool tell_others);
  pb::Doubt own_doubt(const Following& following) const;
  void send_doubt(NodeId to, const Following& following);
  void consider_standing(Following& following);
  std::vector<NodeId> unheard_outsiders() const;
  Duration wait_for(const std::vector<NodeId>& outsiders) const;
  Duration forbearance() const;
  Duration backoff(const Following& following) const;
  Instant end_of_backoff(const Following& following, Instant agreed_at) const;
  Duration deference(const Following& following, const pb::Doubt& own) const;

  // election.cpp
  void stand(Epoch above, std::string_view why, Changes opening = {}, bool is_by_majority = false);
  void restart_by_majority(Epoch above);
  void tick(Standing& standing);
  void ask_for_promise(const Standing& standing, NodeId node);
  void withdraw();
  Instant last_append_of(NodeId node);
  void note_question(NodeId leader, bool far);
  void on_prepare(const Sender& sender, const pb::Prepare& prepare);
  void on_promise(Standing& standing, const Sender& sender, const pb::Promise& promise);
  void count_promises(Standing& standing, bool is_news);
  const pb::Patch* newest_patch(const Promises& promises) const;
  Membership membership_after(const Promises& promises) const;
  const pb::Lineage& lineage_after(const Promises& promises) const;
  std::optional<pb::Lineage::Ground> ground_of(const Standing& standing, const Promises& promises) const;
  void ask_for_grant(const Standing& standing, Duration gap);
  bool awaits_panel(const Standing& standing, const Promises& promises);
  void win(Standing standing, const Promises& promises, pb::Lineage::Ground ground);
  void on_refusal(NodeId from, const pb::Refusal& refusal);

  // leading.cpp
  Leading& lead(Changes opening);
  void seat_peers(Leading& leading);
  Duration quorum_time(const Leading& leading) const;
  Duration slowed_by(const Leading& leading) const;
  Duration late_after(const Leading& leading) const;
  void rank_peers(Leading& leading) const;
  void start_commit(Leading& leading, bool proposed);
  void write_record(Changes changes);
  void progress(Leading& leading);
  void replicate(Leading& leading);
  void ask(Leading& leading, Peer& peer, bool with_changes);
  void count_acks(Leading& leading);
  std::vector<Vote> votes_of_the_level(const Leading& leading) const;
  bool stands_again(Leading& leading);
  void on_ack(Leading& leading, const Sender& sender, const pb::Ack& ack);
  void on_doubt(Leading& leading, const Sender& sender, const pb::Doubt& doubt);
  void describe(const Leading& leading, NodeId follower, pb::Alive& alive) const;
  bool is_idle(const Leading& leading, Instant now) const;
  Instant next_pulse(const Leading& leading) const;
  Instant deadline(const Leading& leading) const;

  // polling.cpp
  Instant next_poll(const Leading& leading) const;
  void poll(Leading& leading);
  void on_poll(NodeId from, const pb::Poll& poll);
  void on_echo(Leading& leading, const Sender& sender, const pb::Poll& echo);
  void count_echoes(Leading& leading, Instant sent, bool far);
  void confirm(Leading& leading, Instant sent, bool far) const;

  // drafting.cpp
  void on_draft(const pb::Patch& patch);
  Changes take_draft();

  // governing.cpp
  void govern(Leading& leading);
  void plan(Leading& leading);
  void abandon_handover(Leading& leading);
  void call_roll(Leading& leading, std::optional<Peer> joining);
  void try_change(Leading& leading);
  void commit_membership(Leading& leading, Membership membership, Changes changes = {});

  // vouching.cpp
  void on_vouch(NodeId from, VouchRecord record);
  void start_vouching(VouchRecord record);
  void on_rescue(const pb::Patch& patch);
  void decide_vouch(VouchRecord record);
  std::string found_afresh(VouchRecord record);
  void leap_over(Epoch highest);
  Leading& lead_on_word(VouchRecord record, bool is_afresh, Changes opening);
  bool awaits_grant(Leading& leading);
  void raise_fence(Epoch fence);
  Changes vouch_for_own_copy(VouchRecord record) const;
  bool is_fenced() const { return copy_.version().epoch < fence_; }
  bool is_served(Instant now) const;
  bool has_lease(NodeId passed_over) const;
  Changes forget_the_silenced(const Leading& leading) const;

  // status.cpp
  void describe(const Following& following, ReplicaStatus& status) const;
  void describe(const Leading& leading, Instant now, ReplicaStatus& status) const;
  std::string name(NodeId node) const { return context_.environment.node_name(node); }
  std::string names(const std::vector<NodeId>& nodes) const;
  void note(std::string_view event) const { context_.environment.note(region_, event); }

  Context& context_;
  RegionId region_;
  std::vector<NodeId> preferred_;
  Epoch fence_ = context_.environment.fence(region_);

  // What the disk has, or will have once `last_write_` is done.
  bool has_copy_ = false;
  Epoch promise_{};
  Membership membership_;
  pb::Lineage lineage_;
  pb::Committed committed_;
  Copy copy_;
  Version unchanged_since_;  // Takeovers and changes of membership since have left the record as it was.
  Version decided_in_;       // The last to bring a flag or a decision.
  std::optional<std::set<Key>> unsure_;  // As in a LostCopy, until that version is committed.
  pb::Remains remains_;
  std::vector<Bytes> later_remains_;  // Pages that no header has yet.
  pb::Marks marks_;                   // As a node of the panel.
  WriteId last_write_{};
  std::optional<Version> unmarked_;  // The disk has it, and should say that it is committed once it is.
  std::shared_ptr<const DiskWrite> superseded_;  // For the next write.
  std::vector<Deferred> deferred_;               // At most one of each kind for each node.
  std::set<std::optional<Key>> reads_;           // That the disk has yet to answer.
  Instant shelve_at_ = Instant::max();
  Instant offer_remains_at_ = Instant::max();
  bool owes_rescue_ = false;
  std::optional<pb::Patch> partial_rescue_;  // It waits for this replica's parked dossiers.

  Hearing hearing_;
  Instant compare_marks_at_ = Instant::max();
  Duration compare_marks_gap_{};

  Download download_;
  std::map<NodeId, Upload> uploads_;
  std::weak_ptr<const SlicedCopy> last_sliced_;

  std::uint64_t life_ = 0;
  Recovery recovery_ = Recovery::kBlank;
  std::variant<Out, Following, Standing, Leading> role_;
  Roster roster_;                  // The newest heard of, which may be ahead of the copy's.
  std::set<NodeId> consulted_;     // They have spoken since this process started, and knew no newer roster.
  std::set<NodeId> failed_links_;  // To preferred nodes, since this process started.
  std::map<NodeId, std::uint64_t> generations_;  // Of the roster that each knew when it last spoke.
  std::optional<NodeId> leader_;
  Epoch leader_epoch_{};
  Instant leader_since_;
  Instant leader_heard_;
  Instant leader_spoke_;                    // Anything at all, as a candidate too.
  std::optional<Instant> leaders_part_at_;  // Of a message that has yet to end.
  bool standby_ = false;
  Tolerance tolerance_;
  Unrest unrest_;
  // Members that were silent when this replica last led or was handed the lead, and have been since. Their
  // absence goes on counting.
  std::map<NodeId, Instant> absent_since_;
  std::map<NodeId, Instant> appended_at_;  // The last Append of each, here or at one that has promised.
  std::optional<Granted> granted_;
  Patched patched_;
  Draft draft_;
  std::optional<Vouching> vouching_;
  Duration stand_backoff_{};
  Epoch outbid_by_{};  // It may be a newcomer's promise, which no endorsement tells of.
  std::uint64_t commits_ = 0;
};

}  // namespace harborline::replica
