// The judge's vector searches give what plain loops do, with each set of instructions that this processor
// has.
#include <gtest/gtest.h>
#include <hwy/targets.h>

#include <random>

#include "judge/misfit.h"
#include "sight/likeness.h"
#include "sight/poll.h"
#include "tests/judge/bench.h"

namespace harborline::judge {
namespace {

class Columns : public testing::TestWithParam<std::int64_t> {
 protected:
  void SetUp() override { hwy::SetSupportedTargetsForTest(GetParam()); }
  void TearDown() override { hwy::SetSupportedTargetsForTest(0); }
  float draw(float least, float most) { return std::uniform_real_distribution(least, most)(random); }
  Vec2 draw_place(float most_m) { return {draw(-most_m, most_m), draw(-most_m, most_m)}; }

  std::mt19937 random{1};
};

TEST_P(Columns, ASearchFindsTheLooksNearAPlaceInOrder) {
  for (const std::uint32_t count : {0, 1, 63, 64, 65, 700}) {
    std::vector<Look> all;
    for (std::uint32_t id = 0; id < count; ++id) {
      all.push_back(agreed(id % 3 == 0 ? ObjectClass::kBus : ObjectClass::kCar, draw_place(30), id));
      if (id % 2 == 0) all.back().reference.size = {};
    }
    const LookList looks(all);
    for (const Vec2 place : {Vec2{}, draw_place(30), draw_place(30)}) {
      std::vector<const Look*> expected, near, reaching;
      for (const Look& look : looks.near(place, 12)) near.push_back(&look);
      for (const Look& look : looks.reaching(place, 12)) reaching.push_back(&look);
      for (const Look& look : all) {
        if (norm(look.reference.position - place) <= 12) expected.push_back(&look);
        EXPECT_GE(std::ranges::count(reaching, &look), ground_of(look).distance_to(place) < 12 ? 1 : 0);
      }
      EXPECT_EQ(near, expected);
    }
  }
}

TEST_P(Columns, APollCountsOnlyThoseThatAreAsked) {
  Poll poll;
  Poll::Asked asked(3 * Poll::kLanes);
  poll.resize(asked.size());
  for (std::size_t seat = 0; seat < asked.size(); ++seat) poll.set(seat, Poll::answer(49, 3));
  const auto ask = [&](std::size_t seat, float seen_m, float lost_m) {
    asked[seat] = UINT8_MAX;
    poll.set(seat, Poll::answer(seen_m, lost_m));
  };
  ask(0, 11, 15);
  ask(63, 17, 21);
  EXPECT_EQ(poll.shown_m(asked), 10);
  EXPECT_EQ(poll.lost_m(asked, 3, 1), INFINITY);
  ask(191, 13, 25);
  EXPECT_EQ(poll.lost_m(asked, 3, 1), 26);
  for (const std::size_t seat : {64, 65, 127, 128}) ask(seat, 35, INFINITY);
  EXPECT_EQ(poll.shown_m(asked), 34);
  EXPECT_EQ(poll.lost_m(asked, 3, 1), 36);
  EXPECT_EQ(poll.lost_m(asked, 3, 3), 26);
}

TEST_P(Columns, AShiftAndATurnAreFoundInAPackedYard) {
  const Identity sender;
  const Report report;
  for (int trial = 0; trial < 40; ++trial) {
    const Vec2 shift = direction_of(draw(0, 360)) * draw(3, 20);
    const Vec2 turn = direction_of(trial % 2 == 0 ? 0 : draw(-18, 18));
    std::vector<Look> looks;
    for (int lane = -11; lane <= 11; ++lane) {
      for (int bay = -6; bay <= 6; ++bay) {
        const Vec2 place = Vec2{6.0F * bay, 3.3F * lane} + draw_place(0.7F);
        looks.push_back(hidden(agreed(ObjectClass::kCar, place, looks.size() + 1)));
        if (norm(place) > 15) continue;
        looks.push_back(
            agreed(ObjectClass::kCar, turned(place, turn) + shift + draw_place(0.15F), looks.size() + 1));
        looks.back().others = phantom().others;
      }
    }
    const Examination examination{sender, report, shift, {1, 0}, kReportS, {}, looks};
    const Misfit misfit =
        find_misfit(examination, std::vector<Glance>(looks.size()), {.thorough = true}).value_or(Misfit{});
    ASSERT_FALSE(misfit.mended.empty()) << trial;
    EXPECT_LT(norm(misfit.mended.front()), 1.3F) << trial;
  }
}

INSTANTIATE_TEST_SUITE_P(Targets, Columns, testing::ValuesIn(hwy::SupportedAndGeneratedTargets()),
                         [](const auto& target) { return hwy::TargetName(target.param); });

}  // namespace
}  // namespace harborline::judge
