#include "bench/faults/machine.h"

#include "bench/faults/town.h"
#include "deltas/deltas.h"
#include "deltas/rounds.h"
#include "replica/stubs.h"
#include "wire/datagram.h"

namespace harborline::faults {
namespace {

constexpr host::SessionId kSession{1};
constexpr Duration kCostlyReport = 65ms;

// A node's store keeps a coded round that fits its state in place of the round's changes.
void check_coded_round(const replica::DiskWrite& write, const State& before) {
  Changes kept;
  std::ranges::copy_if(*write.changes, std::back_inserter(kept),
                       [](const Change& change) { return !deltas::is_of_round(change.key); });
  deltas::Rounds().decode(write.coded, before, kept);
  State read = before;
  State written = before;
  apply_changes(kept, read);
  apply_changes(*write.changes, written);
  require(read == written, "coding: a round of r{} decodes to another state", raw(write.region));
}

}  // namespace

class Machine::Lane final : public host::Driver {
 public:
  explicit Lane(Machine& machine) : machine_(machine), ties_(machine.ties_) {}

  void send_datagrams(const Endpoint& to, ByteView datagrams) override {
    wire::for_each_datagram(datagrams, [&](ByteView datagram) {
      if (machine_.may_output()) ties_.network.send_datagram(machine_.number_, station_at(to), datagram);
    });
  }
  void send_message(NodeId to, RegionId region, ByteView message, host::Delivery delivery) override {
    if (!machine_.may_output()) return;
    ties_.ledger.check_message(message);
    ties_.network.send_message(machine_.number_, raw(to), region, message, delivery);
  }
  void send_reply(host::SessionId /*session*/, ByteView reply, host::Delivery /*delivery*/) override {
    if (machine_.running_) replies.emplace_back(reply.begin(), reply.end());
  }
  void write(replica::DiskWrite write) override { machine_.write(*this, std::move(write)); }
  void read(const replica::DiskRead& read) override { machine_.read(*this, read); }
  void store_rows() override { machine_.store_rows(); }
  std::uint64_t random() override { return ties_.world.machines.random(); }
  std::size_t crowd_limit() const override { return ties_.world.crowd_limit; }
  std::size_t least_coded_round() const override {
    return ties_.world.coded ? 1 : Driver::least_coded_round();
  }
  float idle_cores() override { return region::Panel::kMostEngines; }
  Duration processor_time() const override {
    return ties_.world.costly && host
               ? static_cast<std::int64_t>(host->counters().regions.reports) * kCostlyReport
               : Duration{};
  }
  void log(std::string_view event) override { ties_.world.trace("n{} says {}", machine_.number_, event); }

  std::unique_ptr<host::Host> host;
  std::vector<Ledger::Seat> seats;
  std::vector<Bytes> replies;  // Judged after the call, once the ledger has seen what it committed.
  std::deque<replica::DiskWrite> unsynced;
  std::optional<Duration> wakes_at;

 private:
  Machine& machine_;
  Ties ties_;
};

Machine::Machine(Ties ties, std::shared_ptr<const cluster::Cluster> cluster)
    : ties_(ties),
      number_(ties.network.attach(*this)),
      cluster_(std::move(cluster)),
      wake_delay_(ties.world.machines.scattered(20us, 3ms)),
      lanes_(ties.world.machines.chance(0.25) ? 2 : 1) {
  for (const RegionId region : cluster_->regions_of(static_cast<NodeId>(number_))) {
    disk_[region] = replica::genesis(region, cluster_->members_of(region));
    disk_[region].state = ties.world.first_state;
  }
}

Machine::~Machine() = default;

void Machine::start(bool reads_disk) {
  ties_.world.trace("n{} starts{}", number_, reads_disk ? "" : ", and can't read its disk");
  ties_.network.set_power(number_, Network::Power::kOn);
  clocks_.reboot(ties_.world);
  running_ = true;
  disk_failed_ = false;
  rows_ = std::make_shared<record::SharedRows>(reads_disk ? stored_rows_ : record::Rows{});
  const auto count = static_cast<std::uint16_t>(lanes_.size());
  for (std::uint16_t index = 0; index < count; ++index) {
    const host::Lane share{index, count};
    std::vector<replica::StoredReplica> stored;
    for (const auto& [region, replica] : disk_) {
      if (!share.has(region) || !reads_disk) continue;
      for (auto& [key, value] : stored.emplace_back(replica).state) {
        if (key.table == Table::kParked) value = replica::stub_of(value);
      }
    }
    Lane& lane = *(lanes_[index] = std::make_unique<Lane>(*this));
    lane.host =
        std::make_unique<host::Host>(cluster_, static_cast<NodeId>(number_), Town::machine_key(number_),
                                     share, std::move(stored), lane, clocks_.read(ties_.world), rows_);
  }
  if (!reads_disk) fail_disk();
  ask({.body = host::Subscribe{.stored_since = WallTime{}}});
}

void Machine::crash(Crash crash, std::optional<Duration> downtime) {
  if (!std::exchange(running_, false)) return;
  ties_.world.trace("n{} {}", number_, crash == Crash::kKill ? "is killed" : "loses power");
  ++life_;
  trap_.reset();
  paused_until_.reset();
  backlog_.clear();
  for (const auto& lane : lanes_) {
    const bool keeps_some = !disk_failed_ && (crash == Crash::kKill || ties_.world.machines.chance(0.3));
    if (keeps_some) store(*lane, ties_.world.machines.below(lane->unsynced.size() + 1));
  }
  ties_.network.set_power(number_,
                          crash == Crash::kKill ? Network::Power::kRefusing : Network::Power::kSilent);
  if (downtime) ties_.world.after(*downtime, [this] { start(); });
}

void Machine::replace_disk(Disk disk, record::Rows rows) {
  ties_.ledger.lost_disk(number_);
  disk_ = std::move(disk);
  stored_rows_ = std::move(rows);
}

void Machine::pause(Duration span) {
  ties_.world.note_wait(span);
  if (!running_ || paused_until_) return;
  ties_.world.trace("n{} is paused for {} ms", number_, span / 1ms);
  paused_until_ = ties_.world.now() + span;
  while_running(span, [this] { resume(); });
}

// A process that wakes may get to its timers before it reads what came meanwhile.
void Machine::resume() {
  paused_until_.reset();
  const bool timers_first = ties_.world.machines.chance(0.5);
  for (const auto& lane : lanes_) {
    if (timers_first && running_) call(*lane, [](host::Host& host, Now now) { host.work(now); });
    wake(*lane, {});
  }
  for (auto& [lane, input] : std::exchange(backlog_, {})) give(*lane, std::move(input));
}

void Machine::retire() {
  give_all([](host::Host& host, Now now) { host.retire(now); });
}

void Machine::fail_disk() {
  if (std::exchange(disk_failed_, true)) return;
  give_all([](host::Host& host, Now now) { host.on_disk_failed("a simulated failure", now); });
}

void Machine::adopt(std::shared_ptr<const cluster::Cluster> cluster) {
  if (cluster->version <= cluster_->version) return;
  cluster_ = std::move(cluster);
  give_all([file = cluster_](host::Host& host, Now now) { host.on_cluster(file, now); });
}

void Machine::ask(const host::OperatorRequest& request) {
  give_all([request](host::Host& host, Now now) { host.on_request(kSession, "operator", request, now); });
}

bool Machine::all_synced() const {
  return running_ && std::ranges::all_of(lanes_, [](const auto& lane) { return lane->unsynced.empty(); });
}

bool Machine::records_synced() const {
  const auto keeps_record = [this](const replica::DiskWrite& write) {
    const auto stored = disk_.find(write.region);
    if (write.wipe || stored == disk_.end()) return false;
    State state = stored->second.state;
    if (write.changes) apply_changes(*write.changes, state);
    return Lineage::hash_of(state).record == Lineage::hash_of(stored->second.state).record;
  };
  return running_ && std::ranges::all_of(lanes_, [&](const auto& lane) {
           return std::ranges::all_of(lane->unsynced, keeps_record);
         });
}

std::optional<replica::ReplicaStatus> Machine::status(RegionId region) const {
  if (!running_) return std::nullopt;
  for (replica::ReplicaStatus& status :
       lane_of(region).host->registers().status(clocks_.read(ties_.world).mono)) {
    if (status.route.region == region) return std::move(status);
  }
  return std::nullopt;
}

void Machine::on_datagram(int from, Bytes datagram) {
  if (!running_) return;
  Reader hint(ByteView(datagram).subspan(wire::kRegionHintOffset));
  RegionId region{};
  hint(region);
  give(lane_of(region),
       [this, from, datagram = std::move(datagram), came = ties_.world.now()](host::Host& host, Now now) {
         host.on_datagram(endpoint_of(from), datagram, ties_.world.now() - came, now);
       });
}

void Machine::on_message(int from, RegionId region, Bytes&& message) {
  if (!running_) return;
  give(lane_of(region), [from, region, message = std::move(message)](host::Host& host, Now now) {
    host.on_message(static_cast<NodeId>(from), region, message, now);
  });
}

void Machine::on_link_lost(int peer) {
  give_all([peer](host::Host& host, Now now) { host.on_link_lost(static_cast<NodeId>(peer), now); });
}

void Machine::while_running(Duration wait, std::function<void()> action) {
  ties_.world.after(wait, [this, life = life_, action = std::move(action)] {
    if (life == life_ && running_) action();
  });
}

void Machine::give(Lane& lane, Input input) {
  if (!running_) return;
  if (paused_until_) {
    backlog_.emplace_back(&lane, std::move(input));
    return;
  }
  call(lane, input);
  wake(lane, {});
}

void Machine::give_all(const Input& input) {
  for (const auto& lane : lanes_) {
    if (running_) give(*lane, input);
  }
}

void Machine::call(Lane& lane, const Input& input) {
  input(*lane.host, clocks_.read(ties_.world));
  ties_.ledger.watch(number_, lane.host->registers(), lane.seats, clocks_.read(ties_.world).mono);
  for (const Bytes& reply : std::exchange(lane.replies, {})) ties_.referee.on_reply(number(), reply);
}

void Machine::wake(Lane& lane, Duration wait) {
  ties_.world.note_wait(overload_);
  const Duration due = ties_.world.now() + std::max(wait, Duration{}) +
                       ties_.world.machines.between(Duration{}, wake_delay_) + overload_;
  if (!running_ || (lane.wakes_at && *lane.wakes_at <= due)) return;
  lane.wakes_at = due;
  while_running(due - ties_.world.now(), [this, &lane, due] {
    if (lane.wakes_at != due) return;
    lane.wakes_at.reset();
    if (paused_until_) return;
    Instant next;
    call(lane, [&next](host::Host& host, Now now) { next = host.work(now); });
    wake(lane, clocks_.until(next, ties_.world));
  });
}

bool Machine::may_output() {
  if (trap_ && ties_.world.now() > trap_->expires) trap_.reset();
  if (trap_ && !trap_->after_writing && trap_->countdown-- == 0) {
    ties_.world.tally.count(Fault::kCrashMidStep);
    crash(trap_->crash, trap_->downtime);
  }
  return running_;
}

void Machine::write(Lane& lane, replica::DiskWrite write) {
  if (trap_ && write.changes && std::ranges::any_of(*write.changes, [&](const Change& change) {
        return change.key.table == trap_->after_writing;
      })) {
    trap_->after_writing.reset();
  }
  if (!may_output()) return;
  lane.unsynced.push_back(std::move(write));
  if (lane.unsynced.size() == 1) begin_sync(lane);
}

// It finds what the lane has written before. A disk that has failed still answers, from what it has.
void Machine::read(Lane& lane, const replica::DiskRead& read) {
  const auto stored = disk_.find(read.region);
  State state = stored != disk_.end() ? stored->second.state : State{};
  for (const replica::DiskWrite& write : lane.unsynced) {
    if (write.region != read.region || disk_failed_) continue;
    if (write.wipe) state.clear();
    if (write.changes) apply_changes(*write.changes, state);
  }
  Changes found;
  for (const auto& [key, value] : entries_of(state, Table::kParked)) {
    if (read.key.value_or(key) == key) found.push_back({key, value});
  }
  const Duration takes = ties_.world.machines.between(disk_delay_, 2 * disk_delay_);
  ties_.world.note_wait(takes);
  while_running(takes, [this, &lane, read, found] {
    give(lane, [read, found](host::Host& host, Now now) { host.on_read(read, found, now); });
  });
}

void Machine::begin_sync(Lane& lane) {
  const Duration takes = ties_.world.machines.between(disk_delay_, 2 * disk_delay_);
  ties_.world.note_wait(takes);
  while_running(takes, [this, &lane, writes = lane.unsynced.size()] {
    if (disk_failed_) return ties_.world.note_wait(World::kHoldUp);
    const replica::WriteId through = lane.unsynced[writes - 1].id;
    store(lane, writes);
    if (!lane.unsynced.empty()) begin_sync(lane);
    give(lane, [through](host::Host& host, Now now) { host.on_synced(through, now); });
  });
}

void Machine::store_rows() {
  while_running(2 * disk_delay_, [this, unstored = rows_->unstored()] {
    if (disk_failed_) return;
    for (const auto& [vehicle, row] : unstored.rows) stored_rows_[vehicle].merge(row);
    if (!rows_->has_stored(unstored.revision)) rows_->note_stored(unstored.revision);
  });
}

void Machine::store(Lane& lane, std::size_t writes) {
  for (; writes > 0; --writes, lane.unsynced.pop_front()) {
    replica::DiskWrite& write = lane.unsynced.front();
    if (write.wipe) disk_.erase(write.region);
    if (write.wipe && write.header.empty()) continue;
    replica::StoredReplica& stored = disk_[write.region];
    stored.region = write.region;
    stored.header = std::move(write.header);
    if (!write.changes) continue;
    if (deltas::fits(write.coded, stored.state)) {
      ties_.world.tally.count(Event::kCodedWrite);
      check_coded_round(write, stored.state);
    }
    apply_changes(*write.changes, stored.state);
    ties_.ledger.synced(number_, write.region, stored.state);
  }
}

}  // namespace harborline::faults
