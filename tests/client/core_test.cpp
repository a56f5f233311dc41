#include <gmock/gmock.h>

#include <numeric>

#include "tests/client/rig.h"

namespace harborline::client {
namespace {

bool fresh(const DeliveryRecord& record) { return record.is_fresh(); }

class ClientCore : public testing::Test {
 protected:
  ClientCore() { rig_.warm_up(); }

  std::vector<std::optional<Duration>> latencies() const {
    std::vector<std::optional<Duration>> all(rig_.records.size());
    std::ranges::transform(rig_.records, all.begin(), &DeliveryRecord::latency);
    return all;
  }
  std::vector<std::size_t> requests() const {
    std::vector<std::size_t> counts(rig_.nodes.size());
    std::ranges::transform(rig_.nodes, counts.begin(),
                           [](const Rig::Node& node) { return node.requests.size(); });
    return counts;
  }
  FrameNumber warm_frame() {
    rig_.drive();
    return rig_.records.back().frame;
  }

  Rig rig_;
};

using testing::ElementsAre;

TEST(ClientStart, AsksASeedOnceAndThenTheLeader) {
  Rig rig;
  rig.drive(3);
  EXPECT_EQ(rig.nodes[3].requests.size(), 1);
  ASSERT_EQ(rig.nodes[0].requests.size(), 2);
  EXPECT_EQ(rig.nodes[0].requests[0].region, RegionId{4});
  EXPECT_EQ(std::ranges::count_if(rig.records, fresh), 3);
}

TEST(ClientStart, NeedsASeed) { EXPECT_ANY_THROW(ContactList({}, 0)); }

TEST_F(ClientCore, SendsEachReportOnceAndAcknowledgesTheLastScene) {
  rig_.drive(2);
  EXPECT_THAT(requests(), ElementsAre(2, 0, 0, 0));
  EXPECT_EQ(rig_.nodes[0].requests[1].acknowledged.value_or(wire::Acknowledged{}).frame,
            rig_.records[0].frame);
  EXPECT_THAT(latencies(), ElementsAre(5ms, 5ms));
  EXPECT_EQ(rig_.core.next_deadline(), Instant::max());
}

TEST_F(ClientCore, NoWaitIsTakenForThatOfAClientThatCannotTellALongerOne) {
  rig_.drive();
  for (Duration wait = 40ms; wait < 90ms; wait += 5ms) {
    rig_.wait(wait);
    rig_.drive();
    EXPECT_FALSE(rig_.nodes[0].requests.back().may_have_waited_longer()) << wait / 1ms;
  }
}

TEST_F(ClientCore, ASlowSenderTellsHowLongItHasHadTheSceneThatItEchoes) {
  rig_.drive();
  rig_.wait(400ms);
  rig_.drive();
  const wire::Request& request = rig_.nodes[0].requests.at(1);
  EXPECT_EQ(request.echo_delay, 490ms);
  EXPECT_FALSE(request.may_have_waited_longer());
  EXPECT_EQ(request.acknowledged.value_or(wire::Acknowledged{}).frame, rig_.records[0].frame);
}

TEST_F(ClientCore, FallbacksKnowTheVehicleBeforeTheyAreNeeded) {
  EXPECT_EQ(rig_.nodes[1].responder->known_senders(), 1);
  EXPECT_EQ(rig_.nodes[2].responder->known_senders(), 1);
}

TEST_F(ClientCore, OnlyTheFirstReportWaitsForADeadLeader) {
  rig_.nodes[0].alive = false;
  rig_.drive(3);
  EXPECT_THAT(latencies(), ElementsAre(40ms, 5ms, 5ms));
  EXPECT_TRUE(rig_.nodes[1].requests.at(0).resent);
  EXPECT_EQ(rig_.nodes[1].requests.at(0).sent, rig_.clocks().wall - 265ms);
}

TEST_F(ClientCore, StopsAskingFallbacksOnceTheLeaderAnswersAgain) {
  rig_.nodes[0].alive = false;
  rig_.drive();
  rig_.nodes[0] = {.responder = std::move(rig_.nodes[0].responder), .delay = 9ms};
  rig_.drive(5);
  EXPECT_THAT(requests(), ElementsAre(5, 2, 0, 0));
}

TEST_F(ClientCore, DoesNotPileResendsOnALeaderThatIsSlowAndAnswering) {
  rig_.drive(16);
  for (Rig::Node& node : rig_.nodes) node.delay = 60ms;
  rig_.drive(2);
  const std::vector<std::size_t> before = requests();
  for (Rig::Node& node : rig_.nodes) node.delay = 90ms;
  rig_.drive(16);
  const std::vector<std::size_t> after = requests();
  EXPECT_EQ(after[0], before[0] + 16);
  EXPECT_EQ(after[1] + after[2] + after[3], before[1] + before[2] + before[3] + 2) << "one report is a scout";
}

// So long a silence may be a crash, and waiting it out would leave no time for a takeover.
TEST_F(ClientCore, SendsEachFallbackOneCopyOfWhatALeaderIsVerySlowToAnswer) {
  rig_.drive(16);
  for (Rig::Node& node : rig_.nodes) node.delay = 90ms;
  rig_.drive(3);
  const std::vector<std::size_t> before = requests();
  for (Rig::Node& node : rig_.nodes) node.delay = 115ms;
  rig_.drive(5);
  EXPECT_THAT(requests(), ElementsAre(before[0] + 5, before[1] + 5, before[2] + 5, before[3]));
}

TEST_F(ClientCore, StallsDoNotMakeItSlowToNoticeACrash) {
  rig_.drive(16);
  rig_.nodes[0].delay = 140ms;
  rig_.nodes[1].alive = rig_.nodes[2].alive = false;
  rig_.drive(4);
  rig_.nodes[0].alive = false;
  rig_.nodes[1].alive = rig_.nodes[2].alive = true;
  rig_.drive();
  rig_.wait(kDeadline);
  EXPECT_TRUE(fresh(rig_.records.back()));
}

TEST_F(ClientCore, AddsAQuarterToARegionThatDropsItsReports) {
  for (Rig::Node& node : rig_.nodes) node.delay = 1h;
  rig_.drive(100);
  for (Rig::Node& node : rig_.nodes) node.requests.clear();
  rig_.drive(100);
  const std::vector<std::size_t> counts = requests();
  EXPECT_EQ(std::reduce(counts.begin(), counts.end()), 125);
}

TEST_F(ClientCore, KeepsToTheOneContactThatItCanReachWhenItCanAffordNoCopies) {
  rig_.nodes[0].alive = rig_.nodes[1].alive = rig_.nodes[3].alive = false;
  rig_.drive(200);
  EXPECT_EQ(std::ranges::count_if(rig_.records, fresh), 200);
}

TEST_F(ClientCore, FindsTheOneContactThatReturnsFromALongOutage) {
  for (Rig::Node& node : rig_.nodes) node.alive = false;
  rig_.drive(100);
  rig_.nodes[2].alive = true;
  rig_.drive(5);
  rig_.records.clear();
  rig_.drive(20);
  EXPECT_EQ(std::ranges::count_if(rig_.records, fresh), 20);
}

TEST_F(ClientCore, MeetsTheDeadlineWithTwoOfThreeContactsDead) {
  rig_.nodes[0].alive = rig_.nodes[1].alive = false;
  rig_.drive(2);
  EXPECT_THAT(latencies(), ElementsAre(75ms, 5ms));
}

TEST_F(ClientCore, ARestartedLeaderCostsOneResend) {
  rig_.restart(0);
  rig_.drive(4);
  EXPECT_THAT(latencies(), ElementsAre(40ms, 5ms, 5ms, 5ms));
  EXPECT_EQ(rig_.nodes[0].requests.size(), 3);
}

TEST_F(ClientCore, ReturnsToALeaderThatRestartedWhileInDoubt) {
  rig_.nodes[0].degraded = true;
  rig_.drive();
  rig_.nodes[0].degraded = false;
  rig_.restart(0);
  rig_.drive(5);
  EXPECT_THAT(requests(), ElementsAre(6, 2, 0, 0));
}

TEST_F(ClientCore, FindsARegionThatHasMovedThroughASeed) {
  rig_.nodes[0].alive = rig_.nodes[1].alive = rig_.nodes[2].alive = false;
  rig_.route_to({3});
  rig_.drive(6);
  EXPECT_THAT(latencies(), ElementsAre(std::nullopt, std::nullopt, std::nullopt, 5ms, 5ms, 5ms));
}

TEST_F(ClientCore, AsksSeedsEverMoreSlowlyAndKeepsTryingItsContacts) {
  rig_.nodes[0].alive = rig_.nodes[1].alive = rig_.nodes[2].alive = false;
  rig_.nodes[3].refusal = Refusal::kUnserved;
  rig_.drive(300);
  EXPECT_THAT(rig_.nodes[3].requests.size(), testing::AllOf(testing::Ge(15), testing::Le(30)));
  rig_.nodes[0].alive = true;
  rig_.drive(6);
  EXPECT_TRUE(std::ranges::any_of(rig_.records, fresh));
}

TEST_F(ClientCore, FollowsTheSteeringOfARefusalAtOnce) {
  rig_.nodes[0].refusal = Refusal::kUnserved;
  rig_.route_to({2, 1, 0});
  rig_.drive(2);
  EXPECT_THAT(latencies(), ElementsAre(10ms, 5ms));
  EXPECT_THAT(requests(), ElementsAre(1, 0, 2, 0));
}

TEST_F(ClientCore, AddsNoLoadToAnOverloadedRegion) {
  rig_.nodes[0].refusal = Refusal::kOverloaded;
  rig_.drive(10);
  rig_.wait(Core::kGiveUpAfter);
  EXPECT_THAT(requests(), ElementsAre(10, 0, 0, 0));
  EXPECT_THAT(latencies(), testing::AllOf(testing::SizeIs(10), testing::Each(std::nullopt)));
}

TEST_F(ClientCore, DeliversADegradedSceneAndThenABetterOne) {
  rig_.nodes[0].degraded = true;
  rig_.drive();
  ASSERT_EQ(rig_.scenes.size(), 2);
  EXPECT_TRUE(rig_.scenes[0].held->frame.head.degraded);
  EXPECT_THAT(latencies(), ElementsAre(10ms));
  EXPECT_TRUE(fresh(rig_.records[0]));
}

TEST_F(ClientCore, RecordsADegradedSceneWhenThereIsNoBetter) {
  for (Rig::Node& node : rig_.nodes) node.degraded = true;
  rig_.drive();
  rig_.wait(kDeadline);
  EXPECT_THAT(latencies(), ElementsAre(5ms));
  EXPECT_TRUE(rig_.records.at(0).degraded);
}

TEST_F(ClientCore, DropsADeposedLeadersFrameAndAsksElsewhere) {
  rig_.nodes[0].stuck_at = FrameNumber{raw(warm_frame()) - 1};
  rig_.drive();
  ASSERT_EQ(rig_.scenes.size(), 2);
  EXPECT_GT(rig_.scenes[1].held->frame.head.number, rig_.scenes[0].held->frame.head.number);
  EXPECT_THAT(latencies(), ElementsAre(5ms, 10ms));
}

TEST_F(ClientCore, ARepeatedFrameSettlesItsReportAndIsNotDeliveredAgain) {
  rig_.nodes[0].stuck_at = warm_frame();
  rig_.drive();
  EXPECT_EQ(rig_.scenes.size(), 1);
  EXPECT_THAT(latencies(), ElementsAre(5ms, 5ms));
}

TEST_F(ClientCore, IgnoresAReplayedAnswer) {
  rig_.drive();
  const Bytes recorded = rig_.last_answer;
  rig_.core.submit(samples::report(1), rig_.now, rig_.clocks());
  rig_.core.on_datagram(recorded, rig_.now);
  EXPECT_EQ(rig_.scenes.size(), 1);
  EXPECT_EQ(rig_.records.size(), 1);
}

TEST_F(ClientCore, ASceneGoesStaleWhileItWaitsToBeRead) {
  const Instant sent = rig_.now;
  rig_.drive();
  EXPECT_FALSE(rig_.scenes.at(0).freshness.stale(sent + kDeadline));
  EXPECT_TRUE(rig_.scenes.at(0).freshness.stale(sent + kDeadline + 1us));
}

TEST_F(ClientCore, APausedNodesLateSceneIsStaleThoughTheNodeThinksNot) {
  for (Rig::Node& node : rig_.nodes) node.delay = 400ms;
  rig_.drive();
  rig_.wait(1s);
  EXPECT_THAT(latencies(), ElementsAre(400ms));
  EXPECT_TRUE(rig_.records.at(0).stale);
}

TEST_F(ClientCore, BelievesANodeThatMarksASceneStale) {
  rig_.nodes[0].stale = true;
  rig_.drive();
  EXPECT_TRUE(rig_.records.at(0).stale);
  EXPECT_TRUE(rig_.scenes.at(0).freshness.stale(rig_.scenes.at(0).freshness.due));
}

TEST_F(ClientCore, CountsLatencyFromWhenAReportWasDue) {
  rig_.core.submit(samples::report(1), rig_.now - 148ms, rig_.clocks());
  rig_.wait(10ms);
  EXPECT_THAT(latencies(), ElementsAre(153ms));
  EXPECT_TRUE(rig_.records.at(0).stale);
}

TEST_F(ClientCore, RefusesToSendAFaultyReport) {
  EXPECT_TRUE(rig_.core.submit(samples::report(kMaxDetections + 1), rig_.now, rig_.clocks()));
  rig_.wait(1s);
  EXPECT_THAT(requests(), ElementsAre(0, 0, 0, 0));
}

TEST_F(ClientCore, SettlesEveryReportOfABurstThatNobodyAnswers) {
  for (Rig::Node& node : rig_.nodes) node.alive = false;
  for (int count = 0; count < 200; ++count) rig_.core.submit(samples::report(1), rig_.now, rig_.clocks());
  rig_.wait(Core::kGiveUpAfter);
  EXPECT_EQ(rig_.records.size(), 200);
}

TEST(ClientOnARadio, IsFreshAtOnePercentLossAndFiftyMilliseconds) {
  Rig rig(150);
  rig.loss = 0.01F;
  rig.round_trip = 50ms;
  rig.frame_wait = 15ms;
  for (Rig::Node& node : rig.nodes) node.delay = 1ms;
  rig.warm_up();
  rig.drive(5000);
  rig.wait(Core::kGiveUpAfter);
  EXPECT_GE(std::ranges::count_if(rig.records, fresh), 4990);
}

TEST(ClientOnARadio, SendsItsLastTryToTwoContacts) {
  Rig rig;
  rig.round_trip = 50ms;
  rig.warm_up();
  rig.nodes[0].alive = rig.nodes[1].alive = false;
  rig.drive();
  rig.wait(kDeadline);
  EXPECT_EQ(rig.records.at(0).latency, 130ms);
}

TEST(ClientOnARadio, FramesOnlyRiseThroughHeavyLossAndReordering) {
  Rig rig(500);
  rig.loss = 0.1F;
  rig.frame_wait = 300ms;
  rig.drive(300);
  rig.wait(Core::kGiveUpAfter);
  EXPECT_EQ(rig.records.size(), 300);
  EXPECT_GT(rig.scenes.size(), 100);
  const auto number = [](const Delivered& scene) { return scene.held->frame.head.number; };
  EXPECT_EQ(std::ranges::adjacent_find(rig.scenes, std::greater_equal{}, number), rig.scenes.end());
  for (const DeliveryRecord& record : rig.records) EXPECT_EQ(record.stale, record.latency > kDeadline);
}

}  // namespace
}  // namespace harborline::client
