#include "trust/eyesight.h"

#include <gtest/gtest.h>

#include "trust/conditions.h"

namespace harborline::trust {
namespace {

using fusion::Exposure;
using fusion::Family;
using fusion::Glimpse;

Glimpse truck(float flat, float solid, float above) {
  return {.family = Family::kLarge, .exposure = {flat, solid, above}};
}

class EyesightTest : public testing::Test {
 protected:
  // A thousand looks, of which this many are blind.
  void learn(const Glimpse& glimpse, int blind) {
    for (int look = 0; look < 1000; ++look)
      eyesight.note(glimpse, look < blind ? Outcome::kBlind : Outcome::kSeen);
    eyesight.refresh();
  }
  float clarity(const Glimpse& glimpse) const { return eyesight.worth(glimpse, true).clarity; }

  const Glimpse open = truck(1, 1, 1);
  const Glimpse mostly_over_cars = truck(0, 0.85F, 1);
  const Glimpse half_over_cars = truck(0, 0.57F, 1);
  const Glimpse barely_over_a_van = truck(0, 0.3F, 1);
  const SensorModel model{};
  Eyesight eyesight{model};
};

TEST_F(EyesightTest, FogMakesMissesCountForNothing) {
  ASSERT_EQ(clarity(open), 1);
  learn(open, 250);
  EXPECT_EQ(clarity(open), 0);
}

TEST_F(EyesightTest, SensorsAreDimOnlyIfTheyMissBothPedestriansAndCars) {
  learn({.family = Family::kPedestrian, .band = 1, .exposure = open.exposure}, 300);
  EXPECT_EQ(eyesight.dimness(), 0);
  learn({.family = Family::kCar, .band = 1, .exposure = open.exposure}, 60);
  EXPECT_EQ(eyesight.dimness(), 1);
}

TEST_F(EyesightTest, ClearWeatherNeverMakesAMissCountForMoreThanTheModelSays) {
  const MissWorth by_model = eyesight.worth(open, true);
  learn(open, 0);
  EXPECT_EQ(eyesight.worth(open, true).surprise, by_model.surprise);
}

TEST_F(EyesightTest, AViewOverLowerObjectsEarnsItsWorthFromWorseViews) {
  ASSERT_EQ(clarity(half_over_cars), 0);
  learn(barely_over_a_van, 0);
  EXPECT_EQ(clarity(half_over_cars), 1);
  EXPECT_EQ(eyesight.worth(half_over_cars, false).clarity, 0);
}

TEST_F(EyesightTest, AViewThatNeverFailedEarnsNothingWhileWorseOnesFailOften) {
  learn(mostly_over_cars, 0);
  learn(truck(0, 0.7F, 1), 0);
  learn(half_over_cars, 0);
  learn(barely_over_a_van, 300);
  EXPECT_EQ(clarity(half_over_cars), 0);
  EXPECT_EQ(clarity(mostly_over_cars), 1);
}

TEST_F(EyesightTest, ATruckThatOnlyPeepsOverCarsIsBlamedWhereSuchViewsNeverFail) {
  const Glimpse peeping = truck(0, 0.3F, 1);
  learn(peeping, 0);
  EXPECT_EQ(clarity(peeping), 1);
  EXPECT_EQ(clarity(truck(0, 0, 1)), 0);
  learn(peeping, 60);
  EXPECT_EQ(clarity(peeping), 0);
}

TEST_F(EyesightTest, WhereCarsHideTrucksNoViewOverThemIsBlamed) {
  learn(mostly_over_cars, 0);
  learn(half_over_cars, 850);
  EXPECT_EQ(clarity(mostly_over_cars), 0);
  EXPECT_EQ(eyesight.worth(half_over_cars, true).surprise, 0);
}

TEST_F(EyesightTest, ShadowsAreWideUntilSensorsSeeThroughThem) {
  Glimpse past_a_bus = truck(0, 0, 0);
  past_a_bus.exposure.test = Exposure::Test::kWideShadows;
  learn(past_a_bus, 500);
  EXPECT_TRUE(eyesight.optics().wide_shadows);
  for (int times = 0; times < 3; ++times) learn(past_a_bus, 0);
  EXPECT_FALSE(eyesight.optics().wide_shadows);
}

TEST_F(EyesightTest, FogIsReadAndWrittenAsTheFirstReleaseSavedIt) {
  // Misses by family, band and eight kinds of sight, blindness by family and kind, and then 16 more rates.
  std::array<Rate, 4 * 4 * 8 + 4 * 8 + 16> rates{};
  rates[std::size_t{raw(Family::kLarge)} * 4 * 8] = {2000, 500};
  rates.back() = {5000, 500};
  const Bytes saved = encode(rates);

  Conditions conditions(model);
  Reader reader(saved);
  conditions.read(reader);
  ASSERT_TRUE(reader.ok() && reader.rest().empty());
  conditions.refresh();
  EXPECT_EQ(conditions.eyesight().worth(open, true).clarity, 0);
  EXPECT_GT(conditions.ghost_stretch(), 2);

  Bytes written;
  Writer writer(written);
  conditions.write(writer);
  EXPECT_EQ(written, saved);
}

}  // namespace
}  // namespace harborline::trust
