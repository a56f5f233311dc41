// A slow witness's votes count across a boundary until its next report, while its holder stands by its stamp.
#include <gtest/gtest.h>

#include "tests/region/cast.h"

namespace harborline::region {
namespace {

constexpr Vec2 kPhantom{-3, 9};

// The parameter is the rounds between the reports of the five in the east.
class SlowWitnesses : public testing::TestWithParam<int>, protected Cast {
 protected:
  SlowWitnesses() {
    cars = {{"one", {-10, 20}}, {"two", {-7, -6}}, {"three", {-16, 6}}};
    for (const Vec2 place : {Vec2{20, 0}, {22, 18}, {12, -10}, {11, 26}, {14, 9}})
      cars.push_back({"east" + std::to_string(cars.size()), place, 45, GetParam()});
    play(4s);
  }

  static void invent(std::vector<Thing>& seen) { seen.push_back({ObjectClass::kPedestrian, kPhantom}); }
  void let_three_invent() {
    for (const std::size_t liar : {0, 1, 2}) cars[liar].tamper = invent;
    play(1200ms);
    sites[0].scenes.clear();
  }
  auto times_verified() const {
    return std::ranges::count_if(sites[0].scenes, [](const SceneRecord& record) {
      const auto phantom = object_at(record, kPhantom);
      return phantom && phantom->status == Status::kVerified;
    });
  }
  bool has_weight_in_the_west(std::string_view name) const {
    const auto stamp = sites[0].stamp_of(name);
    return stamp && !stamp->down_weighted();
  }
};

TEST_P(SlowWitnesses, HaveWeightAllTheTime) {
  for (int step = 0; step < 30; ++step) {
    play(100ms);
    EXPECT_TRUE(has_weight_in_the_west("east3")) << step;
  }
}

TEST_P(SlowWitnesses, HaveItFromSoonAfterTheirFirstViewComes) {
  cars.push_back({"newcomer", {140, 0}, 45, GetParam()});
  play(4s);
  cars.back().range_m = 160;
  cars.back().tamper = [](std::vector<Thing>& seen) {
    std::erase_if(seen, [](const Thing& one) { return one.place.x < -12; });
  };
  play(300ms);
  for (int step = 0; step < 20; ++step) {
    play(100ms);
    EXPECT_TRUE(has_weight_in_the_west("newcomer")) << step;
  }
}

TEST_P(SlowWitnesses, KeepItThroughAHandoff) {
  cars.push_back({"mover", {30, -3}, 45, GetParam()});
  play(3s);
  for (int step = 0; step < 60; ++step) {
    cars.back().place.x -= 1;
    play(100ms);
    EXPECT_TRUE(has_weight_in_the_west("mover")) << step;
  }
  EXPECT_TRUE(sites[0].region->holdings().all().contains(vehicle_id("mover")));
}

TEST_P(SlowWitnesses, AreNotOutvotedAfterEitherRegionChangesLeader) {
  let_three_invent();
  for (const std::size_t site : {0, 1}) {
    fail_over(site);
    play(2s);
    EXPECT_EQ(times_verified(), 0) << site;
  }
}

TEST_P(SlowWitnesses, AreNotOutvotedAfterACutHeals) {
  let_three_invent();
  cut();
  play(1s);
  cut(false);
  play(3s);
  EXPECT_EQ(times_verified(), 0);
}

TEST_P(SlowWitnesses, LoseTheirWeightWithin300MsOfACut) {
  play(100ms);
  cut();
  play(400ms);
  EXPECT_FALSE(has_weight_in_the_west("east3"));
}

TEST_P(SlowWitnesses, LoseItWithin300MsOfAFlag) {
  cars[3].tamper = invent;
  for (int step = 0; step < 150 && sites[1].flags.empty(); ++step) play(100ms);
  ASSERT_FALSE(sites[1].flags.empty());
  play(200ms);
  for (int step = 0; step < 20; ++step) {
    play(100ms);
    EXPECT_FALSE(has_weight_in_the_west("east3")) << step;
  }
}

INSTANTIATE_TEST_SUITE_P(Every, SlowWitnesses, testing::Values(5, 10));

}  // namespace
}  // namespace harborline::region
