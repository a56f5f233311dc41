// Tracks stay on their reports' time line while a node can only guess the reports' ages.
#include <gtest/gtest.h>

#include "tests/region/street.h"

namespace harborline::region {
namespace {

class GuessedAges : public testing::Test, protected Street {
 protected:
  // Three vehicles in turn report a truck that drives east. Each report was made `late` before it arrives,
  // and is taken to be `younger` by so much.
  void watch(int reports, Duration late = {}, Duration younger = {}) {
    for (int report = 0; report < reports; ++report, ++turn_, wait(35ms)) {
      const Vec2 place{-280.0F + 20 * static_cast<float>(turn_ % 3), 15};
      Report sent = report_at(place);
      sent.measured += ahead - late;
      sent.objects.push_back({.kind = ObjectClass::kTruck,
                              .offset = truck_at(now.mono - late) - place,
                              .velocity = Vec2{kSpeedMps, 0}});
      site.clock_error = -younger;
      send(0, std::array{"a", "b", "c"}.at(turn_ % 3), sent);
      site.clock_error = {};
    }
  }
  Vec2 truck_at(Instant time) const {
    return {-300 + kSpeedMps * static_cast<float>(seconds(time - began_)), 0};
  }
  std::vector<SceneObject> trucks() const {
    std::vector<SceneObject> found = site.answers.back().second.objects;
    std::erase_if(found, [](const SceneObject& object) { return object.kind != ObjectClass::kTruck; });
    return found;
  }

  Site& site = sites[0];
  Duration ahead{};  // The vehicles' clocks.

 private:
  static constexpr float kSpeedMps = 16;
  Instant began_ = now.mono;
  int turn_ = 0;
};

TEST_F(GuessedAges, AStragglerThatPassesForPromptBeginsNoSecondTrack) {
  site.time_is_sure = true;
  watch(60);
  site.time_is_sure = false;
  now = {now.mono + 450ms, now.wall + 450ms};
  fail_over(0);
  watch(6, 430ms, 430ms);
  for (int report = 0; report < 9; ++report) {
    watch(1);
    ASSERT_EQ(trucks().size(), 1) << report;
    EXPECT_GT(trucks()[0].existence, 0.9F);
    EXPECT_LT(norm(trucks()[0].position - truck_at(now.mono - 35ms)), 1);
  }
}

// Its first mail has no round trip, so it is aged by the time of day, though its sender's clock is confirmed.
TEST_F(GuessedAges, TracksThatAMisagedViewHasMovedComeBackOnceTheClockIsConfirmed) {
  site.time_is_sure = sites[1].time_is_sure = true;
  watch(60);
  site.time_is_sure = false;
  site.clock_error = 450ms;
  fail_over(0);
  watch(1);
  site.clock_error = 450ms;
  sites[1].mail_delay = {};
  fail_over(1);
  send(1, "next door", report_at({20, 0}));
  wait(30ms);
  site.clock_error = {};
  site.time_is_sure = true;
  for (int report = 0; report < 9; ++report) {
    watch(1);
    for (const SceneObject& truck : trucks())
      EXPECT_LT(norm(truck.position - truck_at(now.mono - 35ms)), 1) << report;
  }
}

TEST_F(GuessedAges, AnswersAreStaleForAsLongAsTheClockIsInDoubt) {
  site.doubts_time = true;
  watch(6);
  EXPECT_EQ(site.stale_answers, 6);
  site.doubts_time = false;
  watch(6);
  EXPECT_EQ(site.answers.size(), 12);
  EXPECT_EQ(site.stale_answers, 6);
}

class FastClocks : public GuessedAges, public testing::WithParamInterface<Duration> {
 protected:
  FastClocks() {
    site.time_is_sure = true;
    ahead = 7s;
    watch(60);
  }
};

TEST_P(FastClocks, HideNoDelayFromANewLeader) {
  now = {now.mono + 800ms, now.wall + 800ms};
  fail_over(0);
  site.answers.clear();
  watch(3, GetParam());
  watch(3);
  ASSERT_FALSE(site.answers.empty());
  for (const auto& [ticket, scene] : site.answers) {
    EXPECT_EQ(std::ranges::count(scene.objects, ObjectClass::kTruck, &SceneObject::kind), 1);
    for (const SceneObject& object : scene.objects)
      EXPECT_TRUE(object.kind != ObjectClass::kTruck || object.existence > 0.9F);
  }
  EXPECT_LT(norm(trucks().at(0).position - truck_at(now.mono - 35ms)), 1);
}

TEST_P(FastClocks, ThatAreSetBackInASilenceHaveWeightWithinASecond) {
  wait(GetParam());
  ahead -= GetParam();
  watch(33);
  for (const char* name : {"a", "b", "c"}) EXPECT_TRUE(site.stamp_of(name)) << name;
}

INSTANTIATE_TEST_SUITE_P(Delays, FastClocks, testing::Values(450ms, 700ms));

// One parked vehicle sees a truck go by. Its reports come so far apart, and its dates lose so much.
class LoneFastClock : public testing::TestWithParam<std::tuple<Duration, Duration>>, protected Street {
 protected:
  LoneFastClock() { sites[0].time_is_sure = true; }

  // Each answer must have one truck, in its place.
  void watch(int reports, Duration late = {}) {
    for (int report = 0; report < reports; ++report) {
      const Instant due = now.mono + gap;
      Report sent = report_at({-200, 15});
      sent.measured += ahead;
      sent.objects.push_back({.kind = ObjectClass::kTruck,
                              .offset = {truck_east_m(now.wall) + 200, -15},
                              .velocity = Vec2{kSpeedMps, 0}});
      wait(late);
      sites[0].answers.clear();
      send(0, "a", sent);
      wait(std::max<Duration>(due - now.mono, 20ms));
      ASSERT_EQ(sites[0].answers.size(), late > kOldestReport ? 0 : 1) << report;
      for (const auto& [ticket, scene] : sites[0].answers) {
        EXPECT_EQ(std::ranges::count(scene.objects, ObjectClass::kTruck, &SceneObject::kind), 1) << report;
        for (const SceneObject& object : scene.objects) {
          if (object.kind != ObjectClass::kTruck) continue;
          EXPECT_NEAR(object.position.x, truck_east_m(scene.time), 1) << report;
        }
      }
    }
  }

  const Duration gap = std::get<0>(GetParam());
  const Duration loss = std::get<1>(GetParam());
  Duration ahead = 7s;

 private:
  static constexpr float kSpeedMps = 20;
  float truck_east_m(WallTime time) const {
    return -270 + kSpeedMps * static_cast<float>(seconds(time - began_));
  }
  WallTime began_ = now.wall;
};

TEST_P(LoneFastClock, ThatIsSetBackBeginsNoSecondTrack) {
  watch(static_cast<int>(3s / gap));
  ahead -= loss;
  watch(static_cast<int>(3s / gap));
}

TEST_P(LoneFastClock, HidesNoDelayOfOneReport) {
  watch(static_cast<int>(3s / gap));
  watch(1, loss);
  watch(static_cast<int>(2s / gap));
}

INSTANTIATE_TEST_SUITE_P(GapsAndLosses, LoneFastClock,
                         testing::Combine(testing::Values(100ms, 500ms, 900ms),
                                          testing::Values(230ms, 430ms, 700ms)));

}  // namespace
}  // namespace harborline::region
