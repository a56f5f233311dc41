#include <map>
#include <set>

#include "base/error.h"
#include "city/city_file.h"
#include "city/shapes.h"
#include "sim/grid_city.h"
#include "sim/snapshot.h"
#include "tests/sim/playback.h"

namespace harborline::sim {
namespace {

void watch(const Scenario& scenario, int steps, auto&& visit) {
  const City city = city_of(scenario);
  const auto traffic =
      grid_traffic(scenario, city, StreetPlan(scenario.grid, {}, 0, scenario.seed), scenario.seed);
  std::vector<Body> bodies;
  for (int step = 0; step < steps && traffic->advance(bodies); ++step) visit(bodies);
}

TEST(Traffic, ThePilotHas60KmIn120RegionsAndTheFirstHoldsTheHotIntersection) {
  const Scenario pilot = load_scenario(shipped("harborline.toml"));
  const City city = parse_city(to_geojson(city_of(pilot)), "the pilot");
  float length_m = 0;
  for (const Segment& segment : city.segments()) length_m += length_of(segment.line);
  EXPECT_NEAR(length_m, 60'000, 10);
  EXPECT_EQ(city.region_count(), 120);
  const StreetPlan plan(pilot.grid, {}, 0, pilot.seed);
  for (const Vec2 arm : {Vec2{150, 0}, Vec2{-150, 0}, Vec2{0, 150}, Vec2{0, -150}}) {
    const auto segment = city.segment_at(plan.junctions[plan.middle_junction].centre + arm);
    EXPECT_EQ(city.segment(segment.value_or(SegmentId{})).region, RegionId{0});
  }
}

TEST(Traffic, BodiesMoveAsTheirVelocitiesSay) {
  std::map<BodyId, Body> before;
  float worst_m = 0;
  watch(village(0), 1200, [&](const std::vector<Body>& bodies) {
    for (const Body& body : bodies) {
      if (before.contains(body.id)) {
        worst_m = std::max(worst_m, norm(body.position - before[body.id].position_after(kStepS)));
      }
      before[body.id] = body;
    }
  });
  EXPECT_LT(worst_m, 0.25);
}

TEST(Traffic, VehiclesNeverRunIntoEachOtherAlongTheStreets) {
  Scenario scenario = village(0);
  scenario.traffic.connected = 80;
  int collisions = 0;
  Snapshot snapshot;
  watch(scenario, 1200, [&](const std::vector<Body>& bodies) {
    snapshot.assign(bodies);
    for (const Body& body : bodies) {
      // Long vehicles sweep across each other in the tight U-turns at the streets' ends.
      if (!body.connected || norm(body.position) > 140) continue;
      snapshot.for_each_near(body.position, 12, [&](const Body& other) {
        const bool swings_out = other.size.length > 14;  // A lorry with a trailer is one rigid box.
        collisions += other.id != body.id && !swings_out && other.kind < ObjectClass::kCyclist &&
                      gap_to(other, body.position) < 0.5;
      });
    }
  });
  EXPECT_EQ(collisions, 0);
}

TEST(Traffic, ASaturatedIntersectionQueuesButEveryVehicleMovesAndSomeTurnLeft) {
  std::map<BodyId, float> travelled_m;
  std::map<BodyId, bool> turned_left;
  std::size_t most_standing = 0;
  watch(load_scenario(shipped("intersection.toml")), 3000, [&](const std::vector<Body>& bodies) {
    std::size_t standing = 0;
    for (const Body& body : bodies) {
      if (!body.connected) continue;
      travelled_m[body.id] += norm(body.velocity) * kStepS;
      standing += norm(body.velocity) < 0.1;
      if (body.in_left_turn_lane || turned_left.contains(body.id))
        turned_left[body.id] = !body.in_left_turn_lane;
    }
    most_standing = std::max(most_standing, standing);
  });
  EXPECT_GT(most_standing, 150);
  for (const auto& [id, distance_m] : travelled_m) EXPECT_GT(distance_m, 5) << id;
  EXPECT_GT(std::ranges::count_if(turned_left, [](const auto& entry) { return entry.second; }), 5);
}

TEST(Traffic, InTheYardMostStandAndSomeBoardAndNoneJumpsOrRunsIntoAnother) {
  Scenario scenario = load_scenario(shipped("yard.toml"));
  scenario.traffic = {
      .connected = 0, .unconnected = 0, .parked_per_km = 0, .pedestrians_per_km = 0, .cyclists_per_km = 0};
  Snapshot before;
  Snapshot now;
  std::set<BodyId> boarded;
  watch(scenario, 1200, [&](const std::vector<Body>& bodies) {
    std::swap(before, now);
    now.assign(bodies);
    int standing = 0;
    for (const Body& body : bodies) {
      if (const Body* last = before.find(body.id)) {
        ASSERT_LT(norm(body.position - last->position_after(kStepS)), 0.25);
      }
      if (!body.connected) continue;
      standing += body.velocity == Vec2{};
      if (body.facing.x < 0) boarded.insert(body.id);
      now.for_each_near(body.position, 12, [&](const Body& other) {
        ASSERT_TRUE(other.id == body.id || gap_to(other, body.position) > 0.5);
      });
    }
    ASSERT_EQ(bodies.size(), 1600);
    ASSERT_GT(standing, 700);
    ASSERT_LT(standing, 1000);
  });
  EXPECT_GT(boarded.size(), 20);
}

TEST(Traffic, AHotSpotHasAsManyPedestriansAsAskedFor) {
  for (const int asked : {1, 6, 7}) {
    const Scenario scenario{.traffic = {.pedestrians_per_km = 0},
                            .hot_spot = HotSpotSpec{.pedestrians = asked}};
    std::ptrdiff_t found = 0;
    watch(scenario, 1, [&](const std::vector<Body>& bodies) {
      found = std::ranges::count(bodies, ObjectClass::kPedestrian, &Body::kind);
    });
    EXPECT_EQ(found, asked);
  }
}

TEST(Traffic, GatesHoldTheHotSpotsNumberWhileVehiclesComeAndGo) {
  const Scenario scenario{.grid = {.spacing_m = 800},
                          .traffic = {.connected = 160, .unconnected = 10, .pedestrians_per_km = 0},
                          .hot_spot = HotSpotSpec{.radius_m = 150, .connected = 100}};
  std::map<BodyId, bool> visitors;
  watch(scenario, 2000, [&](const std::vector<Body>& bodies) {
    int inside = 0;
    for (const Body& body : bodies) {
      if (!body.connected || norm(body.position) > 150) continue;
      visitors[body.id] = true;
      ++inside;
    }
    EXPECT_NEAR(inside, 105, 12);
  });
  EXPECT_GT(visitors.size(), 120);
}

TEST(Traffic, TooManyVehiclesAreRefused) {
  Scenario scenario = village(1);
  scenario.traffic.connected = 5000;
  EXPECT_THROW(World{scenario}, Error);
}

}  // namespace
}  // namespace harborline::sim
