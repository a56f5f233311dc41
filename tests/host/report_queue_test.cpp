#include "host/report_queue.h"

#include <gmock/gmock.h>

namespace harborline::host {
namespace {

constexpr Instant kStart{10s};

PendingReport report_of(std::uint64_t vehicle, Duration arrived, bool resent = false) {
  PendingReport entry;
  entry.request.sender.vehicle = VehicleId{vehicle};
  entry.request.resent = resent;
  entry.caller.arrived = kStart + arrived;
  return entry;
}

TEST(ReportQueue, ALaneThatKeepsUpAnswersEveryCopy) {
  ReportQueue queue;
  queue.note_served(report_of(1, 0ms).request, kStart + 40ms);
  queue.add(report_of(1, 35ms, true));
  EXPECT_FALSE(queue.take(kStart + 45ms).dropped);
}

TEST(ReportQueue, AShortStallCostsNoCopyItsAnswer) {
  ReportQueue queue;
  queue.add(report_of(1, 0ms));
  queue.add(report_of(1, 1ms, true));
  const Instant now = kStart + 45ms;
  queue.note_served(queue.take(now).report.request, now);
  EXPECT_FALSE(queue.take(now).dropped);
}

TEST(ReportQueue, TwoFrontsBacklogsAreServedOldestFirst) {
  ReportQueue queue;
  for (const Duration arrived : {0ms, 80ms, 10ms, 90ms}) queue.add(report_of(arrived / 1ms, arrived));
  for (const Duration arrived : {0ms, 10ms, 80ms, 90ms})
    EXPECT_EQ(queue.take(kStart + 100ms).report.caller.arrived, kStart + arrived);
}

TEST(ReportQueue, WhatAFrontHoldsBackIsNoOverload) {
  ReportQueue queue;
  for (Duration arrived{}; arrived < 1s; arrived += 10ms) {
    PendingReport report = report_of(1, arrived);
    report.caller.from_front = true;
    report.queued = kStart + arrived + 80ms;
    queue.add(report);
    EXPECT_FALSE(queue.take(report.queued + 1ms).dropped);
  }
}

TEST(ReportQueue, AStallAfterAQuietSpellIsNoOverload) {
  ReportQueue queue;
  queue.add(report_of(2, -50ms));
  queue.take(kStart);
  queue.add(report_of(1, 1s));
  EXPECT_FALSE(queue.take(kStart + 1100ms).dropped);
}

TEST(ReportQueue, AnswersACopyOnlyIfItCameAfterTheAnswerLeft) {
  ReportQueue queue;
  queue.note_served(report_of(1, 0ms).request, kStart + 40ms);
  const Instant now = kStart + 100ms;
  queue.add(report_of(1, 35ms, true));
  queue.add(report_of(1, 70ms, true));
  EXPECT_EQ(queue.take(now).dropped, Refusal::kRepeated);
  EXPECT_FALSE(queue.take(now).dropped);
}

TEST(ReportQueue, AVehiclesNextReportIsNoCopy) {
  ReportQueue queue;
  const Instant now = kStart + 110ms;
  PendingReport next = report_of(1, 100ms);
  queue.note_served(next.request, now);
  next.request.report.measured += 100ms;
  queue.add(next);
  EXPECT_FALSE(queue.take(now).dropped);
}

TEST(ReportQueue, DropsWhatCanNoLongerBeFresh) {
  ReportQueue queue;
  const Instant now = kStart + 140ms;
  queue.add(report_of(1, 0ms));
  queue.add(report_of(2, 20ms, true));
  queue.add(report_of(3, 20ms));
  EXPECT_EQ(queue.take(now).dropped, Refusal::kOverloaded);
  EXPECT_EQ(queue.take(now).dropped, Refusal::kOverloaded);
  EXPECT_FALSE(queue.take(now).dropped);
}

// Every wait has been 20 ms for 400 ms. Vehicle 1 was last served at 300 ms, and vehicle 2 at 40 ms.
class StandingQueue : public testing::Test {
 protected:
  StandingQueue() {
    for (Duration time{}; time < 400ms; time += 20ms) {
      add(time == 300ms ? 1 : time == 40ms ? 2 : 100 + time / 1ms, time);
      if (time > 0ms) queue.take(kStart + time);
    }
    queue.refuses(std::nullopt, {}, 200ms, kStart + 380ms);
    served_at(380ms);
  }

  std::optional<Refusal> add(std::uint64_t vehicle, Duration arrived, bool resent = false) {
    PendingReport report = report_of(vehicle, arrived, resent);
    report.queued = report.caller.arrived;
    return queue.add(report);
  }
  // Empties the queue.
  std::vector<std::uint64_t> served_at(Duration time) {
    std::vector<std::uint64_t> served;
    while (!queue.empty()) {
      const auto [report, dropped] = queue.take(kStart + time);
      const std::uint64_t vehicle = raw(report.request.sender.vehicle);
      if (!dropped && vehicle < 100) served.push_back(vehicle);
    }
    return served;
  }

  ReportQueue queue;
};

TEST_F(StandingQueue, IsCutShortAndVehiclesTakeTurns) {
  ASSERT_TRUE(queue.is_overloaded());
  add(1, 390ms);
  add(2, 390ms);
  add(3, 290ms);
  EXPECT_THAT(served_at(400ms), testing::ElementsAre(2, 1)) << "3 is too old even for a newcomer";
}

TEST_F(StandingQueue, NamesOverloadForEachReportThatGetsNoTurn) {
  add(3, 290ms);
  EXPECT_EQ(add(1, 385ms), Refusal::kOverloaded) << "served a report ago, while a newcomer waits";
  EXPECT_EQ(queue.take(kStart + 400ms).dropped, Refusal::kOverloaded) << "too old even for a newcomer";
  add(2, 390ms);
  add(2, 395ms);
  EXPECT_FALSE(queue.take(kStart + 400ms).dropped) << "served three reports ago";
  EXPECT_EQ(queue.take(kStart + 400ms).dropped, Refusal::kOverloaded) << "it has just had its turn";
}

TEST_F(StandingQueue, RefusesUnopenedWhatTheBacklogOutranks) {
  add(2, 380ms);
  EXPECT_TRUE(queue.refuses(VehicleId{1}, {}, 0ms, kStart + 400ms));
  EXPECT_FALSE(queue.refuses(VehicleId{1}, RegionId{1}, 0ms, kStart + 400ms)) << "another region has room";
  EXPECT_FALSE(queue.refuses(VehicleId{3}, {}, 0ms, kStart + 400ms)) << "a stranger must be heard";
}

TEST_F(StandingQueue, AForgedNameCostsItsOwnerNoTurn) {
  for (int forgery = 0; forgery < 100; ++forgery) queue.refuses(VehicleId{2}, {}, 0ms, kStart + 385ms);
  add(2, 390ms);
  add(1, 391ms);
  EXPECT_THAT(served_at(400ms), testing::ElementsAre(2, 1));
}

TEST_F(StandingQueue, ACopyOfALostReportLeavesTheNextItsTurn) {
  PendingReport copy = report_of(2, 385ms, true);
  copy.queued = copy.caller.arrived;
  copy.request.sequence = 7;
  queue.add(copy);
  EXPECT_THAT(served_at(390ms), testing::ElementsAre(2));
  add(2, 400ms);
  EXPECT_THAT(served_at(401ms), testing::ElementsAre(2));
}

TEST_F(StandingQueue, AReportAndItsCopyGetOneTurn) {
  add(2, 385ms);
  EXPECT_EQ(add(2, 395ms, true), Refusal::kRepeated);
  EXPECT_THAT(served_at(400ms), testing::ElementsAre(2));
}

}  // namespace
}  // namespace harborline::host
