#include "v2x/motion.h"

#include <gtest/gtest.h>

#include <random>

#include "v2x/places.h"

namespace harborline::v2x {
namespace {

// The headings that a sender's places give it in each report after its second second. It drives east.
std::vector<std::optional<float>> headings_at(float speed_mps, float sigma_m, unsigned seed) {
  std::mt19937 random(seed);
  std::normal_distribution<float> noise(0, sigma_m);
  Motion motion;
  std::vector<std::optional<float>> headings;
  for (int tick = 0; tick < 300; ++tick) {
    const Vec2 place{speed_mps * static_cast<float>(tick) / 10 + noise(random), noise(random)};
    Report report{.measured = from_unix_seconds(1'800'000'000) + tick * 100ms,
                  .position = displaced({53.54, 9.97}, place),
                  .heading_deg = kUnknownHeadingDeg};
    motion.complete(report, {});
    if (tick >= 20) headings.push_back(report.heading());
  }
  return headings;
}

TEST(Motion, TheScatterOfAStandingSendersFixesGivesItNoHeading) {
  for (const float sigma_m : {0.5F, 1.0F, 3.0F}) {
    for (unsigned seed = 0; seed < 20; ++seed)
      EXPECT_EQ(std::ranges::count(headings_at(0, sigma_m, seed), std::optional<float>{}), 280) << sigma_m;
  }
}

TEST(Motion, NorDoesItRobADrivingOneOfItsHeading) {
  for (unsigned seed = 0; seed < 20; ++seed) {
    const auto is_east = [](std::optional<float> heading) { return std::abs(heading.value_or(0) - 90) < 20; };
    EXPECT_GE(std::ranges::count_if(headings_at(12, 1, seed), is_east), 266) << seed;
  }
}

}  // namespace
}  // namespace harborline::v2x
