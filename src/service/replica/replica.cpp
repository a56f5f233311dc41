// A replica's dispatch, its knowledge of the roster, and its way to the disk and the wire.
#include "replica/replica.h"

#include "base/codec.h"
#include "base/contains.h"
#include "base/error.h"
#include "base/overloaded.h"
#include "replica/timing.h"

namespace harborline::replica {
namespace {

// The other region of a handoff would miss custody's changes, and tracks are made again.
bool would_be_lost_unseen(const Change& change) {
  constexpr std::array kTables{Table::kResident, Table::kHome,    Table::kParked,
                               Table::kOutbox,   Table::kChannel, Table::kWorking};
  return !contains(kTables, change.key.table);
}

}  // namespace

Replica::Replica(Context& context, StoredReplica stored)
    : context_(context), region_(stored.region), preferred_(context.environment.preferred_nodes(region_)) {
  if (const std::optional<pb::Header> header = read_header(stored.header)) {
    recovery_ = header->blank() ? Recovery::kBlank : Recovery::kRecovering;
    has_copy_ = header->has_version();
    promise_ = Epoch{header->promise()};
    membership_ = read(header->membership());
    roster_ = membership_.roster;
    lineage_ = header->lineage();
    committed_ = header->committed();
    remains_ = header->remains();
    marks_ = header->marks();
    fence_ = std::max(fence_, Epoch{marks_.fence()});
    if (header->has_remains()) offer_remains_at_ = context_.now;
    if (header->has_left_for()) {
      roster_ = read(header->left_for());
      role_ = Out{.wake_at = context_.now};
    }
    const Version version = read(header->version());
    if (has_copy_) copy_ = Copy(version, std::move(stored.state));
    leader_epoch_ = version.epoch;
    unchanged_since_ = unchanged_since(*header);
    decided_in_ = header->has_decided_in() ? read(header->decided_in()) : unchanged_since_;
    if (const auto keys = decode<std::vector<Key>>(schema::bytes_in(header->unsure())))
      unsure_.emplace(keys->begin(), keys->end());
    if (has_copy_ && version_in(committed_) < version.record()) unmarked_ = version.record();
  } else if (!stored.header.empty()) {
    note("its stored header is unreadable, so it counts as blank");
  }
  begin_life();
  // The first messages wait for a tick, so that constructing the registers sends nothing.
  if (roster_.has(context_.self)) lose_leader();
}

void Replica::begin_life() {
  life_ = context_.environment.random();
  recovery_ = std::max(recovery_, Recovery::kRecovering);
  granted_.reset();
}

void Replica::receive(NodeId from, const pb::Message& message) {
  if (message.has_question()) return on_question(from, message.question());
  if (message.has_answer()) return on_answer(from, message.answer());
  const Sender sender{from, message.life(), schema::enum_of(message.recovery(), Recovery::kBlank),
                      schema::enum_of(message.fitness(), Fitness::kFailedDisk)};
  if (sender.recovery != Recovery::kRecovered) tolerance_.restarted(from);
  tolerance_.heard(from, context_.now);
  absent_since_.erase(from);
  if (from == leader_) {
    leader_spoke_ = context_.now;
    leaders_part_at_.reset();
  }

  const Roster roster = read(message.roster());
  if (roster.is_newer_than(roster_)) learn(roster);
  if (sender.fitness != Fitness::kFailedDisk) consulted_.insert(from);
  generations_[from] = roster.generation;
  if (auto* leading = std::get_if<Leading>(&role_); leading && roster.is_twin_of(roster_))
    leading->has_twin_roster = true;
  if (message.has_want()) return on_want(from, message.want());
  if (message.has_slice()) return on_slice(from, message.slice());
  // One that is behind will ask again, once it knows whom. An Ack says what is stored, whatever the roster.
  const bool is_behind = roster_.is_newer_than(roster);
  if (is_behind && !message.has_news()) send_roster(from);
  if (!is_behind || message.has_ack()) dispatch(sender, message);
}

void Replica::learn(const Roster& roster) {
  roster_ = roster;
  disown_lone_history();
  if (leader_ && !roster_.has(*leader_)) leader_.reset();
  if (!roster_.has(context_.self)) {
    leave();
    if (rank_of(context_.self, preferred_) < std::min(kMembers, preferred_.size())) expect();
  } else if (std::holds_alternative<Out>(role_) || std::holds_alternative<Leading>(role_)) {
    lose_leader();
  }
}

// Only a joining node's answers come from outside the roster.
void Replica::dispatch(const Sender& sender, const pb::Message& message) {
  auto* following = std::get_if<Following>(&role_);
  auto* standing = std::get_if<Standing>(&role_);
  auto* leading = std::get_if<Leading>(&role_);
  const NodeId from = sender.node;
  if (leading && message.has_ack()) return on_ack(*leading, sender, message.ack());
  if (leading && message.has_echo()) return on_echo(*leading, sender, message.echo());
  if (standing && message.has_promise()) return on_promise(*standing, sender, message.promise());
  if (message.has_manifest()) return on_manifest(from, message.manifest());
  if (message.has_refusal()) return on_refusal(from, message.refusal());
  if (leading && message.has_accept()) {
    leading->accepted = {.node = from, .last_well = context_.now};
    leading->accepted->heard(sender, leading->beat);
    return progress(*leading);
  }
  if (message.has_farewell()) return on_farewell(sender, message.farewell());
  if (message.has_remains()) return on_remains(from, message.remains());
  if (message.has_merged()) return on_merged(message.merged());
  if (message.has_doubt() && std::holds_alternative<Out>(role_)) return send_roster(from);
  if (!roster_.has(from)) return;

  if (message.has_append()) return on_append(from, message.append());
  if (message.has_poll()) return on_poll(from, message.poll());
  if (message.has_draft()) return on_draft(message.draft());
  if (message.has_prepare()) return on_prepare(sender, message.prepare());
  if (message.has_invite()) return on_invite(from);
  if (message.has_vouch()) return on_vouch(from, read(message.vouch()));
  if (message.has_release()) return on_release(message.release());
  if (message.has_rescue()) return on_rescue(message.rescue());
  if (message.has_partial_rescue()) return on_partial_rescue(message.partial_rescue());
  if (message.has_served()) return vouching_.reset();
  if (following && message.has_alive()) return hear_leader(from, message.alive());
  if (following && message.has_doubt()) return on_doubt(*following, sender, message.doubt());
  if (leading && message.has_doubt()) return on_doubt(*leading, sender, message.doubt());
  if (standing && message.has_doubt()) {
    pb::Message reply;
    reply.mutable_alive()->set_epoch(raw(promise_));
    reply.mutable_alive()->set_slow(true);
    reply.mutable_alive()->set_stalled(context_.now - standing->since >= kStall && !download_.has_offers());
    send(from, std::move(reply));
  } else if (following && message.has_handover() && version_in(message.handover()) == version() &&
             copy_.version().epoch == promise_) {
    for (const pb::Absence& absence : message.handover().absences()) {
      const auto node = static_cast<NodeId>(absence.node());
      if (roster_.has(node)) absent_since_[node] = context_.now - absence.silent_ms() * 1ms;
    }
    stand(promise_, fmt::format("{} hands over", name(from)));
  }
}

// The write tries the disk. It also leaves a header, so that the newcomer is not taken for a lost disk.
void Replica::on_invite(NodeId from) {
  const bool able = self().fitness == Fitness::kFit && context_.now - context_.started >= kSteady;
  if (!able || !std::holds_alternative<Out>(role_) || is_leaving() || !is_synced()) return;
  recovery_ = std::min(recovery_, Recovery::kRecovering);
  store();
  pb::Message reply;
  reply.mutable_accept();
  send_once_synced(from, std::move(reply));
}

void Replica::synced() {
  if (!is_synced()) return;
  for (Deferred& deferred : std::exchange(deferred_, {})) {
    if (deferred.kind == pb::Message::kAccept && self().fitness != Fitness::kFit) continue;
    context_.environment.send(deferred.to, region_, std::move(deferred.message));
  }
  if (auto* standing = std::get_if<Standing>(&role_)) return count_promises(*standing, false);
  if (auto* leading = std::get_if<Leading>(&role_)) progress(*leading);
}

// Its doubts tell the others. It goes on saying what it has, which may complete their quorum.
void Replica::disk_failed() {
  deferred_.clear();
  download_ = {};
  granted_.reset();
  vouching_.reset();
  if (std::holds_alternative<Out>(role_)) return;
  note("steps aside, as the disk has failed");
  lose_leader();
}

void Replica::expect() {
  if (knows_no_member() && std::holds_alternative<Out>(role_) && !is_leaving()) lose_leader();
}

void Replica::placement_changed() {
  const std::vector<NodeId> before = std::exchange(preferred_, context_.environment.preferred_nodes(region_));
  raise_fence(context_.environment.fence(region_));
  auto* leading = std::get_if<Leading>(&role_);
  // The last file may have been an old one, and these may know a newer roster.
  if (leading || (has_copy_ && recovery_ != Recovery::kRecovered && roster_.has(context_.self))) {
    for (const NodeId outsider : unheard_outsiders()) {
      if (!contains(before, outsider)) send_doubt(outsider, {});
    }
  }
  if (!leading) return;
  rank_peers(*leading);
  // Until a revoked member has left, a restart may stop the region.
  const auto is_revoked = [this](const Peer& peer) { return context_.environment.is_revoked(peer.node); };
  if (std::ranges::none_of(leading->peers, is_revoked)) return;
  leading->plan_at = context_.now;
  progress(*leading);
}

// It took over without asking the nodes that it now knows of.
void Replica::started_from_old_placement() {
  if (!has_copy_ || !is_sole_member()) return;
  const Recovery before = std::exchange(recovery_, Recovery::kRecovering);
  if (awaited_outsiders().empty()) {
    recovery_ = before;
    return;
  }
  note("started from an old cluster file, so its disk may be old too");
  lose_leader();
}

void Replica::tick() {
  if (context_.now >= shelve_at_) return shelve();
  if (context_.now >= offer_remains_at_) return offer_remains();
  if (context_.now >= compare_marks_at_) return compare_marks();
  if (context_.now >= copies_deadline()) return expire_copies();
  if (vouching_ && context_.now >= vouching_->decide_at) {
    VouchRecord record = std::move(vouching_->record);
    vouching_.reset();
    return decide_vouch(std::move(record));
  }
  std::visit(Overloaded{[this](Out& out) { tick(out); },
                        [this](Following& following) { probe(following, following.probes > 0); },
                        [this](Standing& standing) { tick(standing); },
                        [this](Leading& leading) { progress(leading); }},
             role_);
}

Instant Replica::deadline() const {
  const Instant of_role = std::visit(Overloaded{[this](const Leading& leading) { return deadline(leading); },
                                                [](const auto& role) { return role.wake_at; }},
                                     role_);
  return std::min({of_role, shelve_at_, offer_remains_at_, compare_marks_at_, copies_deadline(),
                   vouching_ ? vouching_->decide_at : Instant::max()});
}

std::optional<Version> Replica::version() const {
  return has_copy_ ? std::optional(copy_.version()) : std::nullopt;
}

// A roster of revoked nodes says only which generations have been used.
bool Replica::knows_no_member() const {
  return std::ranges::all_of(roster_.nodes,
                             [this](NodeId node) { return context_.environment.is_revoked(node); });
}

// A node that knows no member asks the preferred nodes. Members elsewhere find it by themselves.
std::vector<NodeId> Replica::other_members() const {
  std::vector<NodeId> nodes = knows_no_member() ? preferred_ : roster_.nodes;
  nodes.resize(std::min(nodes.size(), kMembers + 1));
  std::erase(nodes, context_.self);
  return nodes;
}

// The preferred nodes that are not members. They may know a newer roster.
std::vector<NodeId> Replica::outsiders() const {
  std::vector<NodeId> nodes = preferred_;
  std::erase_if(nodes, [this](NodeId node) { return node == context_.self || roster_.has(node); });
  return nodes;
}

std::vector<NodeId> Replica::unheard_outsiders() const {
  std::vector<NodeId> nodes = outsiders();
  std::erase_if(nodes, [this](NodeId node) { return consulted_.contains(node); });
  return nodes;
}

// In any larger roster another member shows an old disk the newer one. A sole member must ask the nodes that
// it would have invited, and so must a pair of which one is blank.
std::vector<NodeId> Replica::awaited_outsiders() const {
  if (recovery_ == Recovery::kRecovered) return {};
  const auto* following = std::get_if<Following>(&role_);
  const auto is_blank = [](const auto& entry) { return entry.second.sender.recovery == Recovery::kBlank; };
  const bool has_blank =
      recovery_ == Recovery::kBlank || (following && std::ranges::any_of(following->endorsements, is_blank));
  const std::size_t voters = membership().voters().size();
  if (voters != 1 && (voters != 2 || !has_blank)) return {};
  std::vector<NodeId> nodes = outsiders();
  nodes.resize(std::min(nodes.size(), kMembers - voters));
  std::erase_if(nodes, [this](NodeId node) { return consulted_.contains(node); });
  return nodes;
}

// A replica that is not behind is told the version alone.
void Replica::offer_since(std::optional<Version> base, NodeId to, pb::Patch& patch) {
  if (base) base = std::min(*base, copy_.version());
  const std::optional<std::vector<Key>> keys = base ? copy_.keys_since(*base) : std::nullopt;
  if (base && keys) write(*base, *patch.mutable_base());
  write(copy_.version(), *patch.mutable_version());
  keys ? pack_changes(*keys, copy_.state(), *patch.mutable_changes()) : offer_whole(to, patch);
  if (base && keys && base->record() == copy_.version().record()) return;
  write(membership_, *patch.mutable_membership());
  *patch.mutable_lineage() = lineage_;
}

// Moves to a higher version, with the promise that it implies. False if the patch is for another base.
bool Replica::adopt(const pb::Patch& patch) {
  const Version to = read(patch.version());
  if (version() >= to) return true;
  if (patch.has_base() && read(patch.base()) != version()) return false;
  std::optional<Changes> unpacked = unpack_changes(patch.changes());
  if (!unpacked) return false;
  if (const Loss loss = loss_under(patch.lineage()); loss != Loss::kNone && !patch.has_base())
    give_up_copy(loss, *unpacked);
  if (!patch.has_base() && may_have_lost(patch.lineage(), knowledge())) keep_remains(Loss::kNone, *unpacked);
  Changes changes = std::move(*unpacked);
  if (patch.has_base()) {
    copy_.advance(to, changes);
  } else {
    changes = copy_.replace(to, std::move(changes));
    if (!download_.has_offers()) download_ = {};
  }
  if (patch.has_membership()) {
    membership_ = read(patch.membership());
    lineage_ = patch.lineage();
  }
  promise_ = std::max(promise_, to.epoch);
  const bool first_copy = !std::exchange(has_copy_, true);
  store(std::move(changes), first_copy, schema::bytes_in(patch.coded()));
  return true;
}

pb::Header Replica::header() const {
  pb::Header header;
  header.set_promise(raw(promise_));
  header.set_blank(recovery_ == Recovery::kBlank);
  if (has_copy_) write(copy_.version(), *header.mutable_version());
  write(has_copy_ ? membership_ : Membership{roster_}, *header.mutable_membership());
  *header.mutable_lineage() = lineage_;
  *header.mutable_committed() = committed_;
  if (has_copy_) write(unchanged_since_, *header.mutable_unchanged_since());
  if (has_copy_) write(decided_in_, *header.mutable_decided_in());
  if (const auto keys = unsure_records(); keys && !keys->empty())
    header.set_unsure(schema::field_of(encode(std::vector(keys->begin(), keys->end()))));
  if (!remains_.content().empty()) *header.mutable_remains() = remains_;
  if (marks_.ByteSizeLong() > 0) *header.mutable_marks() = marks_;
  if (is_leaving()) write(roster_, *header.mutable_left_for());
  return header;
}

void Replica::store(Changes changes, bool wipe, ByteView coded) {
  if (draft_.base < copy_.version()) draft_.entries.clear();
  if (touches_record(changes)) unchanged_since_ = copy_.version().record();
  note_records(changes);
  DiskWrite write{.region = region_,
                  .wipe = wipe,
                  .header = schema::serialize(header()),
                  .superseded = std::exchange(superseded_, nullptr),
                  .coded = {coded.begin(), coded.end()}};
  if (version_in(committed_) >= unmarked_) unmarked_.reset();
  if (std::ranges::any_of(changes, would_be_lost_unseen)) unmarked_ = copy_.version().record();
  if (!changes.empty()) write.changes = std::make_shared<const Changes>(std::move(changes));
  last_write_ = context_.disk.write(std::move(write), context_.now);
  shelve_later();
}

// A header names a commit only from the next write on, and a region that comes to rest has no next write.
void Replica::store_commit() {
  if (unmarked_ && version_in(committed_) >= unmarked_) store();
}

Bytes Replica::sign(pb::Message& message) const {
  write(roster_, *message.mutable_roster());
  message.set_life(life_);
  message.set_recovery(raw(recovery_));
  message.set_fitness(raw(self().fitness));
  message.set_takes_manifests(true);
  if (const pb::Patch* patch = patch_in(message); patch == nullptr || patch->digests().empty())
    return schema::serialize(message);
  pb::Message wrapper;
  *wrapper.mutable_manifest() = message;
  return sign(wrapper);
}

void Replica::send(NodeId to, pb::Message message) { context_.environment.send(to, region_, sign(message)); }

// For whatever another replica will rely on: it must still be true after a restart.
void Replica::send_once_synced(NodeId to, pb::Message message) {
  if (is_synced() || context_.disk.failure()) return send(to, std::move(message));
  std::erase_if(deferred_, [&](const Deferred& deferred) {
    return deferred.to == to && deferred.kind == message.body_case();
  });
  deferred_.push_back({to, message.body_case(), sign(message)});
}

void Replica::send_roster(NodeId to) {
  pb::Message message;
  message.mutable_news();
  send(to, std::move(message));
}

void Replica::refuse(NodeId to, Epoch epoch) {
  pb::Message message;
  message.mutable_refusal()->set_epoch(raw(epoch));
  message.mutable_refusal()->set_promise(raw(promise_));
  send(to, std::move(message));
}

Sender Replica::self() const {
  Sender self{context_.self, life_, recovery_};
  if (context_.disk.is_slow(context_.now)) self.fitness = Fitness::kSlowDisk;
  if (context_.retiring) self.fitness = Fitness::kRetiring;
  if (context_.disk.failure()) self.fitness = Fitness::kFailedDisk;
  return self;
}

}  // namespace harborline::replica
