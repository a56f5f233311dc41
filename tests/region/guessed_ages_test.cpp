// Tracks stay on their reports' time line while a node can only guess the reports' ages.
#include <gtest/gtest-spi.h>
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

// Expected to fail: journal/bug-DC1-a-fast-clock-set-back-makes-a-ghost.md.
TEST_F(GuessedAges, AFastClockThatIsSetBackBeginsNoSecondTrack) {
  site.time_is_sure = true;
  const Instant began = now.mono;
  const auto most_trucks_in = [&](int reports) {
    std::size_t most = 0;
    for (int report = 0; report < reports; ++report) {
      Report sent = report_at({-250, 15});
      sent.measured += ahead;
      const float east = -40 + 25 * static_cast<float>(seconds(now.mono - began));
      sent.objects.push_back({.kind = ObjectClass::kTruck, .offset = {east, -15}, .velocity = Vec2{25, 0}});
      send(0, "a", sent);
      wait(100ms);
      most = std::max(most, trucks().size());
    }
    return most;
  };
  ahead = 7s;
  ASSERT_EQ(most_trucks_in(20), 1);
  ahead -= 430ms;
  const std::size_t most_trucks = most_trucks_in(10);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(most_trucks, 1), "most_trucks");
}

INSTANTIATE_TEST_SUITE_P(Delays, FastClocks, testing::Values(450ms, 700ms));

}  // namespace
}  // namespace harborline::region
