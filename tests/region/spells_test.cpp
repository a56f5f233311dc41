// A hider that is judged only in short spells, each under a new leader.
#include <gtest/gtest.h>

#include "tests/region/street.h"

namespace harborline::region {
namespace {

constexpr Vec2 kVelocity{8, 0};
constexpr Vec2 kTruck{0, 3.5F};
constexpr std::array<std::pair<std::string_view, Vec2>, 6> kCars{
    {{"liar", {-14, 0}}, {"a", {14, 0}}, {"b", {-14, 7}}, {"c", {14, 7}}, {"d", {-9, -7}}, {"e", {9, -7}}}};

class Spells : public testing::TestWithParam<int>, protected Street {
 protected:
  // One round of a platoon about a truck, in which only the first few cars are heard.
  void drive(bool hiding, std::size_t heard = kCars.size()) {
    for (const auto& [name, station] : std::span(kCars).first(heard)) {
      Report report =
          report_at(Vec2{-300, 0} + kVelocity * static_cast<float>(seconds(now.mono - start_)) + station);
      report.speed_mps = kVelocity.x;
      for (const auto& [other, place] : kCars) {
        if (other != name)
          report.objects.push_back(
              {.kind = ObjectClass::kCar, .offset = place - station, .velocity = kVelocity});
      }
      if (!hiding || name != "liar")
        report.objects.push_back(
            {.kind = ObjectClass::kTruck, .offset = kTruck - station, .velocity = kVelocity});
      send(0, name, report);
      wait(15ms);
    }
    wait(100ms - 15ms * static_cast<int>(heard));
  }

 private:
  Instant start_ = now.mono;
};

TEST_P(Spells, AHiderIsCaughtThoughEachBeginsWithOneWitness) {
  for (int round = 0; round < 30; ++round) drive(false);
  for (int witnessed = 0; witnessed < 30; ++witnessed) {
    if (witnessed % GetParam() == 0) {
      now = {now.mono + 500ms, now.wall + 500ms};
      fail_over(0);
      drive(true, 2);
      drive(true, 2);
    }
    drive(true);
  }
  EXPECT_TRUE(sites[0].stamp_of("liar").value().down_weighted());
}

INSTANTIATE_TEST_SUITE_P(OfRounds, Spells, testing::Values(5, 6, 8));

}  // namespace
}  // namespace harborline::region
