#include "replica/registers.h"

#include "base/error.h"
#include "replica/replica.h"

namespace harborline::replica {
namespace {

// So many regions ask for slices at once. More catches up sooner, and takes more of the link from commits.
constexpr int kMostDownloads = 4;
// None asks while the disk has this much to write. More keeps it busier, and holds commits up for longer.
constexpr std::size_t kMostUnsyncedBytes = 4 << 20;

}  // namespace

struct Registers::Slot {
  Slot(Context& context, StoredReplica stored) : region(stored.region), replica(context, std::move(stored)) {}

  RegionId region;
  Instant deadline = Instant::max();
  bool changed = false;
  std::optional<DownloadRank> download_rank;
  bool is_asking = false;
  Replica replica;
};

StoredReplica genesis(RegionId region, const std::vector<NodeId>& members) {
  invariant(!members.empty() && members.size() <= kMembers, "a region has one to five founders");
  pb::Header header;
  header.mutable_version();
  write(Membership{{0, members}}, *header.mutable_membership());
  return {region, schema::serialize(header)};
}

void Registers::act(Slot& slot, const auto& action) {
  const auto before = slot.replica.visible_state();
  action(slot.replica);
  if (slot.replica.visible_state() != before) mark_changed(slot);
  note_download(slot);
  const Instant deadline = slot.replica.deadline();
  if (deadline == slot.deadline) return;
  deadlines_.erase({std::exchange(slot.deadline, deadline), slot.region});
  deadlines_.insert({deadline, slot.region});
}

void Registers::act(RegionId region, Instant now, const auto& action) {
  context_->now = now;
  if (const auto slot = slots_.find(region); slot != slots_.end()) act(*slot->second, action);
}

void Registers::act_on_all(Instant now, const auto& action) {
  context_->now = now;
  for (const auto& [region, slot] : slots_) act(*slot, action);
}

Registers::Registers(NodeId self, std::vector<StoredReplica> disk, const std::vector<RegionId>& expected,
                     Environment& environment, Instant now)
    : context_(std::make_unique<Context>(Context{self, environment, DiskQueue(environment), now, now})) {
  for (StoredReplica& stored : disk) {
    Slot& slot = open(std::move(stored));
    if (slot.replica.route()) mark_changed(slot);
  }
  placement_changed(expected, now);
}

Registers::~Registers() = default;

Registers::Slot& Registers::open(StoredReplica stored) {
  std::unique_ptr<Slot>& slot = slots_[stored.region];
  if (!slot) slot = std::make_unique<Slot>(*context_, std::move(stored));
  return *slot;
}

const Replica* Registers::find(RegionId region) const {
  const auto slot = slots_.find(region);
  return slot == slots_.end() ? nullptr : &slot->second->replica;
}

void Registers::mark_changed(Slot& slot) {
  if (!std::exchange(slot.changed, true)) changed_.push_back(slot.region);
}

void Registers::note_download(Slot& slot) {
  const Download& download = slot.replica.download();
  if (std::exchange(slot.is_asking, download.is_asking())) --downloads_asking_;
  if (slot.is_asking) ++downloads_asking_;
  if (slot.download_rank) downloads_.erase({*slot.download_rank, slot.region});
  slot.download_rank = download.rank();
  if (slot.download_rank) downloads_.insert({*slot.download_rank, slot.region});
}

Instant Registers::next_download() const {
  if (downloads_.empty() || downloads_asking_ >= kMostDownloads ||
      context_->disk.unsynced_bytes() >= kMostUnsyncedBytes)
    return Instant::max();
  if (!downloads_.begin()->first.can_wait) return context_->now;
  if (downloads_asking_ > 0 && !context_->pace.is_full()) return Instant::max();
  return std::max(context_->pace.next_request(), context_->now);
}

void Registers::receive(NodeId from, RegionId region, ByteView message, Instant now) {
  const auto decoded = schema::parse<pb::Message>(message);
  if (!decoded || (from == context_->self && !decoded->has_question() && !decoded->has_answer())) return;
  context_->now = now;
  act(open({region}), [&](Replica& replica) { replica.receive(from, *decoded); });
}

void Registers::hear_part(NodeId from, RegionId region, Instant now) {
  act(region, now, [from](Replica& replica) { replica.hear_part(from); });
}

void Registers::synced(WriteId through, Instant now) {
  if (context_->disk.failure()) return;
  for (const RegionId region : context_->disk.synced(through, now)) {
    act(region, now, [](Replica& replica) { replica.synced(); });
  }
}

void Registers::on_read(const DiskRead& read, Changes found, Instant now) {
  act(read.region, now, [&](Replica& replica) { replica.on_read(read, std::move(found)); });
}

void Registers::disk_failed(std::string_view cause, Instant now) {
  context_->disk.fail(cause);
  act_on_all(now, [](Replica& replica) { replica.disk_failed(); });
}

void Registers::link_lost(NodeId peer, Instant now) {
  act_on_all(now, [peer](Replica& replica) { replica.link_lost(peer); });
}

void Registers::suspect_leader(RegionId region, Instant now, int unanswered) {
  act(region, now, [unanswered](Replica& replica) { replica.suspect_leader(unanswered); });
}

void Registers::placement_changed(const std::vector<RegionId>& expected, Instant now) {
  Environment& environment = context_->environment;
  const bool was_on_panel = context_->is_on_panel();
  context_->panel = environment.has_format_of_rows() ? choose_panel(environment.layout()) : Panel{};
  // Not at once, since a node that has just started or been listed has its regions' links to make first.
  if (context_->is_on_panel() && !was_on_panel) context_->catch_up_on_marks_at = now + kSettling;
  act_on_all(now, [](Replica& replica) { replica.placement_changed(); });
  for (const RegionId region : expected) act(open({region}), [](Replica& replica) { replica.expect(); });
}

void Registers::started_from_old_placement(Instant now) {
  act_on_all(now, [](Replica& replica) { replica.started_from_old_placement(); });
}

void Registers::retire(Instant now) {
  context_->retiring = true;
  act_on_all(now, [](Replica& replica) { replica.retire(); });
}

std::string Registers::vouch(RegionId region, const std::string& by, const std::string& reason, Now now,
                             bool is_forced) {
  if (!route(region)) throw Error("this node has no replica of the region: vouch at one of its members");
  std::string outcome;
  act(region, now.mono, [&](Replica& replica) {
    outcome = replica.vouch({.time = now.wall, .by = by, .reason = reason, .is_forced = is_forced});
  });
  return outcome;
}

void Registers::tick(Instant now) {
  if (now >= context_->catch_up_on_marks_at) {
    context_->now = now;
    context_->catch_up_on_marks_at = Instant::max();
    for (const RegionId region : context_->environment.regions())
      act(open({region}), [](Replica& replica) { replica.catch_up_on_marks(); });
  }
  // A tick may leave its replica due at once in a new role, but never in the same one.
  while (!deadlines_.empty() && deadlines_.begin()->first <= now)
    act(deadlines_.begin()->second, now, [](Replica& replica) { replica.tick(); });
  context_->now = now;
  while (next_download() <= now)
    act(downloads_.begin()->second, now, [](Replica& replica) { replica.ask_for_slices(); });
}

Instant Registers::next_deadline() const {
  return std::min({next_download(), context_->catch_up_on_marks_at,
                   deadlines_.empty() ? Instant::max() : deadlines_.begin()->first});
}

std::vector<RegionId> Registers::take_changed() {
  for (const RegionId region : changed_) slots_.at(region)->changed = false;
  return std::exchange(changed_, {});
}

std::optional<Epoch> Registers::leading(RegionId region) const {
  const Replica* replica = find(region);
  return replica ? replica->serving_epoch() : std::nullopt;
}

const State& Registers::state(RegionId region) const { return slots_.at(region)->replica.state(); }

std::optional<ByteView> Registers::fetch(RegionId region, const Key& key) {
  return slots_.at(region)->replica.fetch(key);
}

const std::map<VehicleId, std::uint32_t>& Registers::parked_flags(RegionId region) const {
  return slots_.at(region)->replica.parked_flags();
}

Restart Registers::latest_restart(RegionId region) const {
  return replica::latest_restart(slots_.at(region)->replica.lineage());
}

bool Registers::can_propose(RegionId region) const {
  const Replica* replica = find(region);
  return replica && replica->can_propose();
}

void Registers::propose(RegionId region, Changes changes, Instant now, Bytes coded) {
  act(region, now, [&](Replica& replica) { replica.propose(std::move(changes), std::move(coded)); });
}

bool Registers::has_pending(RegionId region) const {
  const Replica* replica = find(region);
  return replica && replica->has_pending();
}

bool Registers::has_published(RegionId region) const { return slots_.at(region)->replica.has_published(); }

void Registers::hasten_publishing(RegionId region, Instant now) {
  act(region, now, [](Replica& replica) { replica.hasten_publishing(); });
}

bool Registers::wants_draft(RegionId region, Instant now) const {
  return slots_.at(region)->replica.wants_draft(now);
}

void Registers::draft(RegionId region, const Changes& changes, Instant now) {
  act(region, now, [&](Replica& replica) { replica.draft(changes); });
}

const State& Registers::drafted(RegionId region) const { return slots_.at(region)->replica.drafted(); }

Instant Registers::last_commit_started(RegionId region) const {
  return slots_.at(region)->replica.last_commit_started();
}

Instant Registers::last_confirmed(RegionId region) const {
  return slots_.at(region)->replica.last_confirmed();
}

Instant Registers::led_until(RegionId region) const { return slots_.at(region)->replica.led_until(); }

Instant Registers::others_led_until(RegionId region) const {
  return slots_.at(region)->replica.others_led_until();
}

void Registers::renew_epoch(RegionId region, Instant now) {
  act(region, now, [](Replica& replica) { replica.renew_epoch(); });
}

std::span<const Peer> Registers::peers(RegionId region) const { return slots_.at(region)->replica.peers(); }

std::span<const Peer> Registers::all_peers(RegionId region) const {
  return slots_.at(region)->replica.all_peers();
}

std::vector<NodeId> Registers::passed_over(RegionId region) const {
  return slots_.at(region)->replica.passed_over();
}

bool Registers::follows(RegionId region, NodeId leader) const {
  const Replica* replica = find(region);
  return replica && replica->follows(leader);
}

bool Registers::is_stranded(RegionId region, Instant now) const {
  const Replica* replica = find(region);
  return replica && replica->is_stranded(now);
}

Unrest Registers::unrest(RegionId region) const {
  const Replica* replica = find(region);
  return replica ? replica->unrest() : Unrest{};
}

bool Registers::is_in_every_quorum(RegionId region) const {
  const Replica* replica = find(region);
  return replica && replica->is_in_every_quorum();
}

std::optional<Route> Registers::route(RegionId region) const {
  const Replica* replica = find(region);
  return replica ? replica->route() : std::nullopt;
}

std::vector<ReplicaStatus> Registers::status(Instant now) const {
  std::vector<ReplicaStatus> statuses;
  for (const auto& [region, slot] : slots_) {
    if (auto status = slot->replica.status(now)) statuses.push_back(std::move(*status));
  }
  return statuses;
}

}  // namespace harborline::replica
