// A new leader knows nothing of the reports that a thinned sender lost before it.
#include <gtest/gtest.h>

#include <random>

#include "tests/region/street.h"

namespace harborline::region {
namespace {

// The parameter is a seed.
class LossyTakeovers : public testing::TestWithParam<int>, protected Street {
 protected:
  static constexpr std::array<Vec2, 4> kSeats{{{-14, 0}, {12, 0}, {22, 20}, {9, 25}}};
  static constexpr std::array<Vec2, 2> kParked{{{-20, -18}, {-10, 26}}};
  static constexpr Vec2 kTruck{0, -16};

  // The first seat lists all that it sees once a second, and its radio loses four reports in ten.
  void play(Duration span, bool is_hiding) {
    for (const Instant end = now.mono + span; now.mono < end; ++round_) {
      if (random_() % 20 == 0) fail_over(0);
      for (std::size_t seat = 0; seat < kSeats.size(); ++seat) {
        Identity sender{VehicleId{seat + 1}, GroupId{seat + 1}};
        sender.thinned = seat == 0;
        Report report = report_at(Vec2{-250, 0} + kSeats.at(seat));
        const auto list = [&](ObjectClass kind, Vec2 place) {
          if (place != kSeats.at(seat) && (!sender.thinned || round_ % 10 == 0))
            report.objects.push_back({.kind = kind, .offset = place - kSeats.at(seat), .velocity = Vec2{}});
        };
        for (const Vec2 place : kSeats) list(ObjectClass::kCar, place);
        for (const Vec2 place : kParked) list(ObjectClass::kCar, place);
        if (!is_hiding || !sender.thinned) list(ObjectClass::kTruck, kTruck);
        if (!sender.thinned || is_hiding || random_() % 10 >= 4)
          sites[0].region->accept(sender, report, Waiter{{}, now.mono}, now, round_);
        wait(25ms);
      }
    }
  }

 private:
  std::mt19937 random_{static_cast<std::uint32_t>(GetParam())};
  std::uint32_t round_ = 0;
};

TEST_P(LossyTakeovers, FlagNoHonestThinnedSenderAndStillAHider) {
  play(2min, false);
  EXPECT_TRUE(sites[0].flags.empty());
  play(30s, true);
  EXPECT_FALSE(sites[0].flags.empty());
}

INSTANTIATE_TEST_SUITE_P(Seeds, LossyTakeovers, testing::Range(0, 8));

}  // namespace
}  // namespace harborline::region
