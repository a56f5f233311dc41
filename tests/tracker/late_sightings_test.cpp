#include <gtest/gtest.h>

#include "tracker/tracker.h"

namespace harborline::tracker {
namespace {

// A truck on a bend, at 3 m/s².
Claim truck_at(Instant time) {
  constexpr float kRadiusM = 46;
  constexpr float kSpeedMps = 11.8F;
  const float radians = in_seconds(time - Instant{1h}) * kSpeedMps / kRadiusM;
  return {.position = Vec2{std::cos(radians), std::sin(radians)} * kRadiusM,
          .velocity = Vec2{-std::sin(radians), std::cos(radians)} * kSpeedMps,
          .size = typical_size(ObjectClass::kTruck),
          .variance = 0.3F,
          .kind = ObjectClass::kTruck,
          .has_velocity = true,
          .sure = true};
}

// A choked backhaul brings a neighbour's last view late, from a sender that seems slow.
TEST(LateSightings, AnOldOneDoesNotDrawATrackAwayFromTheOnlyVehicleThatStillSeesIt) {
  for (Duration lateness = 0ms; lateness <= 500ms; lateness += 50ms) {
    RollCall roll;
    Tracker tracker(RegionId{0}, 1, roll);
    Instant now{1h};
    const auto send = [&](std::uint64_t vehicle, Instant measured, Duration interval) {
      View view{.sender = {VehicleId{vehicle}, GroupId{vehicle}}, .measured = measured};
      view.interval = view.next_within = interval;
      view.claims = {truck_at(measured)};
      tracker.locate_aligned(view, now);
      tracker.update(view, std::nullopt, now);
    };
    send(2, now - lateness, kLongestInterval);
    for (int round = 0; round < 20; ++round) {
      tracker.end_round(now += 100ms);
      send(1, now, kShortestInterval);
      ASSERT_EQ(tracker.tracks().in_id_order().size(), 1) << lateness / 1ms << " ms late, in round " << round;
    }
  }
}

}  // namespace
}  // namespace harborline::tracker
