#include "host/report_queue.h"

#include <gtest/gtest.h>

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
  queue.note_wait(50ms, kStart);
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

TEST(ReportQueue, AStandingQueueIsCutShortAndVehiclesTakeTurns) {
  ReportQueue queue;
  queue.add(report_of(3, 300ms));
  for (const auto& [vehicle, served] : {std::pair{1, 300ms}, {2, 50ms}}) {
    queue.note_served(report_of(vehicle, 0ms).request, kStart + served);
    queue.add(report_of(vehicle, 350ms));
  }
  for (Duration time = 0ms; time < 400ms; time += 20ms) queue.note_wait(20ms, kStart + time);
  EXPECT_EQ(queue.take(kStart + 400ms).dropped, Refusal::kOverloaded) << "too old even for a newcomer";
  EXPECT_EQ(queue.take(kStart + 400ms).dropped, Refusal::kOverloaded) << "served a report ago";
  EXPECT_FALSE(queue.take(kStart + 400ms).dropped) << "served three reports ago";
}

}  // namespace
}  // namespace harborline::host
