#include "host/backlog.h"

#include <gtest/gtest.h>

namespace harborline::host {
namespace {

constexpr Instant kStart{10s};

Backlog::Entry report_of(std::uint64_t vehicle, Duration arrived, bool resent = false) {
  Backlog::Entry entry;
  entry.request.sender.vehicle = VehicleId{vehicle};
  entry.request.resent = resent;
  entry.caller.arrived = kStart + arrived;
  return entry;
}

TEST(Backlog, ALaneThatKeepsUpQueuesNothing) {
  const Backlog backlog;
  EXPECT_FALSE(backlog.must_wait(report_of(1, 0ms).caller, kStart + 10ms));
  EXPECT_TRUE(backlog.must_wait(report_of(1, 0ms).caller, kStart + 50ms));
}

TEST(Backlog, ANewReportDoesNotPassThoseThatWait) {
  Backlog backlog;
  backlog.add(report_of(1, 0ms), kStart + 50ms);
  EXPECT_TRUE(backlog.must_wait(report_of(2, 50ms).caller, kStart + 50ms));
}

TEST(Backlog, ServesTheNearestDeadlineFirst) {
  Backlog backlog;
  const Instant now = kStart + 60ms;
  backlog.add(report_of(3, 30ms), now);
  backlog.add(report_of(2, 10ms), now);
  backlog.add(report_of(1, 20ms, true), now);
  for (const std::uint64_t vehicle : {1, 2, 3}) {
    const Backlog::Turn turn = backlog.take(now);
    EXPECT_EQ(turn.entry.request.sender.vehicle, VehicleId{vehicle});
    EXPECT_FALSE(turn.dropped);
  }
  EXPECT_TRUE(backlog.empty());
}

TEST(Backlog, AnswersACopyOnlyIfItCameAfterTheAnswerLeft) {
  Backlog backlog;
  backlog.note_served(report_of(1, 0ms).request, kStart + 40ms);
  const Instant now = kStart + 100ms;
  backlog.add(report_of(1, 35ms, true), now);
  backlog.add(report_of(1, 70ms, true), now);
  EXPECT_EQ(backlog.take(now).dropped, Refusal::kRepeated);
  EXPECT_FALSE(backlog.take(now).dropped);
}

TEST(Backlog, AnswersTheOriginalInThePlaceOfACopyThatOvertookIt) {
  Backlog backlog;
  const Instant now = kStart + 60ms;
  backlog.add(report_of(2, 10ms), now);
  backlog.add(report_of(1, 20ms), now);
  backlog.add(report_of(1, 25ms, true), now);
  const Backlog::Turn first = backlog.take(now);
  EXPECT_EQ(first.entry.request.sender.vehicle, VehicleId{1});
  EXPECT_FALSE(first.entry.request.resent || first.dropped);
  backlog.note_served(first.entry.request, now);
  EXPECT_EQ(backlog.take(now).entry.request.sender.vehicle, VehicleId{2});
  EXPECT_EQ(backlog.take(now).dropped, Refusal::kRepeated);
}

TEST(Backlog, ACopyThatItsNextReportShowsToBeLateGivesWayToIt) {
  Backlog backlog;
  const Instant now = kStart + 140ms;
  Backlog::Entry next = report_of(1, 100ms);
  next.request.report.measured += 100ms;
  ++next.request.sequence;
  backlog.add(report_of(1, 95ms, true), now);
  backlog.add(report_of(2, 80ms), now);
  backlog.add(next, now);
  EXPECT_EQ(backlog.take(now).dropped, Refusal::kOverloaded);
  EXPECT_EQ(backlog.take(now).entry.request.sequence, next.request.sequence);
}

TEST(Backlog, AVehiclesNextReportIsNoCopy) {
  Backlog backlog;
  const Instant now = kStart + 110ms;
  Backlog::Entry next = report_of(1, 100ms);
  backlog.note_served(next.request, now);
  next.request.report.measured += 100ms;
  backlog.add(next, now);
  EXPECT_FALSE(backlog.take(now).dropped);
}

TEST(Backlog, DropsWhatCanNoLongerBeFresh) {
  Backlog backlog;
  const Instant now = kStart + 140ms;
  backlog.add(report_of(1, 0ms), now);
  backlog.add(report_of(2, 20ms, true), now);
  backlog.add(report_of(3, 20ms), now);
  EXPECT_EQ(backlog.take(now).dropped, Refusal::kOverloaded);
  EXPECT_EQ(backlog.take(now).dropped, Refusal::kOverloaded);
  EXPECT_FALSE(backlog.take(now).dropped);
}

TEST(Backlog, AVehicleThatMissedAnAnswerIsServedNext) {
  Backlog backlog;
  const Instant now = kStart + 140ms;
  Backlog::Entry next = report_of(1, 100ms);
  next.request.report.measured += 100ms;
  backlog.add(report_of(1, 0ms), now);
  backlog.add(report_of(2, 50ms), now);
  backlog.add(next, now);
  EXPECT_EQ(backlog.take(now).dropped, Refusal::kOverloaded);
  const Backlog::Turn turn = backlog.take(now);
  EXPECT_EQ(turn.entry.caller.arrived, next.caller.arrived);
  EXPECT_FALSE(turn.dropped);
  EXPECT_EQ(backlog.take(now).entry.request.sender.vehicle, VehicleId{2});
}

TEST(Backlog, AStandingQueueIsCutShortAndVehiclesTakeTurns) {
  Backlog backlog;
  for (const auto& [vehicle, served] : {std::pair{1, 300ms}, {2, 50ms}}) {
    backlog.note_served(report_of(vehicle, 0ms).request, kStart + served);
    backlog.add(report_of(vehicle, 350ms), kStart);
  }
  backlog.add(report_of(3, 300ms), kStart);
  EXPECT_EQ(backlog.take(kStart + 400ms).dropped, Refusal::kOverloaded) << "too old even for a newcomer";
  EXPECT_EQ(backlog.take(kStart + 400ms).dropped, Refusal::kOverloaded) << "served a report ago";
  EXPECT_FALSE(backlog.take(kStart + 400ms).dropped) << "served three reports ago";
}

}  // namespace
}  // namespace harborline::host
