#include "region/admission.h"

#include <gtest/gtest.h>

namespace harborline::region {
namespace {

TEST(Admission, AReportDatedFarAheadShutsOutNoOtherAndIsTakenOnce) {
  Now now{Instant{1h}, from_unix_seconds(1799150000)};
  const WallTime misdated = now.wall + 40s;
  Visitor visitor;
  ASSERT_EQ(visitor.admit(misdated, true, now), std::nullopt);
  for (int report = 0; report < 10; ++report) {
    now = {now.mono + 100ms, now.wall + 100ms};
    EXPECT_EQ(visitor.admit(now.wall, true, now), std::nullopt);
    EXPECT_EQ(visitor.admit(misdated, true, now), Refusal::kRepeated);
  }
}

TEST(Admission, AReportDatedAheadIsNotTakenAgainOnceItsTimeHasCome) {
  const Now now{Instant{1h}, from_unix_seconds(1799150000)};
  const WallTime misdated = now.wall + 375ms;
  Visitor visitor;
  ASSERT_EQ(visitor.admit(misdated, true, now), std::nullopt);
  ASSERT_EQ(visitor.admit(misdated + 100ms, true, {now.mono + 100ms, now.wall + 100ms}), std::nullopt);
  EXPECT_EQ(visitor.admit(misdated, true, {now.mono + 200ms, now.wall + 200ms}), Refusal::kRepeated);
}

TEST(Admission, AClockThatWasOnceFarAheadMayLaterBeLessSo) {
  Now now{Instant{1h}, from_unix_seconds(1799150000)};
  Visitor visitor;
  ASSERT_EQ(visitor.admit(now.wall + 1h, true, now), std::nullopt);
  for (int report = 0; report < 20; ++report) {
    now = {now.mono + 100ms, now.wall + 100ms};
    EXPECT_EQ(visitor.admit(now.wall + (report < 10 ? 0s : 40s), true, now), std::nullopt);
  }
}

TEST(Admission, TimeMayStartAtZeroOrBelow) {
  for (const WallTime start : {WallTime{}, WallTime{-5s}})
    EXPECT_EQ(Visitor{}.admit(start, true, {Instant{1h}, start}), std::nullopt);
}

TEST(Admission, ARepeatIsRefusedAfterTheNodesClockIsSetBack) {
  const Now now{Instant{1h}, from_unix_seconds(1799150000)};
  Visitor visitor;
  ASSERT_EQ(visitor.admit(now.wall, true, now), std::nullopt);
  EXPECT_EQ(visitor.admit(now.wall, true, {now.mono + 50ms, now.wall - 1h}), Refusal::kRepeated);
}

}  // namespace
}  // namespace harborline::region
