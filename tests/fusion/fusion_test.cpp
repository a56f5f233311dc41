#include <gmock/gmock.h>

#include <random>

#include "fusion/cover.h"
#include "fusion/scene.h"

namespace harborline::fusion {
namespace {

constexpr Instant kNow{1h};

Claim claim_of(ObjectClass kind, Vec2 place, Vec2 velocity = {}) {
  return {.position = place,
          .velocity = velocity,
          .size = PackedSize::of(typical_size(kind)),
          .kind = kind,
          .heading = heading_from_degrees(90),
          .has_velocity = true,
          .has_heading = true,
          .strength = 60};
}

// A table of tracks, seen from the origin.
class FusionTest : public testing::Test {
 protected:
  Slot add(ObjectClass kind, Vec2 place, int witnesses = 3) {
    const Claim claim = claim_of(kind, place);
    const Slot slot = tracks.start(claim, kNow);
    for (int witness = 0; witness < witnesses; ++witness)
      tracks.count({claim, tracks[slot].id, slot, 200}, 0, 1);
    return slot;
  }

  void match(const std::vector<Claim>& claims) {
    tracks.forecast({}, kNow, forecast);
    matches.match(claims, voter, tracks, forecast, 0, kNow);
  }

  // For a vehicle that faces east and reports nothing.
  Exposure exposure_of(Slot slot, float sensor_height_m = 1.7F, float half_fov_turns = 0.5F) {
    match({});
    const Reach reach{80, {1, 0}, half_fov_turns, sensor_height_m};
    for (const Glimpse& glimpse : cover.survey(city, {reach, optics}, matches, tracks, forecast)) {
      if (glimpse.slot == slot) return glimpse.exposure;
    }
    return {};
  }

  Optics optics{.wide_shadows = false};
  City city{
      {53.54, 9.98}, {{"quay", {{-150, 0}, {150, 0}}}}, {{{{{-30, 10}, {-10, 10}, {-10, 20}, {-30, 20}}}}}};
  Tracks tracks;
  Voter voter{.vehicle = VehicleId{1}, .measured = kNow};
  Forecast forecast;
  Associator matches;
  Cover cover;
};

TEST(Compass, BearingsAreWithinATenthOfADegree) {
  for (int degrees = -179; degrees < 180; ++degrees) {
    const Vec2 direction = direction_of(static_cast<float>(degrees));
    EXPECT_NEAR(360 * turns_of(direction.x, direction.y), degrees, 0.1);
  }
}

TEST_F(FusionTest, ASightingPrefersTheWellSupportedTrackToANearerDuplicate) {
  const Slot supported = add(ObjectClass::kCar, {20, 0});
  const Slot duplicate = add(ObjectClass::kCar, {21.5F, 0}, 0);
  match({claim_of(ObjectClass::kCar, {21.4F, 0})});
  EXPECT_EQ(matches.slot_of(0), supported);
  EXPECT_EQ(matches.claim_on(duplicate), Associator::kExcused);
}

TEST_F(FusionTest, OfTwoWellSeenTracksOfOneBusASightingTakesTheStrongerThoughItIsFarther) {
  const Slot stronger = add(ObjectClass::kBus, {20, 0}, 9);
  const Slot weaker = add(ObjectClass::kBus, {21.5F, 0}, 8);
  const std::vector claims{claim_of(ObjectClass::kBus, {21.6F, 0})};
  match(claims);
  matches.start_tracks(claims, kNow, tracks, forecast);
  EXPECT_EQ(matches.slot_of(0), stronger);
  EXPECT_TRUE(tracks[weaker].superseded);
}

TEST_F(FusionTest, TwoPeopleWhomOneReportListsSideBySideStayTwoForThoseWhoSeeOnlyOne) {
  add(ObjectClass::kPedestrian, {20, 0}, 9);
  const Slot weaker = add(ObjectClass::kPedestrian, {20.5F, 0}, 3);
  const std::vector both{claim_of(ObjectClass::kPedestrian, {20, 0}),
                         claim_of(ObjectClass::kPedestrian, {20.5F, 0})};
  match(both);
  matches.start_tracks(both, kNow, tracks, forecast);
  match({both.back()});
  EXPECT_EQ(matches.slot_of(0), weaker);
}

TEST_F(FusionTest, BetweenTwoPeopleASightingKeepsToTheTrackThatItsVehicleLastChose) {
  const Slot chosen = add(ObjectClass::kPedestrian, {20, 0});
  add(ObjectClass::kPedestrian, {21, 0});
  voter.votes = {{claim_of(ObjectClass::kPedestrian, {20.45F, 0}), tracks[chosen].id, chosen}};
  voter.slots = {chosen};
  match({claim_of(ObjectClass::kPedestrian, {20.6F, 0})});
  EXPECT_EQ(matches.slot_of(0), chosen);
}

TEST_F(FusionTest, ASightingWithNoClassHasTheGateOfItsBox) {
  const Slot truck = add(ObjectClass::kTruck, {20, 0});
  Claim unnamed = claim_of(ObjectClass::kTruck, {22.3F, 0});
  unnamed.kind = ObjectClass::kUnknown;
  match({unnamed});
  EXPECT_EQ(matches.slot_of(0), truck);
}

TEST_F(FusionTest, ATrackThatBecomesATruckDropsACarsBoxThatNobodyStillGives) {
  const Slot slot = add(ObjectClass::kCar, {20, 0}, 0);
  Vote vote{claim_of(ObjectClass::kTruck, {20, 0}), tracks[slot].id, slot, 200};
  vote.claim.size = {};
  tracks.count(vote, 0, 1);
  tracks.observe(vote, kNow);
  EXPECT_EQ(tracks[slot].size, typical_size(ObjectClass::kTruck));
}

TEST_F(FusionTest, WhatAsManyMissInAFairViewAsSeeIsNotVerified) {
  const Slot slot = add(ObjectClass::kPedestrian, {20, 0});
  for (int round = 0; round < kRoundsToBeHeard; ++round) {
    tracks.end_round(kNow);
    weigh_existence(tracks, 1);
    commit_existence(tracks);
  }
  std::vector<Status> statuses;
  std::vector<SceneObject> objects;
  for (int doubter = 0; doubter < 3; ++doubter) {
    tracks.count({{.stance = Stance::kDoubted}, tracks[slot].id, slot, 200}, 0, 1);
    cut_scene(tracks, city.scene_area(SegmentId{0}), kNow, false, objects);
    statuses.push_back(objects.at(0).status);
  }
  EXPECT_THAT(statuses, testing::ElementsAre(Status::kVerified, Status::kVerified, Status::kUnverified));
}

TEST_F(FusionTest, TwoPassingGhostsDoNotVerifyALongLivedPhantomThatAnotherDoubts) {
  const Slot slot = add(ObjectClass::kPedestrian, {20, 0}, 1);
  tracks.count({{.stance = Stance::kDoubted}, tracks[slot].id, slot, 200}, 0, 1);
  const auto status_after_a_round = [&] {
    tracks.end_round(kNow);
    weigh_existence(tracks, 1);
    commit_existence(tracks);
    std::vector<SceneObject> objects;
    cut_scene(tracks, city.scene_area(SegmentId{0}), kNow, false, objects);
    return objects.at(0).status;
  };
  for (int round = 0; round < 10; ++round) ASSERT_EQ(status_after_a_round(), Status::kUnverified);
  for (int other = 0; other < 2; ++other)
    tracks.count({claim_of(ObjectClass::kPedestrian, {20, 0}), tracks[slot].id, slot, 200}, 0, 1);
  EXPECT_EQ(status_after_a_round(), Status::kUnverified);
  EXPECT_EQ(status_after_a_round(), Status::kVerified);
}

TEST_F(FusionTest, OneNoisyVelocityDoesNotTurnAParkedCar) {
  const Claim claim = claim_of(ObjectClass::kCar, {20, 0}, {0, 2.5F});
  const Slot slot = tracks.start(claim, kNow);
  tracks.count({claim, tracks[slot].id, slot, 200}, 0, 1);
  tracks.end_round(kNow + 100ms);
  EXPECT_EQ(tracks[slot].heading, heading_from_degrees(90));
}

TEST_F(FusionTest, APedestrianBesideACarIsNotThatCar) {
  add(ObjectClass::kCar, {20, 0});
  match({claim_of(ObjectClass::kPedestrian, {20, 1.3F})});
  EXPECT_EQ(matches.slot_of(0), kNoSlot);
}

TEST_F(FusionTest, EachSightingOfALongReportFindsItsOwnTrackHoweverFar) {
  std::vector<Claim> claims;
  std::vector<Slot> slots;
  for (int index = 0; index < 255; ++index) {
    const Vec2 place{static_cast<float>(4 * index - 500), static_cast<float>(index % 7 * 60 - 200)};
    slots.push_back(add(ObjectClass::kCar, place));
    claims.push_back(claim_of(ObjectClass::kCar, place + Vec2{0.9F, -0.9F}));
  }
  match(claims);
  for (std::size_t index = 0; index < slots.size(); ++index) EXPECT_EQ(matches.slot_of(index), slots[index]);
}

TEST_F(FusionTest, AFullTableSaysSo) {
  for (std::size_t index = 0; index < kMaxTracks; ++index) add(ObjectClass::kCar, {500, 500}, 0);
  const std::vector claims{claim_of(ObjectClass::kCar, {20, 0})};
  match(claims);
  EXPECT_FALSE(matches.start_tracks(claims, kNow, tracks, forecast));
}

TEST_F(FusionTest, VotesLeaveTheSumsAsTheyFoundThemThoughRoundsPass) {
  const Slot slot = add(ObjectClass::kCar, {20, 5}, 1);
  std::mt19937 random(1);
  std::normal_distribution<float> noise(0, 5);
  for (Instant now = kNow; now < kNow + 1h;) {
    const Vote vote{
        claim_of(ObjectClass::kCar, {noise(random), noise(random)}, {noise(random), noise(random)}),
        tracks[slot].id, slot, 255};
    const Instant cast = now;
    tracks.count(vote, tracks.age_s(cast), 1);
    tracks.end_round(now += 100ms);
    tracks.count(vote, tracks.age_s(cast), -1);
  }
  EXPECT_LT(norm(tracks.position(slot, 0) - Vec2{20, 5}), 0.01F);
}

TEST_F(FusionTest, ATruckIsSeenInTheOpenAndOverACarButNotThroughABus) {
  const Slot truck = add(ObjectClass::kTruck, {35, 0});
  EXPECT_EQ(exposure_of(truck).flat, 1);
  add(ObjectClass::kCar, {10, 0});
  EXPECT_EQ(exposure_of(truck).flat, 0);
  EXPECT_EQ(exposure_of(truck).above, 1);
  EXPECT_NEAR(exposure_of(truck).solid, 0.55, 0.05);
  EXPECT_EQ(exposure_of(truck, 3.7F).solid, 1);
  add(ObjectClass::kBus, {20, 0});
  EXPECT_EQ(exposure_of(truck).above, 0);
}

TEST_F(FusionTest, AVanHidesATruckFromACarButNotFromAnotherTruck) {
  const Slot truck = add(ObjectClass::kTruck, {35, 0});
  tracks[add(ObjectClass::kCar, {10, 0})].size.height = 2.2F;
  EXPECT_EQ(exposure_of(truck).above, 0);
  EXPECT_EQ(exposure_of(truck, 3.7F).above, 1);
}

TEST_F(FusionTest, ABusAlongsideHidesWhatIsBehindItsFarEnd) {
  add(ObjectClass::kBus, {3, -3});
  EXPECT_EQ(exposure_of(add(ObjectClass::kCar, {-14, -14})).above, 0);
}

TEST_F(FusionTest, ACarAlongTheFarHalfOfATruckHidesPartOfIt) {
  const Slot truck = add(ObjectClass::kTruck, {6, -7});
  add(ObjectClass::kCar, {7, -4});
  EXPECT_GT(exposure_of(truck).flat, 0.2);
  EXPECT_LT(exposure_of(truck).flat, 0.7);
}

TEST_F(FusionTest, ACarInFrontOfATrucksSideIsNotHiddenByIt) {
  add(ObjectClass::kTruck, {7, -7});
  EXPECT_EQ(exposure_of(add(ObjectClass::kCar, {8, -3.5})).flat, 1);
}

TEST_F(FusionTest, AViewJustPastABusTestsWhetherShadowsAreWide) {
  add(ObjectClass::kBus, {20, -3.2F});
  const Slot car = add(ObjectClass::kCar, {40, 0});
  EXPECT_EQ(exposure_of(car).test, Exposure::Test::kWideShadows);
  EXPECT_EQ(exposure_of(car).flat, 1);
  EXPECT_FALSE(exposure_of(car).roomy);
  optics.wide_shadows = true;
  EXPECT_LT(exposure_of(car).flat, 0.5);
}

TEST_F(FusionTest, ASecondTrackOfTheVehiclesOwnBodyHidesNothing) {
  add(ObjectClass::kTruck, {2.5, 0});
  EXPECT_EQ(exposure_of(add(ObjectClass::kCar, {-25, 0})).flat, 1);
}

TEST_F(FusionTest, ARefutedBoxCastsNoShadow) {
  const Slot car = add(ObjectClass::kCar, {35, 0});
  const Slot invented = add(ObjectClass::kBus, {15, 0}, 1);
  ASSERT_EQ(exposure_of(car).above, 0);
  for (int witness = 0; witness < 3; ++witness)
    tracks.count({{.stance = Stance::kMissed}, tracks[invented].id, invented, 200}, 0, 1);
  EXPECT_EQ(exposure_of(car).flat, 1);
}

TEST_F(FusionTest, ABuildingBlocksTheView) {
  EXPECT_EQ(exposure_of(add(ObjectClass::kTruck, {-30, 25})).above, 0);
}

TEST_F(FusionTest, NothingBehindANarrowFieldOfViewIsInSight) {
  const Slot behind = add(ObjectClass::kTruck, {-25, 0});
  EXPECT_EQ(exposure_of(behind).flat, 1);
  EXPECT_EQ(exposure_of(behind, 1.7F, 0.2F).above, 0);
}

}  // namespace
}  // namespace harborline::fusion
