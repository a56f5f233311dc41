#include "region/admission.h"

#include <gtest/gtest.h>

#include "tests/region/street.h"

namespace harborline::region {
namespace {

using intake::Novelty;
using intake::Verdict;

constexpr Verdict kNew{Novelty::kNew};
constexpr Verdict kShowOnly{Novelty::kShowOnly};
constexpr Verdict kRepeated{Refusal::kRepeated};

class AdmissionTest : public testing::Test {
 protected:
  // A report with weight arrives 100 ms after the last, dated this long after the first.
  Verdict next(Duration dated, std::uint32_t content = 0) {
    return order.admit({{start + dated, content}, {}, true, last_judged}, now += 100ms);
  }

  intake::Order order;
  Instant now{1h};
  WallTime start = from_unix_seconds(1799150000);
  std::optional<WallTime> last_judged;
};

TEST_F(AdmissionTest, AReportDatedFarAheadShutsOutNoOtherAndIsTakenOnce) {
  ASSERT_EQ(next(40s), kNew);
  for (int report = 0; report < 10; ++report) {
    EXPECT_EQ(next(report * 200ms), kNew);
    EXPECT_EQ(next(40s), kRepeated);
  }
}

TEST_F(AdmissionTest, WhatTheLastLeaderJudgedIsNotNewAfterTheVehiclesClockStepsAhead) {
  last_judged = start + 200ms;
  ASSERT_EQ(next(610ms), kNew);
  last_judged = start + 610ms;
  EXPECT_EQ(next(0ms), Verdict{Novelty::kShowOnly});
}

TEST_F(AdmissionTest, AReportIsNotTakenAgainAfterALaterOne) {
  ASSERT_EQ(next(375ms), kNew);
  ASSERT_EQ(next(475ms), kNew);
  EXPECT_EQ(next(375ms), kRepeated);
}

TEST_F(AdmissionTest, AClockThatWasOnceFarAheadMayLaterBeLessSo) {
  ASSERT_EQ(next(1h), kNew);
  for (int report = 0; report < 20; ++report)
    EXPECT_EQ(next(report * 100ms + (report < 10 ? 0s : 40s)), kNew);
}

TEST_F(AdmissionTest, TimeMayStartAtZeroOrBelow) {
  start = {};
  EXPECT_EQ(next(-5s), kNew);
  EXPECT_EQ(next(0s), kNew);
}

TEST_F(AdmissionTest, AClockThatIsSetBackLosesNoReportEvenIfItsDatesComeAgain) {
  for (int report = 0; report < 4; ++report) ASSERT_EQ(next(report * 100ms, 2), kNew);
  for (int report = 1; report < 4; ++report) EXPECT_EQ(next(report * 100ms, 1), kShowOnly);
  EXPECT_EQ(next(400ms), kNew);
}

TEST_F(AdmissionTest, AVehicleThatKeepsBackdatingReportsHasNoWeightUntilItStops) {
  last_judged = start - 1s;
  Duration date{};
  for (int pair = 0; pair < 30; ++pair) {
    const Verdict in_order = next(date += 200ms);
    EXPECT_TRUE(pair < 10 || in_order == Verdict{Novelty::kWeightless}) << pair;
    EXPECT_EQ(next(date - 1ms), kShowOnly);
  }
  for (int report = 0; report < 10; ++report) next(date += 100ms);
  EXPECT_EQ(next(date + 100ms), kNew);
}

TEST_F(AdmissionTest, WhatTheDossierHasJudgedIsNotNewToAnotherLeader) {
  last_judged = start + 100ms;
  EXPECT_EQ(next(0ms), kShowOnly);
  EXPECT_EQ(next(100ms), kShowOnly);
  EXPECT_EQ(next(100ms), kRepeated);
  EXPECT_EQ(next(200ms), kNew);
}

TEST_F(AdmissionTest, ACopyWithWeightReplacesOneWithoutOnce) {
  ASSERT_EQ(order.admit({.name = {start}}, now), kNew);
  EXPECT_EQ(next(0ms), kNew);
  EXPECT_EQ(next(0ms), kRepeated);
}

TEST(Admission, OneDateForEveryReportEarnsNoWeight) {
  Street street;
  street.gather(-250, 1s);
  Report report = street.report_at({-270, 20});
  report.measured += 1h;
  for (int sent = 0; sent < 6; ++sent) {
    street.send(0, "dodger", report);
    street.gather(-250, 100ms);
    EXPECT_TRUE(sent < 2 || !street.sites[0].stamp_of("dodger")) << sent;
    street.gather(-250, 600ms);
  }
}

TEST(Admission, ObjectsShowOnBothSidesAfterTheirVehiclesClockStepsBack) {
  Street street;
  for (int sent = 0; sent < 24; ++sent) {
    Report report = street.report_at({-20, 0});
    if (sent >= 20) report.measured -= 300ms;
    const Vec2 place{0, 6.0F * static_cast<float>(sent - 20)};
    if (sent >= 20)
      report.objects.push_back(
          {.kind = ObjectClass::kCyclist, .offset = place + Vec2{20, 0}, .velocity = Vec2{}});
    street.send(0, "v", report);
    street.wait(50ms);
    street.send(1, "watcher", street.report_at({250, 0}));
    street.wait(50ms);
    for (const Street::Site& site : street.sites) {
      const auto near = [&](const SceneObject& object) { return norm(object.position - place) < 1; };
      EXPECT_EQ(std::ranges::any_of(site.answers.back().second.objects, near), sent >= 20) << sent;
    }
  }
}

}  // namespace
}  // namespace harborline::region
