// A simulator that is kinder than real sensors makes any detector look good, so these hold it to a floor.
#include "sim/sensor.h"

#include <gtest/gtest.h>

#include <map>

namespace harborline::sim {
namespace {

constexpr int kTenMinutes = 6000;
constexpr int kVehicles = 12;

struct Errors {
  std::array<double, 2> frames{};  // Of vehicles and of pedestrians, as are the next two.
  std::array<double, 2> missed{};
  std::array<std::vector<int>, 2> miss_runs;
  int vehicles_with_long_miss = 0;
  int vehicles_with_long_ghost = 0;
  double detections = 0;
  double object_squares = 0;
  double lagged_products = 0;  // Of an object's error and its error a second before.
  double position_squares = 0;

  double miss_share(int kind) const { return missed[kind] / frames[kind]; }
};

// Cars and pedestrians in a ring round the viewer, all in clear view.
std::vector<Body> ring_of_objects() {
  std::vector<Body> bodies{{.size = typical_size(ObjectClass::kCar), .id = 0}};
  for (BodyId id = 1; id <= 16; ++id) {
    const ObjectClass kind = id % 2 == 0 ? ObjectClass::kCar : ObjectClass::kPedestrian;
    const Vec2 outward = direction_of(22.5F * static_cast<float>(id));
    bodies.push_back({.position = outward * (10 + 1.9F * static_cast<float>(id)),
                      .facing = outward,
                      .size = typical_size(kind),
                      .id = id,
                      .kind = kind});
  }
  return bodies;
}

void add_drive(float grade, std::uint64_t seed, Errors& errors) {
  const City city({53.5, 10}, {{"road", {{0, -100}, {0, 100}}}});
  const std::vector<Body> bodies = ring_of_objects();
  Snapshot snapshot;
  snapshot.assign(bodies);
  const Rigs rigs({.seed = seed,
                   .sensors = {.best_grade = grade, .worst_grade = grade, .families = 1, .narrow_share = 0}},
                  seed);
  Sensor sensor(rigs.of(0), Random(seed));
  Workspace workspace(city);
  std::vector<int> run(bodies.size());
  std::vector<std::array<Vec2, 10>> recent(bodies.size());
  std::map<std::uint32_t, int> ghost_frames;
  bool long_miss = false;
  bool long_ghost = false;
  for (int step = 0; step < kTenMinutes; ++step) {
    sensor.perceive({snapshot, step, {}, seed}, bodies[0], {}, workspace);
    const Perception& seen = workspace.perception;
    errors.position_squares += norm_squared(seen.position);
    for (BodyId id = 1; id < bodies.size(); ++id) {
      const auto found = std::ranges::find(seen.sources, id);
      const BodyId kind = id % 2;
      ++errors.frames[kind];
      if (found == seen.sources.end()) {
        ++errors.missed[kind];
        long_miss = ++run[id] >= 10 || long_miss;
        continue;
      }
      if (run[id] > 0) errors.miss_runs[kind].push_back(std::exchange(run[id], 0));
      const Vec2 error = seen.report.objects[found - seen.sources.begin()].offset - bodies[id].position;
      ++errors.detections;
      errors.object_squares += norm_squared(error);
      errors.lagged_products += dot(error, std::exchange(recent[id][step % 10], error));
    }
    for (std::size_t index = 0; index < seen.sources.size(); ++index) {
      if (seen.sources[index] != kNoBody) continue;
      long_ghost = ++ghost_frames[seen.report.objects[index].id.value_or(0)] >= 10 || long_ghost;
    }
  }
  errors.vehicles_with_long_miss += long_miss;
  errors.vehicles_with_long_ghost += long_ghost;
}

Errors errors_of(float grade) {
  Errors errors;
  for (int vehicle = 0; vehicle < kVehicles; ++vehicle) add_drive(grade, vehicle, errors);
  return errors;
}

int percentile(std::vector<int> values, std::size_t percent) {
  std::ranges::sort(values);
  return values.at(values.size() * percent / 100);
}

TEST(Sensor, ProductionGradeIsNoBetterThanItsDefinition) {
  const Errors errors = errors_of(0);
  EXPECT_GE(errors.miss_share(0), 0.01);
  EXPECT_LT(errors.miss_share(0), 0.02);
  EXPECT_GE(errors.miss_share(1), 0.03);
  EXPECT_LT(errors.miss_share(1), 0.05);
  EXPECT_GE(errors.vehicles_with_long_miss, kVehicles / 2);
  EXPECT_GE(errors.vehicles_with_long_ghost, kVehicles / 2);
  EXPECT_GE(std::sqrt(errors.object_squares / errors.detections), 0.3);
  EXPECT_GE(std::sqrt(errors.position_squares / kTenMinutes / kVehicles), 0.4);
  EXPECT_NEAR(errors.lagged_products / errors.object_squares, 0.72, 0.08);
}

TEST(Sensor, ResearchGradeMissesInRunsAsLongAsThoseMeasuredOnKitti) {
  const Errors errors = errors_of(1);
  EXPECT_EQ(percentile(errors.miss_runs[0], 50), 1);
  EXPECT_NEAR(percentile(errors.miss_runs[0], 90), 4, 1);
  EXPECT_NEAR(percentile(errors.miss_runs[0], 99), 15, 3);
  EXPECT_GE(percentile(errors.miss_runs[1], 90), 8);
  EXPECT_GE(percentile(errors.miss_runs[1], 99), 28);
  EXPECT_GT(errors.miss_share(1), 0.27);
}

}  // namespace
}  // namespace harborline::sim
