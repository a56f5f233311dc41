// Single faults on the fault simulator's testbed, whose rules are checked throughout, and what they cost.
#include <gtest/gtest.h>

#include "bench/faults/testbed.h"
#include "region/rhythm.h"
#include "replica/timing.h"

namespace harborline::faults {
namespace {

// As the manual gives it, so that a change to the product's constant is noticed.
constexpr Duration kLease = 600ms;
// Of evidence, in a leader's crash. The promise's 150, and 50 since reports are a round apart.
constexpr int kMostLostMs = 150 + 50;

const Town& town() {
  static const Town built;
  return built;
}

// The convoy is parked, in one region or across two, as the seed has it.
class Scripted : public testing::TestWithParam<int> {
 protected:
  Scripted() : world_(GetParam(), false), testbed_(world_, town(), Map::kQuarters, 0) {}

  void settle() {
    world_.run_for(4s);
    outcomes();
  }
  Vehicle::Outcomes outcomes() {
    Vehicle::Outcomes sum;
    for (Vehicle& vehicle : testbed_.vehicles) {
      const Vehicle::Outcomes one = vehicle.take_outcomes();
      sum = {sum.fresh + one.fresh, sum.degraded + one.degraded, sum.missed + one.missed,
             sum.whole + one.whole, sum.truncated + one.truncated};
    }
    return sum;
  }
  Vehicle::Outcomes outcomes_of(Duration span) {
    outcomes();
    world_.run_for(span);
    return outcomes();
  }
  Vehicle::Outcomes liars_outcomes_of(Duration span) {
    outcomes();
    world_.run_for(span);
    return testbed_.vehicles[Convoy::kLiar].take_outcomes();
  }
  RegionId region_of(const Vehicle& vehicle) const { return testbed_.ledger.find(vehicle.id())->place; }
  // Of the car's region: the leader, its two active followers, and then its standbys.
  std::vector<Machine*> members(int car = Convoy::kLiar) {
    const RegionId region = region_of(testbed_.vehicles[car]);
    const auto status = testbed_.leader_of(region)->status(region).value_or(replica::ReplicaStatus{});
    std::vector<Machine*> found;
    found.reserve(status.route.members.size());
    for (const NodeId member : status.route.members) found.push_back(&testbed_.machines.at(raw(member)));
    return found;
  }
  void cut_off_from_machines(const Machine& lone) {
    for (int other = 0; other < kMachines; ++other) {
      if (other == lone.number()) continue;
      testbed_.network.block(lone.number(), other);
      testbed_.network.block(other, lone.number());
    }
  }
  // The leader and the other active follower die, so the region goes on only if this one can take over.
  void expect_to_take_over(const std::vector<Machine*>& seated, int follower) {
    for (const int other : {0, 3 - follower}) seated[other]->crash(Machine::Crash::kKill, std::nullopt);
    world_.run_for(1s);
    EXPECT_GT(liars_outcomes_of(2s).fresh, 17);
    for (const int standby : {3, 4}) seated[standby]->crash(Machine::Crash::kKill, std::nullopt);
    expect_no_answers();
  }
  Duration evidence_lost_on_slow_disks(int number) {
    const VehicleId car = testbed_.vehicles[number].id();
    const RegionId region = testbed_.ledger.find(car)->place;
    const auto judged = [&] { return testbed_.ledger.find(car)->working.source.judged; };
    Machine& leader = *members(number).front();
    for (Machine& machine : testbed_.machines) machine.set_disk_delay(500ms);
    world_.run_for(350ms + GetParam() * 17ms);
    const WallTime committed = judged();
    const Duration proposed_at =
        testbed_.ledger.confirmed_at(region, leader.status(region).value().route.epoch);
    const Duration unproposed = world_.now() - proposed_at;
    leader.crash(Machine::Crash::kPowerLoss, std::nullopt);
    for (Machine& machine : testbed_.machines) machine.set_disk_delay(1ms);
    while (world_.now() < 10s && judged() == committed) world_.run_for(100us);
    return unproposed - (judged() - committed);
  }
  void expect_no_answers() {
    world_.run_for(1s);
    const Vehicle::Outcomes alone = liars_outcomes_of(3s);
    EXPECT_EQ(alone.fresh + alone.degraded, 0);
    EXPECT_GT(alone.missed, 20);
  }

  World world_;
  Testbed testbed_;
};

TEST_P(Scripted, ALeaderThatLosesPowerCostsNoReport) {
  settle();
  members()[0]->crash(Machine::Crash::kPowerLoss, 2s);
  const Vehicle::Outcomes after = outcomes_of(8s);
  EXPECT_EQ(after.missed + after.degraded, 0);
}

TEST_P(Scripted, RestartingEveryMachineInTurnCostsNoReport) {
  settle();
  for (Machine& machine : testbed_.machines) {
    machine.retire();
    world_.run_for(300ms);
    machine.crash(Machine::Crash::kKill, 200ms);
    world_.run_for(3s);
  }
  const Vehicle::Outcomes after = outcomes();
  EXPECT_EQ(after.missed + after.degraded, 0);
}

TEST_P(Scripted, AnyTwoMembersMayLosePowerAtOnce) {
  settle();
  const std::vector<Machine*> before = members();
  for (Machine* machine : {before[0], before[1 + GetParam() % 4]})
    machine->crash(Machine::Crash::kPowerLoss, 5s);
  world_.run_for(500ms);
  const Vehicle::Outcomes after = liars_outcomes_of(4s);
  EXPECT_EQ(after.missed + after.degraded, 0);
}

TEST_P(Scripted, APowerCutHealsThoughOneMachineStaysOff) {
  settle();
  for (Machine& machine : testbed_.machines) {
    const bool stays_off = machine.number() == GetParam() % kMachines;
    machine.crash(Machine::Crash::kPowerLoss, stays_off ? std::nullopt : std::optional(1s));
  }
  world_.run_for(3s);
  const Vehicle::Outcomes after = outcomes_of(4s);
  EXPECT_EQ(after.missed + after.degraded, 0);
}

TEST_P(Scripted, AFollowerWhoseClockIsAnHourAheadTakesOverAtNoCost) {
  settle();
  const std::vector<Machine*> before = members();
  for (Machine* follower : {before[1], before[2]}) follower->set_clock_error(1h);
  world_.run_for(8s);
  before[0]->retire();
  EXPECT_EQ(outcomes_of(3s).missed, 0);
}

TEST_P(Scripted, ALoneFollowerServesNothingUntilTheOthersAreBack) {
  settle();
  const std::vector<Machine*> before = members();
  for (Machine* machine : {before[0], before[1], before[3], before[4]})
    machine->crash(Machine::Crash::kPowerLoss, 20s);
  world_.run_for(200ms);
  const Vehicle::Outcomes lapsed = liars_outcomes_of(18800ms);
  EXPECT_EQ(lapsed.fresh + lapsed.degraded, 0);
  world_.run_for(2s);
  const Vehicle::Outcomes whole = outcomes_of(2s);
  EXPECT_EQ(whole.degraded + whole.missed, 0);
}

TEST_P(Scripted, ALoneLeaderServesDegradedScenesUntilItsLeaseEnds) {
  settle();
  const std::vector<Machine*> before = members();
  for (const int other : {1, 2, 3, 4}) before[other]->crash(Machine::Crash::kPowerLoss, std::nullopt);
  EXPECT_GE(liars_outcomes_of(kLease + 2 * kDeadline).degraded, 3);
  const Vehicle::Outcomes lapsed = liars_outcomes_of(10s);
  EXPECT_EQ(lapsed.fresh + lapsed.degraded, 0);
}

TEST_P(Scripted, AFollowerThatOutlivesTheOthersOneByOneServesNothing) {
  settle();
  const std::vector<Machine*> before = members();
  for (Machine* machine : {before[4], before[3], before[1], before[0]}) {
    machine->crash(Machine::Crash::kKill, std::nullopt);
    world_.run_for(2s);
  }
  expect_no_answers();
}

TEST_P(Scripted, ALoneFollowerThatHasRestartedServesNothing) {
  settle();
  const std::vector<Machine*> before = members();
  for (Machine* machine : {before[0], before[1], before[3], before[4]})
    machine->crash(Machine::Crash::kPowerLoss, std::nullopt);
  world_.run_for(2s);
  before[2]->crash(Machine::Crash::kKill, 100ms);
  world_.run_for(1s);
  const Vehicle::Outcomes after = liars_outcomes_of(3s);
  EXPECT_EQ(after.fresh + after.degraded, 0);
}

TEST_P(Scripted, AFollowerThatHasJustStalledCanTakeOver) {
  settle();
  const std::vector<Machine*> before = members();
  before[1]->pause(400ms);
  world_.run_for(700ms + GetParam() * 125ms);
  expect_to_take_over(before, 1);
}

TEST_P(Scripted, AFollowerThatWasSlowToRestartCanTakeOverOnceItIsSteady) {
  settle();
  world_.run_for(GetParam() * 125ms);
  const std::vector<Machine*> before = members();
  before[1]->pause(400ms);
  world_.run_for(1s);
  before[1]->crash(Machine::Crash::kKill, 500ms);
  world_.run_for(500ms + replica::kSteady + 300ms);
  expect_to_take_over(before, 1);
}

TEST_P(Scripted, AFollowerThatKeepsRestartingCostsNoEpochAndCanStillTakeOver) {
  settle();
  const std::vector<Machine*> before = members();
  const RegionId region = region_of(testbed_.vehicles[Convoy::kLiar]);
  const auto epoch = [&] { return before[0]->status(region).value_or(replica::ReplicaStatus{}).route.epoch; };
  const Epoch first = epoch();
  for (int restart = 0; restart < 75; ++restart) {
    before[2]->crash(Machine::Crash::kKill, 20ms);
    world_.run_for(400ms);
  }
  EXPECT_EQ(epoch(), first);
  world_.run_for(1500ms);
  expect_to_take_over(before, 2);
}

// Lost datagrams bring the vehicles to it, and must not keep them there.
TEST_P(Scripted, AFollowerThatIsCutOffDoesNotShutItsLeaderOut) {
  settle();
  cut_off_from_machines(*members()[1]);
  testbed_.network.weather.loss = 0.2;
  world_.run_for(3s);
  testbed_.network.weather.loss = 0;
  world_.run_for(2s);
  const Vehicle::Outcomes after = outcomes_of(3s);
  EXPECT_EQ(after.degraded + after.missed, 0);
}

TEST_P(Scripted, NoSceneIsMarkedTruncatedWithoutAFault) {
  settle();
  EXPECT_EQ(outcomes_of(10s).truncated, 0);
}

// The simulated syncs take from the delay to twice that.
TEST_P(Scripted, SlowDisksMarkNoSceneAndOnlyDelayACatch) {
  for (Machine& machine : testbed_.machines) machine.set_disk_delay(40ms);
  world_.run_for(3s);
  const Vehicle::Outcomes during = outcomes_of(10s);
  EXPECT_LT(testbed_.referee.caught_at().value_or(1h), 6s);
  EXPECT_EQ(during.truncated + during.missed, 0);
  EXPECT_LE(during.degraded, 2 * Convoy::kCars);
}

TEST_P(Scripted, ALeadersCrashOnSlowDisksLosesAboutOneRoundOfEvidence) {
  settle();
  EXPECT_LT(evidence_lost_on_slow_disks((Convoy::kLiar + 1) % Convoy::kCars) / 1ms, kMostLostMs);
}

// The crash comes before the flag. SlowCommits has the expected failure for one just after it.
TEST_P(Scripted, SoDoesALiarsWhileItsRunGrows) {
  const auto has_a_run = [this] {
    const auto* liar = testbed_.ledger.find(testbed_.vehicles[Convoy::kLiar].id());
    return liar != nullptr &&
           std::ranges::any_of(liar->working.pairs, [](const auto& pair) { return pair.length_s > 0.3F; });
  };
  while (world_.now() < 10s && !has_a_run()) world_.run_for(10ms);
  ASSERT_TRUE(has_a_run());
  EXPECT_LT(evidence_lost_on_slow_disks(Convoy::kLiar) / 1ms, kMostLostMs);
  EXPECT_FALSE(testbed_.referee.caught_at());
}

// The leader has long forgotten the car, and can't know that it is back. The cut outlasts the member's seat.
TEST_P(Scripted, TheLeadersScenesAreMarkedWhileAMemberAnswersANewcomerBeyondACut) {
  // Each two stand close, and one boundary can part only one of them.
  constexpr std::array<std::pair<int, int>, 2> kPairs{{{0, 2}, {1, 3}}};
  settle();
  std::deque<Vehicle>& cars = testbed_.vehicles;
  const auto [newcomer, resident] = kPairs.at(region_of(cars[0]) == region_of(cars[2]) ? 0 : 1);
  ASSERT_EQ(region_of(cars[newcomer]), region_of(cars[resident]));
  const Machine& lone = *members(newcomer)[GetParam() % 2];
  cars[newcomer].fall_silent(13s);
  world_.run_for(GetParam() < 4 ? 13s : 12s);
  testbed_.network.cuts_refuse = GetParam() / 2 % 2 == 1;
  cut_off_from_machines(lone);
  for (int machine = 0; machine < kMachines; ++machine) {
    if (machine != lone.number()) testbed_.network.block(kMachines + newcomer, machine);
  }
  world_.run_for(2 * region::kRound);
  outcomes();
  int answered_alone = 0;
  Vehicle::Outcomes with_leader;
  for (int tenth = 0; tenth < 400; ++tenth) {
    world_.run_for(100ms);
    const int answered = cars[newcomer].take_outcomes().degraded;
    const Vehicle::Outcomes residents = cars[resident].take_outcomes();
    ASSERT_TRUE(answered == 0 || residents.whole == 0) << "in tenth " << tenth;
    answered_alone += answered;
    with_leader.fresh += residents.fresh;
    with_leader.whole += residents.whole;
  }
  EXPECT_EQ(answered_alone > 0, GetParam() % 2 == 0 && GetParam() < 4) << "a leader does, within its lease";
  EXPECT_GT(with_leader.fresh, 380);
  EXPECT_GT(with_leader.whole, 380);
}

// Followers that lose their links need no time to give up on it, and it may go on calling scenes whole.
TEST_P(Scripted, ASuccessorAnswersNothingWhileALeaderThatIsCutOffMayStillAttest) {
  settle();
  world_.run_for(GetParam() * 12ms);
  Vehicle& vehicle = testbed_.vehicles[Convoy::kLiar];
  const RegionId region = region_of(vehicle);
  const Machine& leader = *members()[0];
  const Epoch epoch = leader.status(region).value_or(replica::ReplicaStatus{}).route.epoch;
  while (world_.now() - testbed_.ledger.confirmed_at(region, epoch) > 10ms) world_.run_for(1ms);
  cut_off_from_machines(leader);
  for (int other = 0; other < testbed_.network.stations(); ++other) {
    if (other >= kMachines) testbed_.network.block(other, leader.number());
    if (other < kMachines && other != leader.number()) testbed_.network.break_link(leader.number(), other);
  }
  world_.run_for(500ms);
  const auto answered = testbed_.referee.tracers.first_answer_after(region, epoch);
  EXPECT_GE(answered.value_or(0s) - testbed_.ledger.confirmed_at(region, epoch), region::kAttestFor);
}

// A simulated message takes from the delay to twice that.
TEST_P(Scripted, LinksWithARoundTripOfSixtyMillisecondsMarkFewScenes) {
  testbed_.network.weather.link_delay = 20ms;
  settle();
  const Vehicle::Outcomes during = outcomes_of(10s);
  EXPECT_LT(20 * during.truncated, during.whole);
  EXPECT_EQ(during.missed + during.degraded, 0);
}

// The links become quick as the leader is cut off, so the election is over long before its word runs out.
TEST_P(Scripted, ASuccessorWaitsLongerForALeaderThatWasFar) {
  testbed_.network.weather.link_delay = 25ms;
  settle();
  world_.run_for(GetParam() * 12ms);
  const RegionId region = region_of(testbed_.vehicles[Convoy::kLiar]);
  // Over such links a region is now and then taken over, and may be on its way back.
  if (testbed_.leader_of(region) == nullptr) world_.run_for(1s);
  ASSERT_NE(testbed_.leader_of(region), nullptr);
  const Machine& leader = *members()[0];
  const Epoch epoch = leader.status(region).value_or(replica::ReplicaStatus{}).route.epoch;
  testbed_.network.weather = {};
  cut_off_from_machines(leader);
  for (int other = 0; other < testbed_.network.stations(); ++other) {
    if (other >= kMachines) testbed_.network.block(other, leader.number());
    if (other < kMachines && other != leader.number()) testbed_.network.break_link(leader.number(), other);
  }
  world_.run_for(1s);
  const auto answered = testbed_.referee.tracers.first_answer_after(region, epoch);
  EXPECT_GE(answered.value_or(0s) - testbed_.ledger.confirmed_at(region, epoch),
            region::kAttestFor + replica::kFarAllowance);
}

// The region's own scenes lack the last reports to its old leader, and its neighbours have them all.
TEST_P(Scripted, AHandoverMarksOnlyItsOwnRegionsScenesAndBriefly) {
  settle();
  const auto marked = [&] { return world_.tally.events.at(raw(Event::kTruncatedScene)); };
  const auto before = marked();
  members()[0]->retire();
  world_.run_for(2s);
  EXPECT_LE(marked() - before, region::kIncompleteFor / region::kFeedGap + 2);
}

TEST_P(Scripted, ScenesAreWholeWhileAMemberIsKnownToHaveStopped) {
  settle();
  Machine& member = *members()[GetParam() % 3];
  member.retire();
  world_.run_for(300ms);
  member.crash(Machine::Crash::kKill, std::nullopt);
  world_.run_for(700ms);
  EXPECT_EQ(outcomes_of(10s).truncated, 0);
}

TEST_P(Scripted, AHandoverMarksAsLittleWhileAMemberIsLongGoneOrKnownToHaveStopped) {
  settle();
  const std::vector<Machine*> seated = members();
  Machine& gone = *seated[1 + GetParam() / 2 % 4];
  if (GetParam() % 2 == 0) gone.retire();
  world_.run_for(300ms);
  gone.crash(Machine::Crash::kKill, std::nullopt);
  world_.run_for(GetParam() % 2 == 0 ? 2s : 9100ms);
  seated[0]->retire();
  world_.run_for(1s);
  EXPECT_EQ(outcomes_of(2s).truncated, 0);
}

TEST_P(Scripted, ADrainMarksScenesOnlyForItsHandovers) {
  settle();
  cluster::Cluster next = *testbed_.cluster;
  next.nodes[members()[GetParam() % 2]->number()].standing = cluster::Standing::kDrained;
  ++next.version;
  next.place_regions();
  testbed_.cluster = std::make_shared<const cluster::Cluster>(next);
  for (Machine& machine : testbed_.machines) machine.adopt(testbed_.cluster);
  EXPECT_LE(outcomes_of(12s).truncated, 4 * Convoy::kCars);
}

// Its machine refuses connections, but so may a firewall in front of a leader that is answering alone.
TEST_P(Scripted, AMemberThatDiesWithoutAWordMarksScenesForItsLeaseAndNoLonger) {
  settle();
  Machine& gone = *members()[GetParam() % 3];
  bool had_lease = false;
  for (std::size_t region = 0; region < testbed_.ledger.region_count(); ++region)
    had_lease |= testbed_.leader_of(static_cast<RegionId>(region)) == &gone;
  gone.crash(GetParam() < 4 ? Machine::Crash::kKill : Machine::Crash::kPowerLoss, std::nullopt);
  world_.run_for(50ms);
  // The lease runs from a commit, which may have been a round ago.
  const Vehicle::Outcomes at_first = liars_outcomes_of(kLease - 50ms);
  EXPECT_GT(had_lease ? at_first.truncated : at_first.whole, 0);
  // If the lease was a neighbour's, its views are not yet 100 ms behind in the first scene.
  const int most_whole = GetParam() % 3 == 0 ? 0 : 1;
  EXPECT_TRUE(had_lease ? at_first.whole <= most_whole : at_first.truncated == 0);
  world_.run_for(1s - kLease);
  EXPECT_EQ(outcomes_of(39s).truncated, 0);
}

TEST_P(Scripted, ScenesAreWholeAgainAsSoonAsAKilledMemberIsBack) {
  settle();
  members()[1 + GetParam() % 2]->crash(Machine::Crash::kKill, 500ms);
  world_.run_for(4s);
  EXPECT_EQ(outcomes_of(3s).truncated, 0);
}

TEST_P(Scripted, AMemberThatOnceStoppedMarksScenesWhenItIsCutOffLater) {
  settle();
  Machine& leader = *members()[0];
  if (GetParam() % 2 == 1) {
    leader.retire();
    world_.run_for(300ms);
  }
  leader.crash(Machine::Crash::kKill, 500ms);
  world_.run_for(5s);
  ASSERT_EQ(members()[0], &leader);
  cut_off_from_machines(leader);
  world_.run_for(2 * region::kRound + 50ms);
  const Vehicle::Outcomes later = liars_outcomes_of(kLease - 2 * region::kRound);
  EXPECT_GT(later.fresh, 0);
  EXPECT_EQ(later.whole, 0);
}

TEST_P(Scripted, ScenesAreWholeAgainOnceASilentMemberIsReplaced) {
  settle();
  members()[GetParam() % 3]->crash(Machine::Crash::kPowerLoss, std::nullopt);
  world_.run_for(33s);
  EXPECT_EQ(outcomes_of(3s).truncated, 0);
}

TEST_P(Scripted, ALiarWhoseClockIsWrongIsCaughtInTime) {
  constexpr std::array<Duration, 8> kErrors{-450ms, -300ms, -150ms, 150ms, 300ms, 600ms, 5s, 1h};
  testbed_.vehicles[Convoy::kLiar].set_clock_error(kErrors.at(GetParam() % kErrors.size()));
  world_.run_for(testbed_.convoy.lie_begins() + 3s);
  EXPECT_TRUE(testbed_.referee.caught_at());
}

// Only in motion does a wrong date misplace anything. The service takes a few reports to find the error.
TEST(Moving, AWrongClockDelaysALiarsCatchByLessThanASecond) {
  const auto caught_at = [](int seed, Duration error) {
    World world(seed, false);
    Testbed testbed(world, town(), Map::kQuarters, Convoy::kTopSpeedMps);
    testbed.vehicles[Convoy::kLiar].set_clock_error(error);
    world.run_for(testbed.convoy.lie_begins() + 5s);
    return testbed.referee.caught_at().value();
  };
  for (int seed = 0; seed < 4; ++seed) {
    const Duration with_right_clock = caught_at(seed, 0s);
    for (const Duration error : std::array<Duration, 5>{-450ms, -300ms, 150ms, 600ms, 1h})
      EXPECT_LT(caught_at(seed, error) - with_right_clock, 1s) << error / 1ms << " ms, seed " << seed;
  }
}

// Counts only the tenths of a second in which the liar and two others had weight.
Duration judged_until_caught(int seed, const std::function<void(Testbed&)>& fault) {
  World world(seed, false);
  Testbed testbed(world, town(), Map::kQuarters, 8);
  world.run_for(testbed.convoy.lie_begins() + 1500ms);
  fault(testbed);
  Duration judged = 1500ms;
  for (; !testbed.referee.caught_at() && judged < 10s; world.run_for(100ms)) {
    const auto weighed = [&](const Vehicle& vehicle) {
      return world.now() - testbed.referee.last_weighed(vehicle.id()) < 100ms;
    };
    if (weighed(testbed.vehicles[Convoy::kLiar]) && std::ranges::count_if(testbed.vehicles, weighed) >= 3)
      judged += 100ms;
  }
  return judged;
}

TEST(Moving, AnOutageInTheMiddleOfALieDoesNotStartItsCatchAfresh) {
  for (int seed = 0; seed < 24; ++seed) {
    const Duration outage = 700ms + seed % 4 * 400ms;
    const std::map<std::string_view, std::function<void(Testbed&)>> faults{
        {"power cut",
         [&](Testbed& testbed) {
           for (Machine& machine : testbed.machines) machine.crash(Machine::Crash::kPowerLoss, outage);
         }},
        {"paused machines",
         [&](Testbed& testbed) {
           for (Machine& machine : testbed.machines) machine.pause(outage);
         }},
        {"silent vehicles", [&](Testbed& testbed) {
           for (Vehicle& vehicle : testbed.vehicles) vehicle.fall_silent(outage);
         }}};
    const Duration undisturbed = judged_until_caught(seed, [](Testbed& /*testbed*/) {});
    for (const auto& [name, fault] : faults)
      EXPECT_LT((judged_until_caught(seed, fault) - undisturbed) / 1ms, 500) << name << ", seed " << seed;
  }
}

// Of the three that have the last commits, one is off, one has an old disk, and one can't read its own.
TEST_P(Scripted, ADiskThatCannotBeReadCompletesNoQuorum) {
  settle();
  const std::vector<Machine*> seated = members();
  const Machine::Disk old = seated[1]->disk();
  for (const int standby : {3, 4}) seated[standby]->crash(Machine::Crash::kKill, std::nullopt);
  world_.run_for(2s);
  for (const int active : {0, 1, 2}) seated[active]->crash(Machine::Crash::kPowerLoss, std::nullopt);
  world_.run_for(1s);
  seated[1]->replace_disk(old);
  for (const int member : {0, 1, 3, 4}) seated[member]->start(member != 0);
  expect_no_answers();
  seated[2]->start();
  world_.run_for(3s);
  EXPECT_GT(liars_outcomes_of(2s).fresh, 17);
}

INSTANTIATE_TEST_SUITE_P(Seeds, Scripted, testing::Range(0, 8));

}  // namespace
}  // namespace harborline::faults
