#include "fusion/shadows.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>
#include <random>

namespace harborline::fusion {
namespace {

constexpr float kSensorHeightM = 1.6F;
constexpr Vec2 kNorth{0, 1};

std::vector<Exposure> exposures_of(const std::vector<Box>& boxes, Shadows& shadows) {
  shadows.clear(boxes.size());
  for (const Box& box : boxes) shadows.add(box);
  shadows.project(kSensorHeightM);
  std::vector<std::uint16_t> all(boxes.size());
  std::iota(all.begin(), all.end(), 0);
  std::vector<Exposure> exposures;
  shadows.expose(all, {}, exposures);
  return exposures;
}

TEST(Shadows, ATruckHidesACarWhereverTheTwoComeInALongList) {
  const Box behind_us{{0, -20}, kNorth, {0.6F, 0.6F, 1.7F}, 0, Matter::kPerson};
  const Box truck{{0, 15}, kNorth, {10, 2.5F, 3.5F}, 0, Matter::kVehicle};
  const Box car{{0, 30}, kNorth, {4.5F, 1.8F, 1.5F}, 0, Matter::kVehicle};
  Shadows shadows;
  for (std::size_t place = 0; place < 600; place += 7) {
    std::vector<Box> boxes(600, behind_us);
    boxes[place] = truck;
    boxes[599 - place] = car;
    const std::vector<Exposure> exposures = exposures_of(boxes, shadows);
    EXPECT_TRUE(exposures[place].roomy) << place;
    EXPECT_EQ(exposures[599 - place].above, 0) << place;
  }
  // Nothing is left of the longer lists.
  EXPECT_TRUE(exposures_of({car}, shadows).front().roomy);
}

TEST(Shadows, TheOrderOfTheBoxesChangesNothing) {
  std::mt19937 random(1);
  std::uniform_real_distribution<float> metres(-50, 50);
  std::vector<Box> boxes;
  for (int index = 0; index < 300; ++index) {
    const bool walks = index % 8 != 0;
    boxes.push_back({{metres(random), metres(random)},
                     direction_of(4 * metres(random)),
                     walks ? Size{0.6F, 0.6F, 1.7F} : Size{4.5F, 1.8F, 1.5F},
                     0.1F,
                     walks ? Matter::kPerson : Matter::kVehicle});
  }
  Shadows shadows;
  const std::vector<Exposure> forwards = exposures_of(boxes, shadows);
  std::ranges::reverse(boxes);
  const std::vector<Exposure> backwards = exposures_of(boxes, shadows);
  const auto all_of = [](const Exposure& one) {
    return std::tie(one.flat, one.solid, one.above, one.roomy, one.test);
  };
  for (std::size_t index = 0; index < boxes.size(); ++index)
    EXPECT_EQ(all_of(forwards[index]), all_of(backwards[boxes.size() - 1 - index])) << index;
  EXPECT_GT(std::ranges::count_if(forwards, [](const Exposure& one) { return one.flat > 0 && one.flat < 1; }),
            20);
}

}  // namespace
}  // namespace harborline::fusion
