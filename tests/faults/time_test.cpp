// Scenes keep the right time, whatever a node's clock says and whatever delays or repeats reports.
#include <gtest/gtest.h>

#include "bench/faults/stories.h"
#include "bench/faults/testbed.h"
#include "tests/faults/long_road.h"

namespace harborline::faults {
namespace {

// Someone with no key, who has recorded a vehicle's first datagram and sends it to every machine.
class Recording final : Station, client::Driver {
 public:
  Recording(Testbed& testbed, const wire::Credentials& credentials, Duration age)
      : testbed_(testbed), station_(testbed.network.attach(*this)) {
    Now then = Clocks{}.read(testbed.world);
    then.wall -= age;
    Report report = testbed.convoy.report(1);
    report.measured = then.wall;
    wire::Credentials for_one = credentials;
    for (const cluster::Node& node : testbed.cluster->nodes) {
      for_one.seeds = {node.contact()};
      client::Core(for_one, *this).submit(report, then.mono, then);
    }
  }

 private:
  void on_datagram(int /*from*/, Bytes /*datagram*/) override {}
  void send(const Endpoint& to, ByteView datagram) override {
    testbed_.network.send_datagram(station_, station_at(to), datagram);
  }
  std::uint64_t random() override { return testbed_.world.random(); }
  void deliver(const client::Delivered& /*scene*/) override {}
  void settle(const DeliveryRecord& /*record*/) override {}
  void refused(Refusal /*cause*/) override {}

  Testbed& testbed_;
  int station_;
};

class Time : public testing::TestWithParam<int> {
 protected:
  static const Town& town() {
    static const Town built;
    return built;
  }
  int fresh_answers_in(Duration span) {
    for (Vehicle& vehicle : testbed.vehicles) vehicle.take_outcomes();
    world.run_for(span);
    int fresh = 0;
    for (Vehicle& vehicle : testbed.vehicles) fresh += vehicle.take_outcomes().fresh;
    return fresh;
  }

  explicit Time(double its_speed_mps = 0) : speed_mps(its_speed_mps) {}

  double speed_mps;
  World world{static_cast<std::uint64_t>(GetParam()), false};
  Testbed testbed{world, town(), Map::kQuarters, speed_mps};
};

TEST_P(Time, ReplayedFirstDatagramsDoNotMoveIt) {
  world.run_for(2s);
  std::deque<Recording> recordings;
  for (int vehicle = Convoy::kCars; vehicle < Town::kEnrolled; ++vehicle) {
    recordings.emplace_back(testbed, town().credentials(vehicle), 67s);
    world.run_for(GetParam() % 8 * 5ms);
  }
  EXPECT_GE(fresh_answers_in(2s), 19 * Convoy::kCars);
  EXPECT_LT(testbed.referee.take_worst_misdating(), 10ms);
  for (int vehicle = Convoy::kCars; vehicle < Town::kEnrolled; ++vehicle)
    EXPECT_EQ(testbed.ledger.find(static_cast<VehicleId>(vehicle)), nullptr);
}

TEST_P(Time, ASlowNetworkDoesNotMoveIt) {
  world.run_for(2s);
  testbed.network.weather.radio_delay = 100ms + GetParam() % 8 * 100ms;
  testbed.network.weather.link_delay = GetParam() % 2 * 30ms + 1ms;
  world.run_for(5s);
  testbed.network.weather = {};
  world.run_for(3s);
  EXPECT_LT(testbed.referee.take_worst_misdating(), 10ms);
}

TEST_P(Time, ANodeThatStartsWithAWrongClockFollowsItsVehiclesOrItsNeighbours) {
  constexpr std::array<Duration, 8> kErrors{350ms, -350ms, 700ms, -2s, 5s, 1h, -1h, 200ms};
  const auto leader = testbed.cluster->preferred_nodes(static_cast<RegionId>(GetParam() % 4)).front();
  testbed.machines.at(raw(leader)).set_clock_error(kErrors.at(GetParam() / 4 % kErrors.size()));
  world.run_for(2s);
  testbed.referee.take_worst_misdating();
  EXPECT_GE(fresh_answers_in(2s), 19 * Convoy::kCars);
  EXPECT_LT(testbed.referee.take_worst_misdating(), 60ms);
}

class TimeOnTheMove : public Time {
 protected:
  TimeOnTheMove() : Time(10) {}
};

TEST_P(TimeOnTheMove, ANodeThatRestartsWithAWrongClockDatesNoFreshSceneByIt) {
  constexpr std::array<Duration, 4> kErrors{350ms, -350ms, 100ms, -100ms};
  world.run_for(2s);
  for (Machine& machine : testbed.machines) {
    machine.crash(Machine::Crash::kKill, 300ms);
    if (machine.number() == GetParam() % kMachines || GetParam() >= 24)
      machine.set_clock_error(kErrors.at(GetParam() % kErrors.size()));
  }
  world.run_for(3s);
  EXPECT_GE(fresh_answers_in(2s), 19 * Convoy::kCars);
  EXPECT_LT(testbed.referee.take_worst_fresh_misdating(), 50ms);
  EXPECT_LT(testbed.referee.take_worst_misplacement_m(), 1);
}

TEST_P(Time, ASlowNetworkDoesNotBringAWrongClockBack) {
  for (Machine& machine : testbed.machines) machine.set_clock_error(GetParam() % 2 == 0 ? 350ms : -100ms);
  world.run_for(2s);
  testbed.referee.take_worst_fresh_misdating();
  testbed.network.weather.radio_delay = 100ms + GetParam() % 8 * 50ms;
  world.run_for(3s);
  testbed.network.weather = {};
  world.run_for(2s);
  EXPECT_LT(testbed.referee.take_worst_fresh_misdating(), 50ms);
}

TEST_P(TimeOnTheMove, ASuddenDelayOfEveryReportMisplacesNothingInAFreshScene) {
  for (Machine& machine : testbed.machines) machine.set_clock_error(GetParam() / 8 % 3 * 80ms - 80ms);
  world.run_for(3s + GetParam() * 7ms);
  testbed.referee.take_worst_misplacement_m();
  testbed.network.weather.uplink_delay = 120ms + GetParam() % 8 * 50ms;
  world.run_for(3s);
  testbed.network.weather = {};
  world.run_for(2s);
  EXPECT_LT(testbed.referee.take_worst_misplacement_m(), 1);
}

// Such a node takes the delay for an error of its clock, and so takes every report to be younger than it is.
TEST_P(TimeOnTheMove, ARestartDuringADelayMisplacesNothingOnceTheDelayEnds) {
  constexpr std::array<Duration, 4> kErrors{350ms, 1h, 100ms, -2s};
  const auto is_struck = [](const Machine& machine) {
    return machine.number() == GetParam() / 4 % kMachines || GetParam() >= 24;
  };
  world.run_for(2s);
  testbed.network.weather.uplink_delay = 400ms - GetParam() % 3 * 100ms;
  world.run_for(1s);
  for (Machine& machine : testbed.machines) {
    if (!is_struck(machine)) continue;
    machine.crash(Machine::Crash::kKill, 300ms);
    machine.set_clock_error(kErrors.at(GetParam() % kErrors.size()));
  }
  world.run_for(15s + GetParam() * 130ms);
  EXPECT_LT(testbed.referee.take_worst_misplacement_m(), 1) << "during the delay";
  testbed.network.weather = {};
  world.run_for(3s);
  EXPECT_GE(fresh_answers_in(2s), 19 * Convoy::kCars);
  EXPECT_LT(testbed.referee.take_worst_misplacement_m(), 1);
}

TEST_P(TimeOnTheMove, ARestartDuringAnUplinkDelayMisplacesNothingOnceItEnds) {
  for (Machine& machine : testbed.machines) machine.set_clock_error(GetParam() % 2 == 0 ? 350ms : 0ms);
  world.run_for(3s + GetParam() * 7ms);
  testbed.network.weather.uplink_delay = 400ms;
  world.run_for(1s);
  for (Machine& machine : testbed.machines) machine.crash(Machine::Crash::kKill, 300ms);
  world.run_for(3s);
  testbed.network.weather = {};
  world.run_for(2s);
  EXPECT_LT(testbed.referee.take_worst_fresh_misdating(), 50ms);
  EXPECT_LT(testbed.referee.take_worst_misplacement_m(), 1);
}

// Requests then look prompt to it, and only their echoes show that they are not.
TEST_P(TimeOnTheMove, ANodeThatIsAsSlowAsTheUplinkDatesAndPlacesNothingWronglyInAFreshScene) {
  const Duration delay = 400ms - GetParam() % 3 * 100ms;
  world.run_for(2s);
  testbed.network.weather.uplink_delay = delay;
  world.run_for(500ms);
  for (Machine& machine : testbed.machines) {
    if (machine.number() != GetParam() % kMachines && GetParam() < 20) continue;
    machine.crash(Machine::Crash::kKill, 100ms);
    machine.set_clock_error(50ms - delay);
  }
  world.run_for(GetParam() % 4 == 0 ? 300ms + GetParam() * 20ms : 5s + GetParam() * 13ms);
  testbed.network.weather = {};
  world.run_for(3s);
  EXPECT_GE(fresh_answers_in(2s), 19 * Convoy::kCars);
  EXPECT_LT(testbed.referee.take_worst_fresh_misdating(), 50ms);
  EXPECT_LT(testbed.referee.take_worst_misplacement_m(), 1);
}

// The referee follows the truck's belief through each takeover.
TEST_P(TimeOnTheMove, ARegionThatIsHandedBetweenTwoWrongClocksKeepsItsBeliefs) {
  constexpr std::array<Duration, 4> kErrors{350ms, -350ms, 120ms, -2s};
  world.run_for(3s);
  const RegionId region = testbed.ledger.find(testbed.liar)->place;
  const std::vector<NodeId> members = testbed.cluster->preferred_nodes(region);
  for (const int rank : {1, 0}) {
    Machine& machine = testbed.machines.at(raw(members.at(rank)));
    machine.retire();
    world.run_for(300ms);
    machine.crash(Machine::Crash::kKill, 100ms);
    machine.set_clock_error(kErrors.at((rank == 0 ? GetParam() : GetParam() / 4) % kErrors.size()));
    world.run_for(200ms + GetParam() / 16 * 2s);
  }
  world.run_for(4s);
  EXPECT_GT(world.tally.events.at(raw(Event::kBeliefInherited)), 0);
  EXPECT_LT(testbed.referee.take_worst_fresh_misdating(), 50ms);
}

// The first report that the second leader gets may be a straggler, which a fast clock would explain as well.
// The referee follows the truck's belief.
class TwoRestarts : public testing::TestWithParam<int> {
 protected:
  // `stop_first` begins the first outage. The uplink is then slow until the second.
  static void play(const std::function<void(Testbed&)>& stop_first, std::uint64_t first_seed) {
    static const Town town;
    for (std::uint64_t seed = first_seed + 20 * GetParam(), end = seed + 20; seed < end; ++seed) {
      SCOPED_TRACE(seed);
      World world(seed, false);
      Testbed testbed(world, town, Map::kPickets, Convoy::kTopSpeedMps);
      stop_first(testbed);
      testbed.network.weather.uplink_delay = world.between(400ms, 450ms);
      world.run_for(world.between(500ms, 850ms));
      testbed.network.weather.uplink_delay = {};
      const Duration outage = world.between(5ms, 30ms);
      for (Machine& machine : testbed.machines) machine.crash(Machine::Crash::kKill, outage);
      world.run_for(600ms);
      EXPECT_NO_THROW(check_times_and_places(testbed.referee, true));
    }
  }
};

TEST_P(TwoRestarts, BehindASlowUplinkTheyMisplaceNoTruckAndLoseNoBelief) {
  const auto stop_briefly = [](Testbed& testbed) {
    testbed.world.run_for(400ms);
    for (Machine& machine : testbed.machines) machine.crash(Machine::Crash::kPowerLoss, 20ms);
  };
  play(stop_briefly, 400);
}

// The last save's date then says nothing of a straggler's age.
TEST_P(TwoRestarts, NorIfTheFirstOutageIsAsLongAsTheDelay) {
  const auto stop_for_long = [](Testbed& testbed) {
    testbed.world.run_for(testbed.world.between(600ms, 700ms));
    for (Machine& machine : testbed.machines) machine.crash(Machine::Crash::kKill, 400ms);
  };
  play(stop_for_long, 0);
}

// Its sightings lie where the truck was to be a moment later, and it may be the first that a new leader
// hears.
class SlowVehicleClock : public testing::TestWithParam<int> {};

TEST_P(SlowVehicleClock, TakesNoBeliefFromItsObjectAtARestart) {
  static const Town town;
  for (std::uint64_t seed = 20 * GetParam(), end = seed + 20; seed < end; ++seed) {
    SCOPED_TRACE(seed);
    World world(seed, false);
    Testbed testbed(world, town, Map::kPickets, Convoy::kTopSpeedMps);
    world.run_for(world.between(500ms, 1500ms));
    testbed.vehicles[world.below(Convoy::kCars)].set_clock_error(-world.between(200ms, 450ms));
    world.run_for(world.between(Duration{}, 200ms));
    for (Machine& machine : testbed.machines)
      machine.crash(Machine::Crash::kKill, world.between(50ms, 150ms));
    EXPECT_NO_THROW(world.run_for(600ms));
  }
}

// Two groups are too few to move a clock.
class TimeOfASmallFleet : public Time {
 protected:
  static constexpr int kFleet = 2;

  TimeOfASmallFleet() {
    for (int car = kFleet; car < Convoy::kCars; ++car) testbed.vehicles[car].fall_silent(1h);
  }

  Duration error = 600ms + GetParam() % 4 * 250ms;
};

TEST_P(TimeOfASmallFleet, AFastHeirHasItsLeadersTime) {
  world.run_for(2s);
  const RegionId region = testbed.ledger.find(testbed.vehicles[0].id())->place;
  Machine& leader = *testbed.leader_of(region);
  Machine& heir = testbed.machines.at(raw(testbed.cluster->preferred_nodes(region).at(1)));
  heir.crash(Machine::Crash::kKill, 100ms);
  heir.set_clock_error(error);
  world.run_for(6s);
  leader.retire();
  testbed.vehicles[0].take_outcomes();
  world.run_for(3s);
  EXPECT_EQ(testbed.leader_of(region), &heir);
  EXPECT_GE(testbed.vehicles[0].take_outcomes().fresh, 28);
  EXPECT_LT(testbed.referee.take_worst_fresh_misdating(), 50ms);
}

TEST_P(TimeOfASmallFleet, FastNodesThatNobodyCanCorrectGiveStaleScenes) {
  for (Machine& machine : testbed.machines) machine.set_clock_error(error);
  world.run_for(2s);
  for (int car = 0; car < kFleet; ++car) testbed.vehicles[car].take_outcomes();
  world.run_for(3s);
  for (int car = 0; car < kFleet; ++car) {
    const Vehicle::Outcomes outcomes = testbed.vehicles[car].take_outcomes();
    EXPECT_GE(outcomes.whole + outcomes.truncated, 28);
    EXPECT_EQ(outcomes.fresh + outcomes.degraded, 0);
  }
}

// One depot's buses share a wrong clock. They fill a region, and the other regions have a car each.
class WrongDepot : public testing::TestWithParam<Duration> {
 protected:
  static constexpr int kNodes = 6;

  void add_buses(int count, int region) {
    for (; count > 0; --count) road.add_car(region).clock_error = GetParam();
  }
  void expect_served(LongRoad::Car& car) {
    const int before = car.fresh;
    road.world.run_for(1s);
    EXPECT_GE(car.fresh - before, 9) << "in region " << car.region;
  }

  LongRoad road{kNodes, 1, kNodes};
};

TEST_P(WrongDepot, KeepsOutNoCarWhoseTimeTheNodesShare) {
  for (int region = 0; region < 2 * kNodes; ++region) road.add_car(region);
  road.world.run_for(2s);
  add_buses(20, 0);
  add_buses(8, 1);
  road.world.run_for(2s);
  for (int car = 0; car < 2 * kNodes; ++car) expect_served(road.cars.at(car));
  for (const LongRoad::Node& node : road.nodes) EXPECT_EQ(node.host().counters().clock_offset, 0s);
}

TEST_P(WrongDepot, NorOneThatComesAfterTheNodesHaveTakenItsTime) {
  add_buses(8, 0);
  road.world.run_for(6s);
  expect_served(road.cars.front());
  for (const int region : {0, 7}) {
    LongRoad::Car& car = road.add_car(region);
    road.world.run_for(3s);
    expect_served(car);
  }
}

// The nodes and one vehicle then have the wrong time.
TEST_P(WrongDepot, IsFollowedOnceItIsNearlyTheWholeFleet) {
  road.spacing_m = 5;
  road.add_car(0);
  add_buses(90, 0);
  road.world.run_for(3s);
  expect_served(road.cars.back());
}

INSTANTIATE_TEST_SUITE_P(Errors, WrongDepot, testing::Values(18s, -18s, 700ms, -400ms));
INSTANTIATE_TEST_SUITE_P(Seeds, TimeOfASmallFleet, testing::Range(0, 8));
INSTANTIATE_TEST_SUITE_P(Seeds, SlowVehicleClock, testing::Range(0, 16));
INSTANTIATE_TEST_SUITE_P(Seeds, TwoRestarts, testing::Range(0, 25));
INSTANTIATE_TEST_SUITE_P(Seeds, Time, testing::Range(0, 32));
INSTANTIATE_TEST_SUITE_P(Seeds, TimeOnTheMove, testing::Range(0, 32));

}  // namespace
}  // namespace harborline::faults
