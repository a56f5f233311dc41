#include <gtest/gtest.h>

#include <set>

#include "base/codec.h"
#include "holdout/world.h"

namespace harborline::holdout {
namespace {

Body body_at(ObjectClass kind, Vec2 position) { return {kind, typical_size(kind), position}; }

// The share of the last body that the first can see, in a town with no buildings.
float visible(const std::vector<Body>& bodies) {
  Town town{Dice(1)};
  town.buildings.clear();
  Sight sight(town, SightRule::kArea);
  sight.look(bodies, 0, 0, 80, 360);
  return sight.sightings().back().visible;
}

TEST(Sight, ATruckHidesACarButACarHidesOnlyPartOfATruck) {
  const Body viewer = body_at(ObjectClass::kCar, {});
  EXPECT_EQ(visible({viewer, body_at(ObjectClass::kCar, {0, 40})}), 1);
  EXPECT_EQ(visible({viewer, body_at(ObjectClass::kTruck, {0, 15}), body_at(ObjectClass::kCar, {0, 40})}), 0);
  EXPECT_NEAR(visible({viewer, body_at(ObjectClass::kCar, {0, 15}), body_at(ObjectClass::kTruck, {0, 40})}),
              2 / 3.5, 0.01);
}

TEST(Sight, ABuildingHidesWhatIsBehindIt) {
  Town town{Dice(1)};
  town.buildings = {{Vec2{-5, 10}, Vec2{5, 10}, Vec2{5, 20}, Vec2{-5, 20}}};
  Sight sight(town, SightRule::kMidHeight);
  const std::vector bodies{body_at(ObjectClass::kCar, {})};
  sight.look(bodies, 0, 0, 80, 360);
  EXPECT_EQ(sight.sighting_of(body_at(ObjectClass::kTruck, {0, 40})).visible, 0);
  EXPECT_EQ(sight.sighting_of(body_at(ObjectClass::kTruck, {0, -40})).visible, 1);
}

TEST(Traffic, KeepsMovingAndNoTwoDriversShareASpot) {
  const Town town{Dice(2)};
  Traffic traffic(town, Dice(2));
  const auto drivers = traffic.bodies().first(traffic.driver_count());
  std::vector<float> driven_m(drivers.size());
  float nearest_m = 100;
  for (int tick = 0; tick < 3000; ++tick) {
    traffic.step();
    for (std::size_t one = 0; one < drivers.size(); ++one) {
      driven_m[one] += drivers[one].speed_mps * kTickS;
      for (std::size_t other = 0; other < one && tick % 20 == 0; ++other)
        nearest_m = std::min(nearest_m, norm(drivers[one].position - drivers[other].position));
    }
  }
  EXPECT_GT(std::ranges::min(driven_m), 200);
  EXPECT_GT(nearest_m, 1.5);
}

// Ten minutes of one sensor, ringed by twelve objects in clear view.
struct Errors {
  explicit Errors(std::uint64_t seed) {
    Dice dice(seed);
    const Make make(Grade::kProduction, dice.split());
    Town town(dice.split());
    town.buildings.clear();
    std::vector bodies{body_at(ObjectClass::kCar, {})};
    for (int index = 1; index <= 12; ++index) {
      bodies.push_back(body_at(index <= 8 ? ObjectClass::kCar : ObjectClass::kPedestrian,
                               direction_of(30 * static_cast<float>(index)) * 30));
    }
    Sight sight(town, make.sight_rule);
    sight.look(bodies, 0, 0, 80, 360);
    Sensor sensor(make, bodies.size(), dice.split());
    std::vector<int> missing_for(bodies.size());
    for (int frame = 0; frame < 6000; ++frame) {
      const Perception seen = sensor.perceive(bodies, 0, sight, {});
      for (int body = 1; body <= 12; ++body) {
        const bool missed = std::ranges::count(seen.sources, body) == 0;
        (body <= 8 ? car_miss_share : pedestrian_miss_share) += missed ? 1.0 / 6000 / (body <= 8 ? 8 : 4) : 0;
        missing_for[body] = missed ? missing_for[body] + 1 : 0;
        longest_miss_frames = std::max(longest_miss_frames, missing_for[body]);
      }
    }
  }

  double car_miss_share = 0;
  double pedestrian_miss_share = 0;
  int longest_miss_frames = 0;
};

TEST(Sensor, ProductionGradeIsNoBetterThanItsDefinition) {
  constexpr int kVehicles = 40;
  double cars = 0;
  double pedestrians = 0;
  int with_a_long_miss = 0;
  for (int seed = 0; seed < kVehicles; ++seed) {
    const Errors errors(seed);
    cars += errors.car_miss_share / kVehicles;
    pedestrians += errors.pedestrian_miss_share / kVehicles;
    with_a_long_miss += errors.longest_miss_frames >= 10 ? 1 : 0;
  }
  EXPECT_NEAR(cars, 0.0125, 0.0025);
  EXPECT_NEAR(pedestrians, 0.035, 0.005);
  EXPECT_GT(with_a_long_miss, kVehicles / 2);
}

Bytes first_second(std::uint64_t seed) {
  World world({.seed = seed, .duration_s = 1});
  TruthFrame truth;
  Bytes all;
  for (std::vector<RecordedReport> reports; world.advance(truth, reports);)
    for (const RecordedReport& recorded : reports) Writer{all}(recorded.arrives, recorded.report);
  return all;
}

TEST(World, TheSeedDecidesTheRecording) {
  EXPECT_EQ(first_second(3), first_second(3));
  EXPECT_NE(first_second(3), first_second(4));
}

TEST(World, ReportsAreWellFormedAndInOrderAndLiesAreToldAndWitnessed) {
  World world({.seed = 3, .duration_s = 16, .liar_share = 0.4F});
  TruthFrame truth;
  WallTime last;
  std::set<LieKind> witnessed;
  for (std::vector<RecordedReport> reports; world.advance(truth, reports);) {
    for (const RecordedReport& recorded : reports) {
      ASSERT_EQ(fault_in(recorded.report), std::nullopt);
      ASSERT_LE(last, recorded.arrives);
      last = recorded.arrives;
    }
    for (const Lie& lie : truth.lies)
      if (lie.active && lie.witnessed) witnessed.insert(lie.kind);
  }
  EXPECT_EQ(witnessed.size(), 5);
}

}  // namespace
}  // namespace harborline::holdout
