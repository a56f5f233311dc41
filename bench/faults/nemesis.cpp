#include "bench/faults/nemesis.h"

#include "host/signed_vouch.h"
#include "judge/decisions.h"

namespace harborline::faults {
namespace {

constexpr Duration kShortestFault = 5ms;
constexpr Duration kLongestFault = 3s;
constexpr Duration kLongestDrain = 5s;  // Replicas move only between machines that have been steady a while.
constexpr Duration kTrapLasts = 1s;
constexpr std::size_t kBackupsKept = 4;

}  // namespace

Nemesis::Nemesis(Testbed& testbed)
    : testbed_(testbed),
      world_(testbed.world),
      fair_weather_{world_.scattered(50us, 2ms), world_.scattered(200us, 15ms)},
      disk_delay_(world_.scattered(100us, 4ms)) {
  testbed_.network.weather = fair_weather_;
  for (Machine& machine : testbed_.machines) {
    machine.set_disk_delay(disk_delay_);
    backups_.push_back({machine.backup()});
  }
}

void Nemesis::rage(Duration end, Fault first_kind) {
  const double share = world_.between(0.15, 0.7);
  const Fault last_kind = world_.strained ? Fault::kNewMap : Fault::kInquiry;
  while (kinds_.empty()) {
    for (std::size_t kind = raw(first_kind); kind <= raw(last_kind); ++kind) {
      if (world_.chance(share)) kinds_.push_back(static_cast<Fault>(kind));
    }
  }
  mean_gap_ = world_.scattered(80ms, 1s);
  calm_at_ = std::max(calm_at_, end);
  strike_again(end);
}

void Nemesis::strike_again(Duration end) {
  // Some faults come hard on the heels of the last, to hit the takeover or recovery that it set off.
  const Duration wait =
      world_.chance(0.25) ? world_.scattered(100us, 100ms) : world_.between(Duration{}, 2 * mean_gap_);
  if (world_.now() + wait >= end) return;
  world_.after(wait, [this, end] {
    if (!testbed_.flaw() && harmed_ != nullptr && harmed_->all_synced()) harmed_ = nullptr;
    Machine& copied = victim();
    std::vector<Machine::Backup>& backups = backups_[copied.number()];
    if (backups.size() == kBackupsKept) backups.erase(backups.begin() + world_.below(kBackupsKept));
    backups.push_back(copied.backup());

    const Fault fault = kinds_[world_.below(kinds_.size())];
    inflict(fault, world_.scattered(kShortestFault, kLongestFault));
    strike_again(end);
  });
}

void Nemesis::ambush() {
  constexpr std::array kKinds{Fault::kPartition,    Fault::kOneWayPartition, Fault::kPause,
                              Fault::kCrashMidStep, Fault::kSlowDisk,        Fault::kBadWeather,
                              Fault::kOldDisk};
  if (testbed_.flaw()) return;
  for (int faults = 1 + world_.below(4); faults > 0; --faults) {
    const Fault fault = kKinds.at(world_.below(kKinds.size()));
    inflict(fault, world_.between(100ms, 700ms));
    world_.run_for(world_.scattered(1ms, 200ms));
  }
}

void Nemesis::hunt(Duration end) {
  if (world_.now() + 1s >= end) return;
  world_.after(1s, [this, end] {
    if (testbed_.referee.caught_at()) return;
    if (Machine* leader = liars_leader()) {
      world_.tally.count(Fault::kKill);
      take_down(*leader, world_.between(100ms, 400ms));
    }
    hunt(end);
  });
}

void Nemesis::inflict(Fault fault, Duration span) {
  world_.trace("FAULT {}, {} ms", kFaultNames.at(raw(fault)), span / 1ms);
  calm_at_ = std::max(calm_at_, world_.now() + span);
  // These three may come to nothing, and are counted where they take effect.
  if (fault == Fault::kCrashMidStep) return set_trap(span);
  if (fault == Fault::kOldDisk || fault == Fault::kBlankDisk) return harm_disk(fault, span);
  world_.tally.count(fault);
  Machine& machine = victim();
  Vehicle& vehicle = testbed_.vehicles[world_.below(Convoy::kCars)];
  switch (fault) {
    case Fault::kKill:
      return machine.crash(Machine::Crash::kKill, span);
    case Fault::kPowerLoss:
      return machine.crash(Machine::Crash::kPowerLoss, span);
    case Fault::kRetirement:
      machine.retire();
      return stop_later(machine, span);
    case Fault::kCityPowerCut:
      return stop_all(span);
    case Fault::kDiskFailure:
      if (world_.strained && machine.running() && world_.chance(0.5)) {
        machine.crash(any_crash(), std::nullopt);
        machine.start(false);
      }
      machine.fail_disk();
      return stop_later(machine, span);
    case Fault::kSlowDisk:
      machine.set_disk_delay(world_.scattered(10ms, 500ms));
      return undo_after(span, [this, &machine] { machine.set_disk_delay(disk_delay_); });
    case Fault::kPause:
      return machine.pause(span);
    case Fault::kPartition:
    case Fault::kOneWayPartition:
      return partition(fault == Fault::kOneWayPartition, span);
    case Fault::kBrokenLink:
      return testbed_.network.break_link(machine.number(),
                                         (machine.number() + 1 + world_.below(kMachines - 1)) % kMachines);
    case Fault::kBadWeather:
      return spoil_weather(span);
    case Fault::kSlowUplink:
      return slow_uplink(span);
    case Fault::kClockJump:
      machine.set_clock_error(clock_error('n', machine.number()));
      return undo_after(span, [&machine] { machine.set_clock_error({}); });
    case Fault::kDrain:
      return drain(world_.between(span, kLongestDrain));
    case Fault::kVehicleClockJump:
      vehicle.set_clock_error(clock_error('v', raw(vehicle.id())));
      return undo_after(span, [&vehicle] { vehicle.set_clock_error({}); });
    case Fault::kVehiclePause:
      return vehicle.pause(span);
    case Fault::kVehicleSilence:
      return silence(span);
    case Fault::kOverload:
      machine.set_overload(world_.scattered(10ms, 150ms));
      return undo_after(span, [&machine] { machine.set_overload({}); });
    case Fault::kNewMap:
      return publish_map();
    default:
      return inquire();
  }
}

void Nemesis::undo_after(Duration span, std::function<void()> undo) {
  calm_at_ = std::max(calm_at_, world_.now() + span);
  world_.after(span, std::move(undo));
}

Machine* Nemesis::liars_leader() {
  const Ledger::Record* liar = testbed_.ledger.find(testbed_.liar);
  return liar != nullptr && liar->place != kNoRegion ? testbed_.leader_of(liar->place) : nullptr;
}

Machine& Nemesis::victim() {
  Machine* leader = world_.chance(0.4) ? liars_leader() : nullptr;
  return leader != nullptr ? *leader : testbed_.machines[world_.below(kMachines)];
}

Machine::Crash Nemesis::any_crash() {
  return world_.chance(0.5) ? Machine::Crash::kKill : Machine::Crash::kPowerLoss;
}

void Nemesis::take_down(Machine& machine, Duration span) {
  calm_at_ = std::max(calm_at_, world_.now() + span);
  machine.crash(any_crash(), span);
}

// One vehicle can reach that machine alone.
void Nemesis::maroon(const Machine& machine, Duration span) {
  Network& network = testbed_.network;
  world_.tally.count(Fault::kPartition);
  world_.trace("n{} and v{} are cut off for {} ms", machine.number(), Convoy::kCommuter, span / 1ms);
  for (int other = 0; other < kMachines; ++other) {
    if (other == machine.number()) continue;
    for (const int lone : {machine.number(), kMachines + Convoy::kCommuter}) {
      network.block(lone, other);
      network.block(other, lone);
      undo_after(span, [&network, lone, other] {
        network.unblock(lone, other);
        network.unblock(other, lone);
      });
    }
  }
}

// Half the time only the processes die, which must lose no working state.
void Nemesis::stop_all(Duration span) {
  const Machine::Crash crash = any_crash();
  for (Machine& machine : testbed_.machines) machine.crash(crash, world_.between(span / 2, span));
}

void Nemesis::cut_backhaul(Duration span) {
  Network& network = testbed_.network;
  world_.tally.count(Fault::kPartition);
  world_.trace("FAULT the backhaul is out for {} ms", span / 1ms);
  for (int from = 0; from < kMachines; ++from) {
    for (int to = 0; to < kMachines; ++to) {
      if (from == to) continue;
      network.block(from, to);
      undo_after(span, [&network, from, to] { network.unblock(from, to); });
    }
  }
}

void Nemesis::choke_backhaul(double share_left, Duration span) {
  Bandwidth& bandwidth = testbed_.network.backhaul().bandwidth;
  world_.trace("FAULT the backhaul has {:.2f} of its bandwidth for {} ms", share_left, span / 1ms);
  undo_after(span, [&bandwidth, before = bandwidth] { bandwidth = before; });
  bandwidth.shared *= share_left;
  bandwidth.each_machine *= share_left;
}

void Nemesis::slow_all_disks(Duration span) {
  const Duration delay = world_.scattered(30ms, 500ms);
  world_.trace("FAULT every sync takes {} ms or more, for {} ms", delay / 1ms, span / 1ms);
  for (Machine& machine : testbed_.machines) {
    world_.tally.count(Fault::kSlowDisk);
    machine.set_disk_delay(delay);
    undo_after(span, [this, &machine] { machine.set_disk_delay(disk_delay_); });
  }
}

void Nemesis::slow_radio(Duration span) {
  world_.tally.count(Fault::kBadWeather);
  world_.trace("FAULT the radio is slow for {} ms", span / 1ms);
  testbed_.network.weather.radio_delay = world_.between(25ms, 100ms);
  undo_after(span, [this] { testbed_.network.weather = fair_weather_; });
}

void Nemesis::silence(Duration span) {
  calm_at_ = std::max(calm_at_, world_.now() + span);
  Vehicle& vehicle = testbed_.vehicles[world_.chance(0.5) ? Convoy::kLiar : Convoy::kCommuter];
  world_.trace("v{} falls silent for {} ms", raw(vehicle.id()), span / 1ms);
  vehicle.fall_silent(span);
}

void Nemesis::set_trap(Duration span) {
  constexpr std::array kTables{Table::kWorking, Table::kDossier, Table::kFlag,
                               Table::kHome,    Table::kOutbox,  Table::kChannel};
  Machine::Trap trap{{}, world_.below(12), any_crash(), span, world_.now() + kTrapLasts};
  if (world_.chance(0.8)) trap.after_writing = kTables.at(world_.below(kTables.size()));
  victim().set_trap(trap);
  calm_at_ = std::max(calm_at_, trap.expires + span);
}

void Nemesis::stop_later(Machine& machine, Duration span) {
  undo_after(span, [this, &machine] { take_down(machine, world_.scattered(kShortestFault, 500ms)); });
}

void Nemesis::harm_disk(Fault fault, Duration span) {
  Machine& machine = victim();
  if (harmed_ != nullptr || !machine.running()) return;
  harmed_ = &machine;
  world_.tally.count(fault);
  take_down(machine, span);
  const std::vector<Machine::Backup>& backups = backups_[machine.number()];
  const auto old = fault == Fault::kOldDisk ? backups[world_.below(backups.size())] : Machine::Backup{};
  machine.replace_disk(old.replicas, old.rows);
}

// Either one machine is cut off, or all are split at random. Vehicles take sides only at times.
void Nemesis::partition(bool one_way, Duration span) {
  Network& network = testbed_.network;
  const int stations = world_.chance(0.4) ? network.stations() : kMachines;
  const int lone = world_.chance(0.5) ? victim().number() : -1;
  const bool outward = world_.chance(0.5);
  const double leak = world_.chance(0.25) ? 0.4 : 0;
  std::vector<bool> inside(stations);
  for (int station = 0; station < stations; ++station)
    inside[station] = lone < 0 ? world_.chance(0.5) : station == lone;
  for (int from = 0; from < stations; ++from) {
    for (int to = 0; to < stations; ++to) {
      if (inside[from] == inside[to] || (one_way && inside[from] != outward) || world_.chance(leak)) continue;
      if (from < kMachines && to < kMachines) world_.trace("n{} can't reach n{}", from, to);
      network.block(from, to);
      undo_after(span, [&network, from, to] { network.unblock(from, to); });
    }
  }
}

void Nemesis::spoil_weather(Duration span) {
  const auto perhaps = [this](double most) { return world_.chance(0.5) ? world_.between(0, most) : 0; };
  testbed_.network.weather = {world_.scattered(100us, 60ms), world_.scattered(1ms, 100ms), perhaps(0.5),
                              perhaps(0.3), perhaps(0.1)};
  undo_after(span, [this] { testbed_.network.weather = fair_weather_; });
}

// Answers still come quickly, so a node that is slow by as much finds requests prompt.
void Nemesis::slow_uplink(Duration span) {
  testbed_.network.weather.uplink_delay = world_.between(100ms, 450ms);
  undo_after(span, [this] { testbed_.network.weather.uplink_delay = {}; });
}

void Nemesis::drain(Duration span) {
  const int drained = victim().number();
  const auto set_standing = [this, drained](cluster::Standing standing) {
    cluster::Cluster next = *testbed_.cluster;
    next.nodes[drained].standing = standing;
    ++next.version;
    next.place_regions();
    publish(next);
  };
  // One at a time, so that a region can still replace a machine that is lost.
  if (std::ranges::count(testbed_.cluster->nodes, cluster::Standing::kActive, &cluster::Node::standing) <
      kMachines)
    return;
  world_.trace("n{} is drained", drained);
  set_standing(cluster::Standing::kDrained);
  undo_after(span, [set_standing] { set_standing(cluster::Standing::kActive); });
}

// The roads stay as they are, so that the referee's map holds. Regions start afresh all the same.
void Nemesis::publish_map() {
  cluster::Cluster next = *testbed_.cluster;
  next.city = std::make_shared<const City>(*next.city);
  ++next.map_generation;
  ++next.version;
  publish(next);
}

void Nemesis::lose_most_disks(Duration span) {
  const int first = world_.below(kMachines);
  const int lost = 3 + world_.below(2);
  for (int turn = 0; turn < kMachines; ++turn) {
    Machine& machine = testbed_.machines[(first + turn) % kMachines];
    take_down(machine, world_.between(span / 2, span));
    if (turn >= lost) continue;
    world_.tally.count(Fault::kBlankDisk);
    machine.replace_disk({});
  }
}

void Nemesis::vouch(Machine& machine, RegionId region) {
  world_.tally.count(Fault::kVouch);
  testbed_.ledger.vouched(region);
  world_.trace("an operator vouches for r{} at n{}", raw(region), machine.number());
  machine.ask({.body = host::signed_vouch({region, "its other disks are lost", {1}}, Town::authority())});
}

void Nemesis::publish(const cluster::Cluster& cluster) {
  testbed_.cluster = std::make_shared<const cluster::Cluster>(cluster);
  for (Machine& machine : testbed_.machines)
    undo_after(world_.scattered(1ms, 500ms), [&machine, file = testbed_.cluster] { machine.adopt(file); });
}

void Nemesis::inquire() {
  const bool clears = world_.chance(0.5);
  const VehicleId vehicle = clears ? testbed_.liar : testbed_.vehicles[world_.below(Convoy::kCars)].id();
  const Ledger::Record* record = testbed_.ledger.find(vehicle);
  host::OperatorRequest request{testbed_.referee.asking_about(vehicle, clears && record != nullptr),
                                host::AskDossier{vehicle}};
  if (clears && record != nullptr)
    request.body =
        host::ClearFlags{vehicle, record->dossier.flags_raised, "an appeal", judge::seen_in(record->dossier)};
  victim().ask(request);
}

Duration Nemesis::clock_error(char kind, std::uint64_t number) {
  const Duration size = world_.scattered(10ms, 1h);
  const Duration error = world_.chance(0.5) ? size : -size;
  world_.trace("{}{}'s clock is set wrong by {} ms", kind, number, error / 1ms);
  return error;
}

}  // namespace harborline::faults
