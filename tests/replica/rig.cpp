#include "tests/replica/rig.h"

#include <gtest/gtest.h>

#include "base/codec.h"
#include "replica/messages.h"
#include "replica/timing.h"

namespace harborline::replica {
namespace {

constexpr Duration kStep = 500us;
constexpr Duration kRound = 100ms;
constexpr std::size_t kPartBytes = 16 << 10;
constexpr Key kProposalKey{Table::kChannel};
constexpr Key kRoundKey{Table::kWorking};

NodeId id_of(int node) { return static_cast<NodeId>(node); }

std::size_t number_in(const State& state, const Key& key) {
  const auto entry = state.find(key);
  return entry == state.end() ? 0 : decode<std::size_t>(entry->second).value_or(0);
}

State proposed_record(State state) {
  std::erase_if(state, [](const auto& entry) { return entry.first.table >= Table::kVouch; });
  return state;
}

}  // namespace

class Rig::Node final : public Environment {
 public:
  Node(Rig& rig, int number) : index(number), rig_(rig) {}

  void send(NodeId to, RegionId /*region*/, Bytes message) override { rig_.carry(index, raw(to), message); }
  void write(DiskWrite write) override {
    ++rig_.traffic.writes;
    if (write.changes) rig_.traffic.written_bytes += encode(*write.changes).size();
    // Writes that begin together share a sync.
    synced_at = std::max(synced_at, rig_.now_ + sync_time);
    rig_.at_time(synced_at, [this, write = std::move(write), process = life] {
      if (process != life || disk_failed) return;
      if (write.superseded) apply_changes(*write.superseded->changes, rig_.set_aside[index]);
      if (write.wipe || !disk) disk = {kRegion};
      disk->header = write.header;
      if (write.changes) apply_changes(*write.changes, disk->state);
      rig_.give(index, [this, id = write.id](Registers& running) { running.synced(id, rig_.now_); });
    });
  }
  // A failed disk hangs.
  void read(const DiskRead& read) override {
    rig_.at_time(std::max(synced_at, rig_.now_ + sync_time), [this, read, process = life] {
      if (process != life || disk_failed || !disk) return;
      Changes found;
      for (const auto& [key, value] : entries_of(disk->state, Table::kParked)) found.push_back({key, value});
      rig_.give(index, [=, this](Registers& running) { running.on_read(read, found, rig_.now_); });
    });
  }
  std::uint64_t random() override { return rig_.random_(); }
  std::vector<NodeId> preferred_nodes(RegionId /*region*/) override {
    return rig_.old_files.contains(index) ? rig_.old_files.at(index) : rig_.preferred_;
  }
  const Layout& layout() override { return rig_.layout; }
  std::vector<RegionId> regions() override { return {kRegion}; }
  Epoch fence(RegionId /*region*/) override { return rig_.fence; }
  bool is_revoked(NodeId node) override { return rig_.revoked.contains(raw(node)); }
  bool was_long_away() override { return rig_.long_away; }
  bool has_format_of_rows() override { return rig_.is_upgraded; }
  std::vector<Bytes> remains_of(const LostCopy& copy) override {
    std::vector<Bytes> pages;
    for (const Table table : {Table::kFlag, Table::kDossier}) {
      std::string packed;
      for (const auto& [key, value] : entries_of(copy.state, table)) pack_change(key, &value, packed);
      if (!packed.empty()) pages.emplace_back(packed.begin(), packed.end());
    }
    return pages;
  }
  bool merge(RegionId /*region*/, ByteView remains) override {
    if (!rig_.merges) return false;
    Changes lacking = unpack_changes(schema::field_of(remains)).value_or(Changes{});
    std::erase_if(lacking, [this](const Change& change) { return disk->state.contains(change.key); });
    std::ranges::copy(lacking, std::back_inserter(rig_.extra_));
    return lacking.empty();
  }
  void note(RegionId /*region*/, std::string_view event) override {
    if (std::getenv("HARBORLINE_TRACE") == nullptr) return;
    std::cerr << seconds(rig_.now_ - Instant{1h}) << " node " << index << ": " << event << '\n';
  }

  std::vector<RegionId> expected() const {
    const auto place = std::ranges::find(rig_.preferred_, id_of(index)) - rig_.preferred_.begin();
    return place < std::min<std::ptrdiff_t>(kMembers, std::ssize(rig_.preferred_)) ? std::vector{kRegion}
                                                                                   : std::vector<RegionId>{};
  }

  int index;
  int life = 0;
  std::unique_ptr<Registers> registers;
  std::optional<StoredReplica> disk;
  bool disk_failed = false;
  Duration sync_time = 2ms;
  Instant synced_at;
  bool paused = false;
  std::vector<std::function<void(Registers&)>> backlog;
  std::optional<Epoch> epoch;
  std::optional<std::size_t> pending;
  std::size_t pending_round = 0;
  Instant propose_at;

 private:
  Rig& rig_;
};

Rig::Rig(int nodes, std::uint64_t seed, int founder_count) : random_(seed) {
  for (int node = 0; node < nodes; ++node) {
    nodes_.push_back(std::make_unique<Node>(*this, node));
    preferred_.push_back(id_of(node));
  }
  const std::vector founders(preferred_.begin(), preferred_.begin() + std::min(nodes, founder_count));
  for (const NodeId founder : founders) disk(raw(founder)) = genesis(kRegion, founders);
  for (int node = 0; node < nodes; ++node) start(node);
  run_until([this] { return leader().has_value(); }, 1s);
  run(kWarmUp + kRound / 2);
  longest_leaderless = {};
}

Rig::~Rig() = default;

void Rig::run(Duration span) {
  run_until([] { return false; }, span);
}

Duration Rig::run_until(const std::function<bool()>& done, Duration limit) {
  const Instant began = now_;
  while (now_ - began < limit && !done()) step();
  return std::min(now_ - began, limit);
}

Duration Rig::run_until_led_by(int node, Duration limit) {
  return run_until([&] { return leader() == node; }, limit);
}

void Rig::step() {
  now_ += kStep;
  while (!events_.empty() && events_.begin()->first <= now_) events_.extract(events_.begin()).mapped()();
  for (const auto& node : nodes_) {
    if (!node->registers || node->paused) continue;
    if (clients_complain && now_.time_since_epoch() % 5ms == 0ms)
      node->registers->suspect_leader(kRegion, now_);
    node->registers->tick(now_);
    host(*node);
    if (node->epoch && raw(*node->epoch) == epoch()) last_led_ = now_;
  }
  longest_leaderless = std::max(longest_leaderless, now_ - last_led_);
}

void Rig::host(Node& node) {
  Registers& registers = *node.registers;
  if (!registers.take_changed().empty()) {
    const std::optional<Epoch> epoch = registers.leading(kRegion);
    if (epoch != std::exchange(node.epoch, epoch)) {
      node.pending.reset();
      if (epoch) check_new_leader(node, *epoch);
    }
    if (node.pending && !registers.has_pending(kRegion)) {
      // A deposed leader may learn late of a commit, which its successors must then have.
      const bool is_late = descends(last_committed_, *node.pending);
      const bool is_forgiven =
          has_old_disk && restarts_by_majority.upper_bound(*epoch) != restarts_by_majority.end();
      EXPECT_TRUE(expects_loss || is_late || is_forgiven || descends(*node.pending, last_committed_))
          << "commits have forked";
      if (!is_late && !is_forgiven) last_committed_ = *node.pending;
      if (!is_forgiven) committed_round_ = std::max(committed_round_, node.pending_round);
      node.pending.reset();
      ++commits_;
    }
  }
  if (asleep || !node.epoch || now_ < node.propose_at || !registers.can_propose(kRegion)) return;

  node.propose_at = now_ + kRound;
  const std::size_t parent = number_in(registers.state(kRegion), kProposalKey);
  if (idle) {
    node.pending = parent;
    return registers.propose(kRegion, {}, now_);
  }
  node.pending_round = ++rounds_;
  if (extra_.empty() && draw(100) < held_percent) {
    node.pending = parent;
    return registers.propose(kRegion, {{kRoundKey, encode(rounds_)}}, now_);
  }
  node.pending = proposals_.size();
  Changes changes = std::exchange(extra_, {});
  changes.push_back({kRoundKey, encode(rounds_)});
  changes.push_back({kProposalKey, encode(proposals_.size())});
  changes.push_back(
      {{Table::kHome, draw(8)}, draw(3) == 0 ? std::nullopt : std::optional(encode(random_()))});
  registers.propose(kRegion, changes, now_);
  proposals_.push_back({parent, *node.epoch, proposed_record(registers.state(kRegion))});
}

void Rig::check_new_leader(Node& node, Epoch epoch) {
  EXPECT_TRUE(leaders_.emplace(epoch, node.index).second || expects_loss)
      << "epoch " << raw(epoch) << " began twice";
  const State& state = node.registers->state(kRegion);
  const std::size_t adopted = number_in(state, kProposalKey);
  EXPECT_EQ(proposed_record(state), proposals_.at(adopted).state) << "the state is one that nobody proposed";
  const bool is_late = descends(last_committed_, adopted) && proposals_.at(last_committed_).epoch > epoch;
  const bool is_checked = !expects_loss && epoch == leaders_.rbegin()->first;
  // With an old disk, a restart by a majority may lack commits, and must then have begun a probation.
  const auto doubt = state.contains(kDoubtKey) ? decode<Epoch>(state.at(kDoubtKey)) : std::nullopt;
  if (doubt && doubt == node.registers->latest_restart(kRegion).by_majority &&
      restarts_by_majority.insert(*doubt).second && has_old_disk) {
    if (!descends(adopted, last_committed_)) ++restarts_with_loss;
    last_committed_ = adopted;
    committed_round_ = 0;
  }
  EXPECT_TRUE(!is_checked || descends(adopted, last_committed_) || is_late) << "a commit is lost";
  const std::size_t round = number_in(state, kRoundKey);
  EXPECT_TRUE(!is_checked || round >= committed_round_) << "working state is lost";
  if (descends(adopted, last_committed_)) last_committed_ = adopted;
  node.propose_at = now_;
}

bool Rig::descends(std::size_t proposal, std::size_t ancestor) const {
  while (proposal > ancestor) proposal = proposals_.at(proposal).parent;
  return proposal == ancestor;
}

void Rig::carry(int from, int to, const Bytes& message) {
  ++traffic.messages;
  traffic.bytes += message.size();
  if (on_send) on_send(from, to, message);
  if (to >= std::ssize(nodes_) || blocked_.contains({from, to}) || draw(100) < loss_percent) return;
  Instant sent = now_;
  if (const auto rate = bytes_per_second_to.find(to); rate != bytes_per_second_to.end()) {
    sent = link_busy_until_[to] = std::max(link_busy_until_[to], now_) +
                                  Duration{1s} * std::ssize(message) / static_cast<int>(rate->second);
  }
  if (const auto rate = bytes_per_second_from.find(from); rate != bytes_per_second_from.end()) {
    Instant& busy_until = uplink_busy_until_[{from, to}];
    const Instant begins = std::max(busy_until, sent);
    const auto sent_by = [&](std::size_t bytes) {
      return begins + from_seconds(static_cast<double>(bytes) / rate->second);
    };
    for (std::size_t bytes = kPartBytes; bytes < message.size(); bytes += kPartBytes) {
      at_time(sent_by(bytes), [=, this] {
        give(to, [=, this](Registers& registers) { registers.hear_part(id_of(from), kRegion, now_); });
      });
    }
    sent = busy_until = sent_by(message.size());
  }
  sent += distance[from] + distance[to];
  for (int copies = jitter > 0ms && draw(20) == 0 ? 2 : 1; copies > 0; --copies) {
    at_time(sent + kStep + Duration{draw(jitter.count() + 1)}, [=, this] {
      give(to, [=, this](Registers& registers) { registers.receive(id_of(from), kRegion, message, now_); });
    });
  }
}

void Rig::give(int node, const std::function<void(Registers&)>& input) {
  Node& target = *nodes_.at(node);
  if (!target.registers) return;
  if (target.paused) return target.backlog.push_back(input);
  input(*target.registers);
  host(target);
}

void Rig::kill(int node) {
  stop(node);
  for (const auto& peer : nodes_) {
    at_time(now_ + 2 * kStep, [=, this, to = peer->index] {
      give(to, [=, this](Registers& registers) { registers.link_lost(id_of(node), now_); });
    });
  }
}

void Rig::cut_power(int node) { stop(node); }

void Rig::stop(int node) {
  Node& target = *nodes_.at(node);
  ++target.life;
  target.registers.reset();
  target.backlog.clear();
  target.paused = target.disk_failed = false;
  target.synced_at = now_;
  target.epoch.reset();
  target.pending.reset();
  target.pending_round = 0;
}

void Rig::start(int node) {
  Node& target = *nodes_.at(node);
  std::vector<StoredReplica> stored;
  if (target.disk) stored.push_back(*target.disk);
  target.registers = std::make_unique<Registers>(id_of(node), stored, target.expected(), target, now_);
}

void Rig::start_unreadable(int node) {
  std::optional<StoredReplica> unread = std::exchange(disk(node), std::nullopt);
  start(node);
  fail_disk(node);
  disk(node) = std::move(unread);
}

void Rig::pause(int node) { nodes_.at(node)->paused = true; }

// The worst order: its timers fire before it reads what has been waiting.
void Rig::resume(int node) {
  Node& target = *nodes_.at(node);
  target.paused = false;
  give(node, [this](Registers& registers) { registers.tick(now_); });
  for (const auto& input : std::exchange(target.backlog, {})) give(node, input);
}

void Rig::isolate(int node) {
  for (const auto& other : nodes_) {
    block(node, other->index);
    block(other->index, node);
  }
}

void Rig::fail_disk(int node) {
  nodes_.at(node)->disk_failed = true;
  give(node, [this](Registers& registers) { registers.disk_failed("no space left", now_); });
}

void Rig::set_sync_time(int node, Duration time) { nodes_.at(node)->sync_time = time; }

void Rig::prefer(const std::vector<int>& nodes) {
  preferred_.resize(nodes.size());
  std::ranges::transform(nodes, preferred_.begin(), id_of);
  for (const auto& node : nodes_) {
    give(node->index, [this, expected = node->expected()](Registers& registers) {
      registers.placement_changed(expected, now_);
    });
  }
}

void Rig::seat_panel() {
  for (const auto& node : nodes_) layout.active.push_back(id_of(node->index));
  std::vector<int> nodes(preferred_.size());
  std::ranges::transform(preferred_, nodes.begin(), [](NodeId node) { return raw(node); });
  prefer(nodes);
  EXPECT_LT(run_until([this] { return leader() && !status(leader().value_or(0)).lacks_charter; }, 1s), 1s);
  run(kSettling + kRound);
}

Bytes Rig::noise(std::size_t bytes) {
  Bytes value(bytes);
  std::ranges::generate(value, std::ref(random_));
  return value;
}

Registers& Rig::at(int node) { return *nodes_.at(node)->registers; }
std::optional<StoredReplica>& Rig::disk(int node) { return nodes_.at(node)->disk; }
bool Rig::is_up(int node) const { return nodes_.at(node)->registers != nullptr; }
bool Rig::is_paused(int node) const { return nodes_.at(node)->paused; }
bool Rig::has_failed_disk(int node) const { return nodes_.at(node)->disk_failed; }

std::optional<int> Rig::leader() {
  if (leaders_.empty()) return std::nullopt;
  const auto [epoch, node] = *leaders_.rbegin();
  const bool serves = is_up(node) && !is_paused(node) && at(node).leading(kRegion) == epoch &&
                      now_ - at(node).last_commit_started(kRegion) < (asleep ? kPulse : 0s) + 250ms;
  return serves ? std::optional(node) : std::nullopt;
}

std::set<int> Rig::members() {
  std::set<int> seated;
  if (const std::optional<int> node = leader()) {
    const Route route = status(*node).route;
    for (const NodeId member : route.members) seated.insert(raw(member));
  }
  return seated;
}

}  // namespace harborline::replica
