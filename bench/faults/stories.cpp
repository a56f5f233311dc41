#include "bench/faults/stories.h"

#include <malloc.h>

#include "bench/faults/nemesis.h"
#include "judge/merging.h"
#include "model/truth.h"
#include "region/rhythm.h"
#include "replica/membership.h"

namespace harborline::faults {
namespace {

constexpr Duration kGlance = 100ms;
// From the last fault's end until the cluster is whole, and every vehicle is served and weighed.
constexpr Duration kRecoverWithin = 5s;
// A machine that never returns is replaced only after about 30 s of its absence.
constexpr Duration kReplaceWithin = 45s;
// For each machine to have stored a row, though every push of it was lost.
constexpr Duration kSpreadWithin = 6s;
constexpr int kGlancesOfGoodService = 3;
// The least between a recovery and the next fault, and from that until the rest have taken over.
constexpr Duration kShortestCalm = 100ms;
constexpr Duration kTakenOverWithin = 1s;
// A commit that takes this long has waited for a member that is away.
constexpr Duration kStandbysWithin = 55ms;
// Of lying, and the most that each outage may add.
constexpr Duration kCatchWithin = 3s;
constexpr Duration kOutageAdds = 500ms;
constexpr Duration kLongestHunt = 8s;
// Known issues (EC4, AC3) make some catches among slow senders late. Those are counted, and must still come.
constexpr Duration kSparseLateness = 5s;
constexpr Duration kLull = 7s;
constexpr Duration kDatedWithin = 10ms;
constexpr Duration kFreshDatedWithin = 75ms;
// A clock that is behind by just what the radio delays looks right until a round trip is quick.
constexpr Duration kSlowestRadio = 200ms;
constexpr float kPlacedWithinM = 3.6F;
// A narrow backhaul has this many times the bandwidth of the busiest second without a fault.
constexpr double kLeastHeadroom = 1.5;
constexpr double kMostHeadroom = 2.5;
// And at least this many bytes a second to spare for each replica, since an election costs the same with any
// load.
constexpr double kSpareForAReplica = 100e3 / 8;
constexpr int kSecondsMeasured = 4;
constexpr Duration kLongestRush = 30s;

std::optional<std::string> lapse(Testbed& testbed) {
  const auto flaw = testbed.flaw();
  return flaw ? flaw : lack_of_service(testbed, true);
}

record::Row committed_row(const Testbed& testbed) {
  const Ledger::Record* record = testbed.ledger.find(testbed.liar);
  return record != nullptr ? judge::row_of(record->dossier) : record::Row{};
}

// Every machine that runs has the same row for the liar, with all that `least` has.
void demand_spread(Testbed& testbed, const std::function<record::Row()>& least) {
  await(testbed.world, testbed.world.now() + kSpreadWithin, [&]() -> std::optional<std::string> {
    std::optional<record::Row> first;
    for (const Machine& machine : testbed.machines) {
      if (!machine.running()) continue;
      const auto stored = machine.stored_rows().find(testbed.liar);
      if (stored == machine.stored_rows().end() || !stored->second.includes(least()) ||
          first.value_or(stored->second) != stored->second)
        return fmt::format("rows spread: n{} lacks some of the liar's", machine.number());
      first = stored->second;
    }
    return std::nullopt;
  });
}

bool has_record(const Machine::Disk& disk, const Key& key) {
  return std::ranges::any_of(disk, [&](const auto& entry) { return entry.second.state.contains(key); });
}

void vouch_until_whole(Testbed& testbed, Nemesis& nemesis, Machine& vouched,
                       const std::function<std::optional<std::string>()>& flaw) {
  World& world = testbed.world;
  await(world, world.now() + kRecoverWithin, [&] {
    nemesis.vouch(vouched, static_cast<RegionId>(world.below(testbed.ledger.region_count())));
    for (std::size_t region = 0; region < testbed.ledger.region_count(); ++region) {
      if (testbed.leader_of(static_cast<RegionId>(region)) == nullptr)
        nemesis.vouch(vouched, static_cast<RegionId>(region));
    }
    return flaw();
  });
}

}  // namespace

void await(World& world, Duration deadline, const std::function<std::optional<std::string>()>& lack) {
  while (const auto missing = lack()) {
    require(world.now() < deadline, "{}", *missing);
    world.run_for(kGlance);
  }
}

std::optional<std::string> lack_of_service(const Testbed& testbed, bool wants_weight) {
  for (const Vehicle& vehicle : testbed.vehicles) {
    const Duration lately = testbed.world.now() - kGlance - vehicle.report_gap();
    if (vehicle.last_served() < lately)
      return fmt::format("v{} gets no fresh, trusted scene", raw(vehicle.id()));
    if (wants_weight && testbed.referee.last_weighed(vehicle.id()) < lately)
      return fmt::format("v{} has null trust", raw(vehicle.id()));
  }
  return std::nullopt;
}

void demand_row_on_every_disk(Testbed& testbed) {
  demand_spread(testbed, [&] { return committed_row(testbed); });
}

void narrow_backhaul(Testbed& testbed) {
  World& world = testbed.world;
  Backhaul& backhaul = testbed.network.backhaul();
  await(world, kRecoverWithin, [&] { return lapse(testbed); });
  backhaul.take_usage();
  Bandwidth usual{0, 0};
  for (int second = 0; second < kSecondsMeasured; ++second) {
    world.run_for(1s);
    const Bandwidth used = backhaul.take_usage();
    usual = {std::max(usual.shared, used.shared), std::max(usual.each_machine, used.each_machine)};
  }
  const double headroom = world.chance(0.5) ? kLeastHeadroom : world.between(kLeastHeadroom, kMostHeadroom);
  const int limited = world.below(3);  // The shared wire, each machine's, or both.
  Bandwidth& bandwidth = backhaul.bandwidth;
  const double spare = kSpareForAReplica * static_cast<double>(testbed.ledger.region_count());
  if (limited != 1)
    bandwidth.shared = std::max(headroom * usual.shared, usual.shared + replica::kMembers * spare);
  if (limited != 0)
    bandwidth.each_machine = std::max(headroom * usual.each_machine, usual.each_machine + spare);
  bandwidth.buffer = world.scattered(10ms, 300ms);
  world.trace("the backhaul has {:.0f} bytes a second, {:.0f} for each machine, and buffers of {} ms",
              bandwidth.shared, bandwidth.each_machine, bandwidth.buffer / 1ms);
}

void demand_fresh_scenes(Testbed& testbed, Duration calm) {
  testbed.world.run_for(std::max(calm + kRecoverWithin - testbed.world.now(), Duration{}));
  for (Vehicle& vehicle : testbed.vehicles) vehicle.take_outcomes();
  testbed.world.run_for(4s);
  testbed.demand_fresh(99);
}

Duration demand_recovery(Testbed& testbed, const Nemesis& nemesis, Duration within) {
  World& world = testbed.world;
  while (world.now() < nemesis.calm_at()) world.run_for(nemesis.calm_at() - world.now());
  world.trace("the faults are over");
  const Duration calm = world.now();
  const auto unfinished = testbed.ledger.transfers();
  Duration recovered = calm;
  for (int good = 0; good < kGlancesOfGoodService; world.run_for(kGlance)) {
    const auto lack = lapse(testbed);
    const bool is_excused =
        testbed.ledger.may_any_doubt() && !testbed.flaw() && !lack_of_service(testbed, false);
    require(!lack || world.now() < calm + within + (is_excused ? kProbation : 0s), "recovery: {}",
            lack.value_or(""));
    if (lack) recovered = world.now() + kGlance;
    good = lack ? 0 : good + 1;
  }

  // As `check` counts it, a thinned liar has twice the interval at which it must list a vehicle.
  const Duration allowance =
      testbed.vehicles[Convoy::kLiar].is_thinned() ? 2 * thinned_interval(ObjectClass::kTruck) : 0s;
  const Duration due = std::max(world.now(), testbed.convoy.lie_begins()) + kCatchWithin + allowance;
  await(world, due + (world.sparse ? kSparseLateness : 0s), [&]() -> std::optional<std::string> {
    if (!testbed.referee.caught_at()) return "liars are caught: not even in the calm";
    for (const auto& transfer : testbed.ledger.transfers()) {
      if (unfinished.contains(transfer)) return "recovery: a dossier is still in an outbox";
    }
    return std::nullopt;
  });
  if (testbed.referee.caught_at() > due + kGlance) world.tally.count(Event::kLateCatch);
  return recovered - calm;
}

namespace {

void hunt(Testbed& testbed, Nemesis& nemesis, bool kills) {
  World& world = testbed.world;
  const Duration deadline = testbed.convoy.lie_begins() + kLongestHunt;
  world.run_for(world.between(Duration{}, 1s));
  if (kills) nemesis.hunt(deadline);
  await(world, deadline, [&]() -> std::optional<std::string> {
    if (!testbed.referee.caught_at()) return "liars are caught: not one that changes hands every second";
    return std::nullopt;
  });
  const Duration taken = testbed.referee.caught_at().value_or(deadline) - testbed.convoy.lie_begins();
  const auto outages = static_cast<int>(world.tally.faults.at(raw(Fault::kKill)));
  require(taken <= kCatchWithin + outages * kOutageAdds,
          "liars are caught: only after {} ms, with {} outages", taken / 1ms, outages);
  world.tally.slowest_hunted_catch = taken;
}

// Faults strike just as the liar is about to be flagged, when a lost or late message costs most.
void ambush(Testbed& testbed, Nemesis& nemesis) {
  World& world = testbed.world;
  const double guilt = world.between(0.85, 1);
  const auto nearly_convicts = [guilt](const judge::Pair& pair) { return pair.guilt() >= guilt; };
  await(world, testbed.convoy.lie_begins() + kCatchWithin, [&]() -> std::optional<std::string> {
    const Ledger::Record* liar = testbed.ledger.find(testbed.liar);
    if (liar != nullptr && std::ranges::any_of(liar->working.pairs, nearly_convicts)) return std::nullopt;
    return "liars are caught: not even with no faults";
  });
  nemesis.ambush();
}

// A machine is gone for long enough to be replaced, and a vehicle is silent for long enough to be parked.
void outage(Testbed& testbed, Nemesis& nemesis, bool for_good) {
  World& world = testbed.world;
  Machine& machine = testbed.machines[world.below(kMachines)];
  await(world, kRecoverWithin, [&] { return testbed.flaw(); });
  world.run_for(world.between(Duration{}, 3s));
  // A region needs an operator if one member restarts while another is gone for good.
  nemesis.rage(world.between(33s, 38s), for_good ? Fault::kSlowDisk : Fault::kKill);
  if (for_good) {
    machine.crash(Machine::Crash::kPowerLoss, std::nullopt);
  } else if (world.chance(0.5)) {
    nemesis.maroon(machine, world.between(29s, 45s));
  } else {
    nemesis.take_down(machine, world.between(29s, 35s));
  }
  world.run_for(world.between(Duration{}, 15s));
  nemesis.silence(world.between(9s, 16s));
}

// Two machines die together, so some regions are left with only a follower. Every vehicle is still answered.
// Some outages last long enough for the convoy to drive right through such a region, and leave dossiers
// there.
void stranding(Testbed& testbed, Nemesis& nemesis) {
  World& world = testbed.world;
  await(world, kRecoverWithin, [&] { return lapse(testbed); });
  world.run_for(world.between(kShortestCalm, 2s));
  const int first = world.below(kMachines);
  const Duration longer = world.chance(0.4) ? world.between(3s, 15s) : Duration{};
  for (const int machine : {first, (first + 1 + world.below(kMachines - 1)) % kMachines}) {
    world.tally.count(Fault::kKill);
    nemesis.take_down(testbed.machines[machine], kTakenOverWithin + longer + world.between(1s, 2s));
  }
  world.run_for(kTakenOverWithin);
  for (Vehicle& vehicle : testbed.vehicles) vehicle.take_outcomes();
  world.run_for(1s);
  for (Vehicle& vehicle : testbed.vehicles) {
    const Vehicle::Outcomes outcomes = vehicle.take_outcomes();
    require(outcomes.fresh + outcomes.degraded > outcomes.missed,
            "degraded, not silent: v{} missed {} reports in a second", raw(vehicle.id()), outcomes.missed);
  }
  nemesis.rage(world.now() + world.between(1s, 3s));
}

// One machine is away, for too short a time to be replaced. Standbys make up each quorum, so nobody notices.
void absence(Testbed& testbed, Nemesis& nemesis) {
  World& world = testbed.world;
  await(world, kRecoverWithin, [&] { return lapse(testbed); });
  world.run_for(world.between(kShortestCalm, 2s));
  world.tally.count(Fault::kPowerLoss);
  nemesis.take_down(testbed.machines[world.below(kMachines)], kTakenOverWithin + 3s);
  world.run_for(kTakenOverWithin);
  for (Vehicle& vehicle : testbed.vehicles) vehicle.take_outcomes();
  testbed.ledger.take_slowest_commit();
  world.run_for(2s);
  for (Vehicle& vehicle : testbed.vehicles) {
    const int degraded = vehicle.take_outcomes().degraded;
    require(degraded == 0, "standbys step in: v{} had {} degraded scenes", raw(vehicle.id()), degraded);
  }
  const Duration slowest = testbed.ledger.take_slowest_commit();
  require(slowest < kStandbysWithin, "standbys step in: a commit still took {} ms", slowest / 1ms);
}

// Every vehicle is silent until every dossier is parked and every region asleep. Faults strike as they
// return.
void night(Testbed& testbed, Nemesis& nemesis) {
  World& world = testbed.world;
  world.run_for(world.between(500ms, 3s));
  const Duration quiet = region::kParkAfter + world.between(4s, 6s);
  for (Vehicle& vehicle : testbed.vehicles) vehicle.fall_silent(quiet + world.between(Duration{}, 300ms));
  const Duration dawn = world.now() + quiet;
  world.run_for(quiet - world.between(Duration{}, 2500ms));
  nemesis.rage(dawn + world.between(300ms, 2s));
}

bool has_same_records(const Machine& one, const Machine& other) {
  return std::ranges::equal(one.disk(), other.disk(), [](const auto& own, const auto& others) {
    return Lineage::hash_of(own.second.state).record == Lineage::hash_of(others.second.state).record;
  });
}

// Most disks are lost in a lull, when each has every record, so a vouch for any that is left must lose none.
// The operator asks again and again, also while a region is on its way back.
void vouching(Testbed& testbed, Nemesis& nemesis) {
  World& world = testbed.world;
  world.run_for(world.between(1s, 5s));
  for (Vehicle& vehicle : testbed.vehicles) vehicle.fall_silent(kLull);
  world.run_for(kLull - 1s);
  const auto is_like_the_first = [&](const Machine& machine) {
    return machine.records_synced() && has_same_records(machine, testbed.machines[0]);
  };
  require(std::ranges::all_of(testbed.machines, is_like_the_first), "standbys catch up: not in a lull");
  nemesis.lose_most_disks(world.scattered(20ms, 2s));
  std::vector<Machine*> kept;
  for (Machine& machine : testbed.machines) {
    if (!machine.disk().empty()) kept.push_back(&machine);
  }
  world.run_for(nemesis.calm_at() - world.now() + world.between(Duration{}, 2s));
  vouch_until_whole(testbed, nemesis, *kept[world.below(kept.size())], [&] { return testbed.flaw(); });
  nemesis.rage(world.now() + world.between(1s, 3s));
}

// Something makes every machine want more of a narrow backhaul at once, which must not outlast its cause.
void rush(Testbed& testbed, Nemesis& nemesis) {
  World& world = testbed.world;
  narrow_backhaul(testbed);
  const Duration span = world.scattered(300ms, kLongestRush);
  switch (world.below(8)) {
    case 0:
      world.tally.count(Fault::kCityPowerCut);
      for (Machine& machine : testbed.machines) nemesis.take_down(machine, span - world.between(0ms, 300ms));
      return;
    case 1:
      return nemesis.slow_all_disks(span);
    case 2:
      return nemesis.slow_radio(span);
    case 3:
      return nemesis.choke_backhaul(world.between(0.05, 0.6), span);
    case 4:
      return nemesis.rage(world.now() + world.between(1s, 5s));
    default:
      return nemesis.cut_backhaul(span);
  }
}

enum class Story : std::uint8_t {
  kStorm,
  kAmbush,
  kHandoffs,
  kHunt,
  kParking,
  kStranding,
  kOutage,
  kLoss,
  kNight,
  kOneRegion,
  kAbsence,
  kVouching,  // Only in a strained run.
  kRush       // Every narrow run.
};
constexpr std::array<std::string_view, 13> kStoryNames{
    "storm", "ambush", "handoffs",   "hunt",    "parking",  "stranding", "outage",
    "loss",  "night",  "one region", "absence", "vouching", "rush"};
constexpr std::array<int, kStoryNames.size()> kStoryPercent{51, 15, 2, 5, 10, 5, 2, 1, 4, 4, 1, 0, 0};

Story draw_story(World& world) {
  if (world.narrow) return Story::kRush;
  if (world.sparse) return world.chance(0.8) ? Story::kStorm : Story::kParking;
  if (world.strained && world.chance(0.1)) return Story::kVouching;
  std::size_t story = 0;
  for (int left = world.below(100); left >= kStoryPercent.at(story); ++story) left -= kStoryPercent.at(story);
  return static_cast<Story>(story);
}

std::size_t heap_bytes() {
  const auto heap = mallinfo2();
  return heap.uordblks + heap.hblkhd;
}

}  // namespace

void check_times_and_places(Referee& referee, bool had_slow_radio) {
  const Duration misdating = referee.take_worst_fresh_misdating();
  require(misdating <= kFreshDatedWithin + (had_slow_radio ? kSlowestRadio : 0s),
          "time: a fresh scene was dated {} ms wrong", misdating / 1ms);
  const float misplacement_m = referee.worst_unexcused_misplacement_m();
  require(misplacement_m <= kPlacedWithinM, "places: a fresh scene had the truck {:.1f} m out",
          misplacement_m);
}

void play(World& world, const Town& town) {
  const Story story = draw_story(world);
  const bool pickets = story == Story::kHandoffs || (story <= Story::kHunt && world.chance(0.25));
  world.trace("a story of {}{}", kStoryNames.at(raw(story)), pickets ? ", on the pickets" : "");
  const Map usual_map = story == Story::kOneRegion ? Map::kWhole : Map::kQuarters;
  Testbed testbed(world, town, pickets ? Map::kPickets : usual_map,
                  pickets ? Convoy::kTopSpeedMps : world.between(3, Convoy::kTopSpeedMps));
  Nemesis nemesis(testbed);
  testbed.network.cuts_refuse = world.chance(0.3);
  if (story == Story::kStorm || story == Story::kOneRegion) {
    world.run_for(world.between(Duration{}, 1500ms));
    nemesis.rage(world.now() + world.between(1s, 5s));
  } else if (story == Story::kAmbush) {
    ambush(testbed, nemesis);
  } else if (story == Story::kParking) {
    // The faults wait until the dossier is about to go home, since each takeover puts that off.
    world.run_for(world.between(500ms, 3s));
    nemesis.silence(region::kParkAfter + world.between(-200ms, 2s));
    world.run_for(region::kParkAfter - world.between(Duration{}, 300ms));
    nemesis.rage(world.now() + world.between(1s, 4s));
  } else if (story == Story::kNight) {
    night(testbed, nemesis);
  } else if (story == Story::kAbsence) {
    absence(testbed, nemesis);
  } else if (story == Story::kVouching) {
    vouching(testbed, nemesis);
  } else if (story == Story::kRush) {
    rush(testbed, nemesis);
  } else if (story == Story::kStranding) {
    stranding(testbed, nemesis);
  } else if (story <= Story::kHunt) {
    hunt(testbed, nemesis, story == Story::kHunt);
  } else {
    outage(testbed, nemesis, story == Story::kLoss);
  }
  const Duration recovery =
      demand_recovery(testbed, nemesis, story == Story::kLoss ? kReplaceWithin : kRecoverWithin);
  demand_row_on_every_disk(testbed);
  if (story == Story::kRush) demand_fresh_scenes(testbed, nemesis.calm_at());
  const Duration misdating = testbed.referee.take_worst_misdating();
  const auto& faults = world.tally.faults;
  require(misdating <= kDatedWithin ||
              faults.at(raw(Fault::kClockJump)) + faults.at(raw(Fault::kVehicleClockJump)) > 0,
          "time: a scene was dated {} ms wrong, though every clock was right", misdating / 1ms);
  if (faults.at(raw(Fault::kVehicleClockJump)) == 0)
    check_times_and_places(testbed.referee, faults.at(raw(Fault::kBadWeather)) > 0);
  if (story != Story::kLoss && story != Story::kVouching) world.tally.slowest_recovery = recovery;
  world.tally.simulated = world.now();
  world.tally.fingerprint = testbed.network.fingerprint();
}

void vouch_for_old_copies(World& world, const Town& town) {
  Testbed testbed(world, town, Map::kQuarters, world.between(3, Convoy::kTopSpeedMps));
  Nemesis nemesis(testbed);
  world.run_for(world.between(Duration{}, testbed.convoy.lie_begins()));
  const int first = world.below(kMachines);
  const auto machine = [&](int turn) -> Machine& { return testbed.machines[(first + turn) % kMachines]; };
  const Machine::Backup old = machine(0).backup();
  demand_recovery(testbed, nemesis, kRecoverWithin);
  record::Row flagged = committed_row(testbed);
  demand_spread(testbed, [&] { return flagged; });
  world.run_for(world.between(Duration{}, 8s));

  // The keeper has either its rows and nothing else, or all else, and then it returns only after the vouch.
  world.has_lost_commits = true;
  Machine& keeper = machine(1);
  const bool keeps_rows = world.chance(0.5);
  world.trace("n{} has an old disk, and n{} keeps its {}", first, keeper.number(),
              keeps_rows ? "rows" : "replicas");
  for (int turn = 0; turn < kMachines; ++turn) {
    machine(turn).crash(Machine::Crash::kPowerLoss, std::nullopt);
    if (turn > 1) machine(turn).replace_disk({});
  }
  machine(0).replace_disk(old.replicas, old.rows);
  const Key record_key = region::Archive::flag_key(testbed.liar, flagged.entries().front().key);
  // A standby has a record only some seconds after its commit.
  const bool knows_flag = keeps_rows || has_record(keeper.disk(), record_key);
  keeper.replace_disk(keeps_rows ? Machine::Disk{} : keeper.disk(),
                      keeps_rows ? keeper.stored_rows() : record::Rows{});
  if (keeps_rows) testbed.referee.bar_liar_from(world.now());
  world.run_for(world.between(1s, 3s));
  for (int turn = 0; turn < kMachines; ++turn) {
    if (turn != 1 || keeps_rows) machine(turn).start();
  }
  world.run_for(world.between(500ms, 2s));
  vouch_until_whole(testbed, nemesis, machine(0), [&]() -> std::optional<std::string> {
    for (std::size_t region = 0; region < testbed.ledger.region_count(); ++region) {
      if (testbed.leader_of(static_cast<RegionId>(region)) == nullptr)
        return "a vouch restarts: not every region";
    }
    return std::nullopt;
  });
  if (!keeps_rows) {
    world.run_for(world.between(Duration{}, kProbation));
    keeper.start();
    testbed.referee.bar_liar_from(world.now() + kRecoverWithin);
    world.run_for(kRecoverWithin);
  }
  demand_recovery(testbed, nemesis, kRecoverWithin);
  demand_spread(testbed, [&] { return knows_flag ? flagged : record::Row{}; });
  require(keeps_rows || !knows_flag || has_record(machine(2).disk(), record_key),
          "records merge back: not the flag's");
  world.tally.simulated = world.now();
  world.tally.fingerprint = testbed.network.fingerprint();
}

void soak(World& world, const Town& town, Duration span) {
  constexpr int kSamples = 12;
  constexpr Duration kTurnover = 5s;
  constexpr double kFlat = 1.1;
  Testbed testbed(world, town, Map::kQuarters, Convoy::kTopSpeedMps);
  std::array<std::size_t, 2> peak_state{};  // In each half.
  std::array<std::size_t, 2> peak_heap{};
  for (int sample = 0, turn = 0; sample < kSamples; ++sample) {
    const int half = 2 * sample / kSamples;
    for (; world.now() < span * (sample + 1) / kSamples; ++turn) {
      world.run_for(kTurnover);
      peak_state.at(half) = std::max(peak_state.at(half), testbed.ledger.committed_bytes());
      peak_heap.at(half) = std::max(peak_heap.at(half), heap_bytes());
      // The liar stays, and the others take turns through all that are enrolled.
      const int newcomer = 1 + (turn + Convoy::kCars - 1) % (Town::kEnrolled - 1);
      testbed.vehicles[1 + turn % (Convoy::kCars - 1)].become(town.credentials(newcomer));
    }
    fmt::print("{:5} s: {:7} bytes of committed state, {:6} KiB of heap\n", world.now() / 1s,
               testbed.ledger.committed_bytes(), heap_bytes() / 1024);
  }
  require(peak_state[1] <= kFlat * peak_state[0], "bounded state: it grew from {} to {} bytes", peak_state[0],
          peak_state[1]);
  require(peak_heap[1] <= kFlat * peak_heap[0], "bounded memory: it grew from {} to {} bytes", peak_heap[0],
          peak_heap[1]);
  world.tally.simulated = world.now();
}

}  // namespace harborline::faults
