#include "host/fleet_clock.h"

#include <gtest/gtest.h>

namespace harborline::host {
namespace {

class FleetClockTest : public testing::Test {
 protected:
  // Each entry is one group's clock error. A request echoes a frame that was cut 90 ms and one delay before
  // it left, and does not tell of that wait.
  void run(Duration span, const std::vector<Duration>& errors) {
    for (const Instant end = mono + span; mono < end; mono += 50ms) {
      read();
      for (std::size_t group = 0; group < errors.size(); ++group) {
        clock.observe({GroupId{group}}, truth() - delay + errors[group], mono - 2 * delay - 90ms, mono, true);
      }
    }
  }

  WallTime truth() const { return from_unix_seconds(1799150000) + mono.time_since_epoch(); }
  Now read() { return clock.correct({mono, truth() + node_error}); }

  FleetClock clock;
  Instant mono{1h};
  Duration node_error{};
  Duration delay = 20ms;
  const std::vector<Duration> honest{0ms, 0ms, 0ms, 0ms};
};

TEST_F(FleetClockTest, ARightClockIsLeftAlone) {
  run(2s, {0ms, 10ms, -30ms, 18s});
  EXPECT_EQ(clock.offset(), 0ms);
}

TEST_F(FleetClockTest, ANodeThatIsAnHourOutFollowsTheFleet) {
  node_error = 1h;
  run(400ms, honest);
  EXPECT_EQ(read().wall, truth());
  EXPECT_EQ(clock.offset(), -1h);
}

TEST_F(FleetClockTest, ANodeThatIsAFractionOfASecondOutFollowsTheFleet) {
  for (const Duration error : {350ms, 200ms, -100ms, -350ms}) {
    clock = {};
    node_error = error;
    run(400ms, honest);
    EXPECT_EQ(read().wall, truth()) << error / 1ms;
  }
}

TEST_F(FleetClockTest, NoDelayOfVehiclesOrLeadersMovesARightClock) {
  for (delay = 50ms; delay < 1500ms; delay += 100ms) {
    for (int second = 0; second < 8; ++second) {
      clock.hear_leader(truth() - delay, std::nullopt, read().mono, {});
      run(1s, second < 4 ? honest : std::vector<Duration>{});
      ASSERT_EQ(clock.offset(), 0ms) << delay / 1ms;
    }
  }
}

TEST_F(FleetClockTest, NorDoBulletinsThatAFullLinkHoldsUpForSeconds) {
  run(1s, honest);
  for (int second = 0; second < 60; ++second, run(1s, {})) {
    clock.hear_leader(truth() - 4s, std::nullopt, read().mono, {});
    clock.hear_leader(truth() - 4s, mono - 8s, read().mono, {});
    ASSERT_EQ(clock.offset(), 0ms) << second;
  }
}

TEST_F(FleetClockTest, AJumpIsKeptOutForAWhileThoughNothingHasBeenHeardForLong) {
  run(10s, {});
  node_error = -1h;
  run(2s, {});
  EXPECT_EQ(read().wall, truth());
  run(4s, {});
  EXPECT_EQ(clock.offset(), 0ms);
}

TEST_F(FleetClockTest, AMajorityOfLiarsCannotMoveItPastAThirdWhoAgreeWithTheNode) {
  run(2s, {1h, 1h, 1h, 1h, 0ms, 0ms});
  EXPECT_EQ(clock.offset(), 0ms);
}

TEST_F(FleetClockTest, ALeaderThatEchoesItsClockCorrectsAFractionOfASecond) {
  node_error = 350ms;
  clock.hear_leader(truth(), mono - 2ms, read().mono, {});
  run(400ms, {});
  EXPECT_EQ(read().wall, truth());
}

TEST_F(FleetClockTest, VehiclesThatAreNotInGoodStandingCannotMoveIt) {
  for (int step = 0; step < 20; ++step, run(50ms, {})) {
    for (int vehicle = 0; vehicle < 5; ++vehicle) clock.observe({}, truth() + 1h, mono - 100ms, mono);
  }
  EXPECT_EQ(clock.offset(), 0ms);
}

TEST_F(FleetClockTest, AChallengeIsKnownForAWhile) {
  const std::uint32_t first = clock.challenge(6, mono);
  EXPECT_EQ(clock.challenged_at(first), mono);
  EXPECT_FALSE(clock.challenged_at(0));
  for (std::uint64_t later = 10; later < 30; ++later) clock.challenge(later, mono += 100ms);
  EXPECT_FALSE(clock.challenged_at(first));
}

TEST_F(FleetClockTest, AJumpOfTheNodesClockDoesNotReachTheTimeLine) {
  run(1s, honest);
  node_error = -7s;
  EXPECT_EQ(read().wall, truth());
  run(10s, honest);
  node_error = 0s;
  EXPECT_EQ(read().wall, truth());
}

TEST_F(FleetClockTest, OneVehicleThatAgreesWithTheNodeEndsACorrection) {
  run(1s, {-1h, -1h, -1h});
  ASSERT_EQ(clock.offset(), -1h);
  run(400ms, {0ms});
  EXPECT_EQ(clock.offset(), 0ms);
}

TEST_F(FleetClockTest, AFollowerWithNoVehiclesGoesByItsLeader) {
  for (const Duration error : {Duration{1h}, Duration{2s}, Duration{-2s}}) {
    clock = {};
    node_error = error;
    for (int second = 0; second < 20; ++second) {
      clock.hear_leader(truth(), std::nullopt, read().mono, {});
      run(1s, {});
    }
    EXPECT_EQ(read().wall, truth());
    EXPECT_FALSE(clock.attested(read().mono)) << "hearsay is not passed on";
  }
}

TEST_F(FleetClockTest, ALeadersWordDoesNotOutweighAVehicleThatAgreesWithTheNode) {
  for (int second = 0; second < 5; ++second) {
    clock.hear_leader(truth() + 1h, std::nullopt, read().mono, {});
    run(1s, {0ms});
  }
  EXPECT_EQ(clock.offset(), 0ms);
}

TEST_F(FleetClockTest, OneVehicleKeepsAJumpOutOfTheTimeLine) {
  run(1s, {0ms});
  node_error = 1h;
  run(20s, {0ms});
  EXPECT_EQ(read().wall, truth());
}

TEST_F(FleetClockTest, ItIsInDoubtFromItsStartUntilRequestsLookPromptOrProveIt) {
  EXPECT_TRUE(clock.is_unconfirmed(read().mono));
  clock.observe({GroupId{}}, truth() - 350ms, std::nullopt, mono);
  EXPECT_TRUE(clock.is_unconfirmed(mono));
  clock.observe({GroupId{1}}, truth() - 20ms, std::nullopt, mono);
  EXPECT_FALSE(clock.is_unconfirmed(mono));
}

TEST_F(FleetClockTest, RequestsFromBeforeAJumpSayNothingForTheClockAfterIt) {
  clock.observe({GroupId{}}, truth(), std::nullopt, read().mono);
  node_error = 900ms;
  run(400ms, {});
  EXPECT_TRUE(read().wall == truth() || clock.is_unconfirmed(mono));
}

TEST_F(FleetClockTest, ABulletinDoesNotConfirmTheCorrectionThatItMade) {
  node_error = -1h;
  for (int second = 0; second < 3; ++second) {
    clock.hear_leader(truth() - 200ms, std::nullopt, read().mono, {});
    run(1s, {});
  }
  EXPECT_TRUE(clock.is_unconfirmed(mono));
}

TEST_F(FleetClockTest, ABulletinThatIsAsLateAsTheNodeIsSlowEndsNoConfirmedCorrection) {
  run(1s, honest);
  node_error = -96ms;
  run(1s, {});
  clock.hear_leader(truth() - 90ms, std::nullopt, read().mono, {});
  run(400ms, {});
  EXPECT_EQ(read().wall, truth());
}

TEST_F(FleetClockTest, DelayedRequestsDoNotOutweighThoseThatShowAClockToBeSlow) {
  node_error = -80ms;
  for (const Duration late : {20ms, 20ms, 20ms, 65ms, 65ms})
    clock.observe({GroupId{}}, truth() - late, std::nullopt, read().mono);
  EXPECT_TRUE(clock.is_unconfirmed(mono));
}

// Vehicles that are refused go on echoing the same challenge, so each request bounds less than the last.
TEST_F(FleetClockTest, ALooseEchoDoesNotReplaceOneThatRulesTheClockOut) {
  node_error = 130ms;
  read();
  for (const Duration echoed : {90ms, 140ms}) {
    for (std::size_t group = 0; group < 3; ++group)
      clock.observe({GroupId{group}}, truth() - 5ms, mono - echoed, mono);
  }
  run(200ms, {});
  EXPECT_TRUE(std::chrono::abs(read().wall - truth()) <= 30ms || clock.is_unconfirmed(mono));
}

// A challenge is given out for 100 ms, so its echo may be that much later than any round trip.
TEST_F(FleetClockTest, AnEchoOfAnOldChallengeConfirmsNoClockThatMayBeFarAhead) {
  for (const Duration error : {0ms, 100ms}) {
    clock = {};
    node_error = error;
    read();
    clock.observe({}, truth() - 2ms, mono - 102ms, mono, true);
    EXPECT_EQ(clock.is_unconfirmed(mono), error != 0ms) << error / 1ms;
  }
}

TEST_F(FleetClockTest, AGuessBehindASlowUplinkIsNotConfirmedFarWrong) {
  for (const Duration uplink : {10ms, 60ms, 110ms}) {
    for (const bool begins_loosely : {false, true}) {
      clock = {};
      node_error = 1h;
      delay = uplink;
      if (begins_loosely) run(400ms, honest);
      for (const Instant end = mono + 2s; mono < end; mono += 50ms) {
        read();
        for (std::size_t group = 0; group < honest.size(); ++group)
          clock.observe({GroupId{group}}, truth() - uplink, mono - 120ms, mono);
      }
      EXPECT_FALSE(clock.is_unconfirmed(mono));
      EXPECT_LE(std::chrono::abs(read().wall - truth()), 70ms) << uplink / 1ms;
    }
  }
}

TEST_F(FleetClockTest, ALateFirstRequestIsNotBlamedOnAClockThatAFreshSaveBearsOut) {
  EXPECT_GT(clock.observe({GroupId{}}, truth() - 350ms, std::nullopt, read().mono), 300ms);
  clock.note_past(truth() - 30ms, mono);
  EXPECT_EQ(clock.observe({GroupId{}}, truth() - 350ms, std::nullopt, mono), 30ms);
}

TEST_F(FleetClockTest, NorIsItTakenForFreshByAClockThatASaveShowsToBeSlow) {
  node_error = -1h;
  clock.note_past(truth() - 30ms, read().mono);
  EXPECT_EQ(clock.observe({GroupId{}}, truth() - 350ms, std::nullopt, mono), 30ms - 1h);
}

TEST_F(FleetClockTest, ACorrectionOverASlowNetworkStaysInDoubt) {
  node_error = 1h;
  delay = 300ms;
  run(2s, honest);
  EXPECT_TRUE(clock.is_unconfirmed(mono));
  delay = 20ms;
  run(400ms, honest);
  EXPECT_FALSE(clock.is_unconfirmed(mono));
  EXPECT_EQ(read().wall, truth());
}

// Its vehicles report twice a second, so their echoes say nothing of the uplink's delay.
class SlowSendersTest : public FleetClockTest {
 protected:
  SlowSendersTest() {
    node_error = -350ms;
    for (int report = 0; report < 4; ++report, run(500ms, {}))
      clock.observe({GroupId{}}, truth() - 400ms, mono - 750ms, read().mono, true);
  }
};

TEST_F(SlowSendersTest, ARequestThatComesQuicklyDisputesAClockThatOnlyLookedRight) {
  EXPECT_TRUE(clock.is_disputed_by(truth() - 20ms, std::nullopt, mono));
  run(1s, honest);
  EXPECT_FALSE(clock.is_disputed_by(truth() + 1s, std::nullopt, mono)) << "one vehicle's clock is wrong";
}

TEST_F(SlowSendersTest, TheyConfirmNoClockThatIsAsSlowAsTheUplink) { EXPECT_FALSE(clock.confirmed(mono)); }

// A round trip of 140 ms confirms a clock that is out by 120 ms, if all the delay lies one way.
TEST_F(FleetClockTest, AQuickVehicleDisputesAClockThatOnlyASlowRoundTripConfirmed) {
  for (const Duration uplink : {130ms, 10ms}) {
    clock = {};
    node_error = uplink > 100ms ? -120ms : 120ms;
    for (int report = 0; report < 10; ++report, run(100ms, {}))
      clock.observe({GroupId{}}, truth() - uplink, mono - 140ms, read().mono);
    ASSERT_TRUE(clock.confirmed(mono));
    EXPECT_FALSE(clock.is_disputed_by(truth() - uplink, mono - 140ms, mono));
    EXPECT_TRUE(clock.is_disputed_by(truth() - 2ms, std::nullopt, mono));
    EXPECT_TRUE(clock.is_disputed_by(truth() - 2ms, mono - 10ms, mono));
    EXPECT_FALSE(clock.is_disputed_by(truth() + 1s, mono - 10ms, mono)) << "its own clock is wrong";
  }
}

TEST_F(FleetClockTest, ARightClockIsNotLeftForALeadersThatMayBeThatFarWrong) {
  for (const Duration error : {-105ms, 105ms}) {
    for (int second = 0; second < 3; ++second, run(1s, {}))
      clock.hear_leader(truth() + error, mono - 2ms, read().mono, {20ms - error, 20ms + error});
    EXPECT_EQ(clock.offset(), 0ms);
  }
}

TEST_F(FleetClockTest, ATimeThatIsTakenFromALeaderKeepsItsMargin) {
  node_error = 1h;
  for (int second = 0; second < 3; ++second, run(1s, {}))
    clock.hear_leader(truth() - 105ms, mono - 2ms, read().mono, {125ms, 20ms});
  EXPECT_FALSE(clock.is_unconfirmed(mono));
  EXPECT_TRUE(clock.is_disputed_by(truth() - 2ms, std::nullopt, mono));
}

TEST_F(FleetClockTest, TooFewVehiclesToMoveItLeaveItInDoubt) {
  node_error = 350ms;
  run(2s, {0ms, 0ms});
  EXPECT_TRUE(clock.is_unconfirmed(mono));
}

TEST_F(FleetClockTest, VehiclesWhoseClocksAreEachWrongInTheirOwnWayCannotMoveIt) {
  run(2s, {100s, 2s, 3s});
  EXPECT_EQ(clock.offset(), 0ms);
}

TEST_F(FleetClockTest, TwoLiarsAloneCannotMoveIt) {
  run(2s, {1h, 1h});
  EXPECT_EQ(clock.offset(), 0ms);
}

class GatewaysClockTest : public FleetClockTest {
 protected:
  // The gateway has a listener, and so many groups of senders. Other vehicles have these errors.
  void run_gateway(Duration span, Duration error, std::size_t groups,
                   const std::vector<Duration>& others = {}) {
    for (const Instant end = mono + span; mono < end; run(50ms, others)) {
      read();
      for (std::size_t sender = 0; sender <= groups; ++sender) {
        const auto group = sender < groups ? std::optional(GroupId{100 + sender}) : std::nullopt;
        clock.observe({group, wire::PublicKey{}, is_seconded}, truth() + error - 1ms, mono - 2ms, mono);
      }
    }
  }

  bool is_seconded = true;
};

TEST_F(GatewaysClockTest, OneThatSharesTheNodesWrongClockProvesNothingToVehiclesOrOtherNodes) {
  node_error = -2s;
  run_gateway(1s, node_error, 0);
  EXPECT_TRUE(clock.is_disputed_by(truth(), std::nullopt, mono));
  EXPECT_FALSE(clock.attested(mono));
  run_gateway(1s, node_error, 0, {0ms, 0ms});
  EXPECT_TRUE(clock.is_unconfirmed(mono));
}

TEST_F(GatewaysClockTest, ItsSendersDoNotOutvoteTheNodeAndOneVehicle) {
  for (int step = 0; step < 20; ++step) {
    run_gateway(50ms, -2s, 12, {0ms});
    run_gateway(450ms, -2s, 12);
    ASSERT_EQ(clock.offset(), 0s);
  }
}

TEST_F(GatewaysClockTest, WithThreeGroupsItCorrectsANodeUntilAVehicleSidesWithThat) {
  node_error = -100ms;
  run_gateway(1s, 0s, 3);
  EXPECT_EQ(read().wall, truth());
  EXPECT_FALSE(clock.is_unconfirmed(mono));
  run_gateway(400ms, 0s, 3, {node_error - 30ms});
  EXPECT_EQ(clock.offset(), 0s);
}

TEST_F(GatewaysClockTest, ByItselfItMovesNoClock) {
  run_gateway(1s, 100ms, 2);
  is_seconded = false;
  run_gateway(1s, 100ms, 12);
  EXPECT_EQ(clock.offset(), 0s);
}

}  // namespace
}  // namespace harborline::host
