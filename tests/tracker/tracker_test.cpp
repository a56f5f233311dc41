#include "tracker/tracker.h"

#include <gmock/gmock.h>

#include <random>

#include "city/city.h"
#include "tracker/saved_tracks.h"
#include "tracker/scene.h"

namespace harborline::tracker {
namespace {

Claim claim_of(ObjectClass kind, Vec2 place, Vec2 velocity = {}) {
  return {.position = place,
          .velocity = velocity,
          .size = typical_size(kind),
          .variance = 0.3F,
          .kind = kind,
          .heading = heading_from_degrees(90),
          .has_velocity = true,
          .has_heading = true,
          .sure = true};
}

Claim car(Vec2 place, Vec2 velocity = {}) { return claim_of(ObjectClass::kCar, place, velocity); }
Claim person(Vec2 place) { return claim_of(ObjectClass::kPedestrian, place); }

// Views come already aligned, from vehicles that are no objects.
class TrackerTest : public testing::Test {
 protected:
  // Returns the claims' tracks.
  std::vector<Slot> send(std::uint64_t vehicle, std::vector<Claim> claims, std::vector<Miss> misses = {}) {
    View view{.sender = {VehicleId{vehicle}, GroupId{vehicle % 1000}},
              .measured = now,
              .claims = std::move(claims),
              .misses = std::move(misses)};
    tracker.locate_aligned(view, now);
    tracker.update(view, Stamp{1, 0.9F}, now);
    std::vector<Slot> slots;
    slots.reserve(view.claims.size());
    for (const Claim& claim : view.claims) slots.push_back(claim.slot);
    return slots;
  }
  // A track of its own, however near another, that new vehicles see.
  Slot add(Claim claim, int witnesses = 3) {
    const Slot slot = tracks.spawn(claim, 0, now);
    claim.object = tracks[slot].id;
    for (int witness = 0; witness < witnesses; ++witness) send(next_vehicle++, {claim});
    return slot;
  }
  void end_round() {
    tracker.end_round(now += 100ms);
    weigh_existence(tracks, 1);
    commit_existence(tracks);
  }
  Status status() {
    std::vector<SceneObject> objects;
    cut_scene(tracks, city.scene_area(SegmentId{0}), now, false, objects);
    return objects.at(0).status;
  }

  City city{{53.54, 9.98}, {{"quay", {{-150, 0}, {150, 0}}}}};
  RollCall roll;
  Tracker tracker{RegionId{0}, 1, roll};
  Tracks& tracks = tracker.tracks();
  Instant now{1h};
  std::uint64_t next_vehicle = 100;
};

TEST(Compass, BearingsAreWithinATenthOfADegree) {
  for (int degrees = -179; degrees < 180; ++degrees) {
    const Vec2 direction = direction_of(static_cast<float>(degrees));
    EXPECT_NEAR(360 * turns_of(direction.x, direction.y), degrees, 0.1);
  }
}

TEST(IdSource, RegionsNeverGiveOneIdAndALaterOneIsNewerThoughCountsWrap) {
  IdSource one(RegionId{1}, 120);
  IdSource other(RegionId{2}, 120);
  for (IdSource* source : {&one, &other}) source->resume_after(ObjectId{0xFFF70000});
  for (int turn = 0; turn < 2000; ++turn) {
    const ObjectId first = one.next();
    other.hear(first);
    const ObjectId second = other.next();
    one.hear(second);
    ASSERT_TRUE(IdSource::is_older(first, second));
    ASSERT_EQ(std::pair(raw(first) % 128, raw(second) % 128), std::pair(1U, 2U));
  }
  EXPECT_LT(raw(one.last()), 0xFFF70000);
}

TEST_F(TrackerTest, ASightingPrefersTheWellSupportedTrackToANearerDuplicate) {
  const Slot supported = add(car({20, 0}));
  const Slot duplicate = add(car({21.5F, 0}), 0);
  EXPECT_EQ(send(1, {car({21.4F, 0})})[0], supported);
  EXPECT_TRUE(tracker.matches().is_excused(duplicate));
}

TEST_F(TrackerTest, TwoWellSeenTracksOfOneBusMergeIntoTheStronger) {
  const Slot stronger = add(claim_of(ObjectClass::kBus, {20, 0}), 9);
  add(claim_of(ObjectClass::kBus, {21.5F, 0}), 8);
  send(1, {claim_of(ObjectClass::kBus, {20.1F, 0})});
  end_round();
  EXPECT_THAT(tracks.in_id_order(), testing::ElementsAre(stronger));
}

TEST_F(TrackerTest, ATwinThatWasMissedForItsRivalsSakeDoesNotOutliveIt) {
  const Slot believed = add(claim_of(ObjectClass::kBus, {20, 0}));
  const Slot twin = add(claim_of(ObjectClass::kBus, {21.5F, 0}));
  tracks[believed].belief.working = {5, 0};
  tracks[twin].belief.working = {4.5F, 4.5F};
  tracks.merge(twin, believed);
  EXPECT_THAT(tracks.in_id_order(), testing::ElementsAre(believed));
}

TEST_F(TrackerTest, TwoPeopleWhomOneReportListsSideBySideStayTwoForThoseWhoSeeOnlyOne) {
  add(person({20, 0}), 9);
  const Slot weaker = add(person({20.5F, 0}), 3);
  send(1, {person({20, 0}), person({20.5F, 0})});
  EXPECT_EQ(send(2, {person({20.5F, 0})})[0], weaker);
  end_round();
  EXPECT_EQ(tracks.in_id_order().size(), 2);
}

TEST_F(TrackerTest, BetweenTwoPeopleASightingKeepsToTheTrackThatItsVehicleLastChose) {
  const Slot chosen = add(person({20, 0}));
  add(person({21, 0}));
  send(1, {person({20.45F, 0})});
  EXPECT_EQ(send(1, {person({20.6F, 0})})[0], chosen);
}

TEST_F(TrackerTest, ASightingWithNoClassFindsItsTruck) {
  const Slot truck = add(claim_of(ObjectClass::kTruck, {20, 0}));
  Claim unnamed = claim_of(ObjectClass::kTruck, {22.3F, 0});
  unnamed.kind = ObjectClass::kUnknown;
  EXPECT_EQ(send(1, {unnamed})[0], truck);
}

TEST_F(TrackerTest, ATrackThatBecomesATruckDropsACarsBoxThatNobodyStillGives) {
  const Slot slot = add(car({20, 0}), 0);
  Claim truck = claim_of(ObjectClass::kTruck, {20, 0});
  truck.size = {};
  send(1, {truck});
  EXPECT_EQ(tracks[slot].size, typical_size(ObjectClass::kTruck));
}

TEST_F(TrackerTest, TheOnlyBoxOfATruckThatThreeNameIsTakenOnlyIfATruckCouldHaveIt) {
  Claim truck = claim_of(ObjectClass::kTruck, {20, 0});
  truck.size = {};
  const Slot slot = add(truck);
  for (const auto& [given_m, shown_m] : {std::pair(16.0F, 16.0F), std::pair(1.0F, 10.0F)}) {
    truck.size = {given_m, 2.5F, 3.5F};
    send(1, {truck});
    end_round();
    EXPECT_NEAR(tracks[slot].size.length, shown_m, 0.01);
  }
}

TEST_F(TrackerTest, TwoCarsThatOneVehicleTookForATruckComeApart) {
  for (int round = 0; round < 10; ++round) {
    send(1, {claim_of(ObjectClass::kTruck, {20, 0})});
    for (const int vehicle : {2, 3, 4}) send(vehicle, {car({17.3F, 0}), car({22.7F, 0})});
    end_round();
  }
  const std::vector<Slot> cars = send(2, {car({17.3F, 0}), car({22.7F, 0})});
  ASSERT_EQ(cars.size(), 2);
  EXPECT_NEAR(tracks.position(cars[0], now).x, 17.3, 0.3);
  EXPECT_NEAR(tracks.position(cars[1], now).x, 22.7, 0.3);
}

TEST_F(TrackerTest, WhatAsManyMissInAFairViewAsSeeIsNotVerified) {
  const Slot slot = add(person({20, 0}));
  for (int round = 0; round < kRoundsToBeHeard; ++round) end_round();
  std::vector<Status> statuses;
  for (int doubter = 1; doubter <= 3; ++doubter) {
    send(doubter, {}, {{.position = {20, 0}, .object = tracks[slot].id, .nats = 1}});
    statuses.push_back(status());
  }
  EXPECT_THAT(statuses, testing::ElementsAre(Status::kVerified, Status::kVerified, Status::kUnverified));
}

// After an outage, two regions may have found one restored track again on different cars of a lane.
TEST_F(TrackerTest, ANeighboursMissIsOfTheCarAtItsPlaceThoughAnotherHasItsId) {
  const Slot namesake = add(car({20, 0}));
  const Slot missed = add(car({45, 0}));
  send(1, {}, {{.position = {45, 0}, .object = tracks[namesake].id, .nats = 3, .covered = true}});
  EXPECT_EQ(tracks[namesake].tally.ballot.missed, 0);
  EXPECT_EQ(tracks[missed].tally.ballot.missed, 1);
}

TEST_F(TrackerTest, ADoubtedEchoDoesNotStandInForItsObjectWhenRestoredTracksAreDated) {
  const Claim seen = car({20, 0}, {12, 0});
  tracks[add(seen)].belief.working = {.affirmed = kExistenceMemory};
  tracks[tracks.spawn(car({16.4F, 0}, {12, 0}), 0, now)].belief.working = {.denied = kExistenceMemory / 4};
  Bytes saved;
  save_tracks(tracks, now, saved);
  ASSERT_TRUE(tracker.restore(saved, 300ms, now));
  EXPECT_GT(tracks[send(1, {seen}).at(0)].belief.committed, 0.9F);
}

TEST_F(TrackerTest, AVelocityThatWasOnlyAGuessIsRestoredAsOne) {
  const std::array known{true, false, true, false};
  for (float east = 0; const bool has_velocity : known) {
    Claim claim = car({east += 20, 0});
    claim.has_velocity = has_velocity;
    tracks[add(claim)].belief.working = {.affirmed = kExistenceMemory};
  }
  Bytes saved;
  save_tracks(tracks, now, saved);
  ASSERT_TRUE(tracker.restore(saved, 0ms, now));
  for (std::size_t index = 0; index < known.size(); ++index)
    EXPECT_EQ(tracks[tracks.in_id_order()[index]].covariance.velocity < square(kUnknownVelocityMps),
              known[index]);
}

TEST_F(TrackerTest, WhatRestedOnOutvotedWitnessesStillDoesWhenItIsRestored) {
  for (const float east : {0.0F, 20.0F}) {
    Track& track = tracks[add(car({east, 0}))];
    track.belief.working = {.affirmed = kExistenceMemory};
    track.rests_on_outvoted = east > 0;
  }
  Bytes saved;
  save_tracks(tracks, now, saved);
  ASSERT_TRUE(tracker.restore(saved, 0ms, now));
  end_round();
  EXPECT_FALSE(tracks[tracks.in_id_order()[0]].rests_on_outvoted);
  EXPECT_TRUE(tracks[tracks.in_id_order()[1]].rests_on_outvoted);
}

TEST_F(TrackerTest, ARestoredTracksWitnessesClearItOnlyOnceTheirLossesCouldHaveBeenCounted) {
  Track& doubted = tracks[add(car({20, 0}))];
  doubted.belief.working = {.affirmed = kExistenceMemory};
  doubted.rests_on_outvoted = true;
  Bytes saved;
  save_tracks(tracks, now, saved);
  ASSERT_TRUE(tracker.restore(saved, 0ms, now));
  const auto is_doubted_after = [&](int rounds) {
    for (int round = 0; round < rounds; ++round) {
      for (const std::uint64_t vehicle : {1, 2}) send(vehicle, {car({20, 0})});
      end_round();
    }
    return tracks[tracks.in_id_order()[0]].rests_on_outvoted;
  };
  EXPECT_TRUE(is_doubted_after(10));
  EXPECT_FALSE(is_doubted_after(10));
}

TEST_F(TrackerTest, ARestoredTrackIsShieldedFromRefutationOnlyIfItWasBelieved) {
  tracks[add(car({0, 0}))].belief.working = {.affirmed = kExistenceMemory};
  tracks[add(car({20, 0}))].belief.working = {.denied = kExistenceMemory};
  Bytes saved;
  save_tracks(tracks, now, saved);
  ASSERT_TRUE(tracker.restore(saved, 0ms, now));
  end_round();
  EXPECT_GT(tracks[tracks.in_id_order()[0]].rounds_unrefutable, 0);
  EXPECT_EQ(tracks[tracks.in_id_order()[1]].rounds_unrefutable, 0);
}

// A person stands before some vehicles that list her, and some that miss her in clear view.
class Takeover : public TrackerTest {
 protected:
  // Returns in how many of these rounds she was refuted.
  int play(int rounds, int listers, int deniers) {
    int refuted = 0;
    for (int round = 0; round < rounds; ++round) {
      for (int lister = 1; lister <= listers; ++lister) send(lister, {person({20, 0})});
      const Miss miss{{20, 0}, tracks[tracks.in_id_order().front()].id, 5, kNoSlot, true};
      for (int denier = 0; denier < deniers; ++denier) send(4 - denier, {}, {miss});
      end_round();
      refuted += status() == Status::kRefuted;
    }
    return refuted;
  }
  void change_leader() {
    Bytes saved;
    save_tracks(tracks, now, saved);
    ASSERT_TRUE(tracker.restore(saved, 0ms, now));
  }
  // Whether the leader changes or not, each case starts in an empty street.
  void clear_street() { ASSERT_TRUE(tracker.restore(without_tracks({}), 0ms, now)); }
};

TEST_F(Takeover, RefutesNobodyWhoHasJustAppearedAndThenRefutesAPhantomOnTime) {
  for (int age = 1; age < kRoundsToConfirm; ++age) {
    clear_street();
    ASSERT_EQ(play(age, 1, 3), 0);
    change_leader();
    EXPECT_EQ(play(kRoundsToConfirm - age, 1, 3), 0) << age;
    EXPECT_EQ(play(1, 1, 3), 1) << age;
  }
}

TEST_F(Takeover, GivesAnOldPhantomNoNewTimeToBeConfirmed) {
  play(20, 1, 3);
  for (int takeover = 0; takeover < 3; ++takeover) {
    change_leader();
    EXPECT_EQ(play(2, 1, 3), 2);
  }
}

TEST_F(Takeover, RefutesNobodyWithinFourSecondsOfBeingSeenByAMajorityOfTwo) {
  for (const int since : {5, 10, 35}) {
    clear_street();
    play(15, 2, 1);
    ASSERT_EQ(play(since, 1, 3), 0);
    change_leader();
    EXPECT_EQ(play(40 - since, 1, 3), 0) << since;
    EXPECT_GT(play(3, 1, 3), 0) << since;
  }
}

TEST_F(Takeover, LetsTwoWhoGoOnSeeingHerShieldHerFromTheirLastSighting) {
  for (const int age : {6, 15}) {
    clear_street();
    play(age, 2, 1);
    change_leader();
    play(4, 2, 1);
    EXPECT_EQ(play(40, 1, 3), 0) << age;
  }
}

TEST_F(Takeover, DoesNotShieldWhatOneVehicleAloneHasListed) {
  play(20, 1, 0);
  change_leader();
  play(10, 1, 3);
  change_leader();
  EXPECT_EQ(play(2, 1, 3), 2);
}

TEST_F(Takeover, DoesNotProlongTheShieldOfWhatIsStillBelieved) {
  play(15, 2, 0);
  play(20, 1, 0);
  change_leader();
  EXPECT_EQ(play(20, 1, 3), 0);
  EXPECT_GT(play(3, 1, 3), 0);
}

TEST_F(Takeover, LetsASecondWitnessShieldABelievedPersonBeforeTheDeniersAreHeard) {
  for (int wait = 0; wait < kRoundsToConfirm; ++wait) {
    clear_street();
    play(20, 1, 0);
    change_leader();
    play(wait, 1, 0);
    play(1, 2, 0);
    EXPECT_EQ(play(40, 1, 3), 0) << wait;
  }
}

TEST_F(TrackerTest, AVeryLargeBoxIsRestoredWhole) {
  Claim crane = car({60, 0});
  crane.size = {56, 20, 3.4F};
  for (const Claim& claim : {car({0, 0}), crane, car({-20, 0})})
    tracks[add(claim)].belief.working = {.affirmed = kExistenceMemory};
  Bytes saved;
  save_tracks(tracks, now, saved);
  ASSERT_TRUE(tracker.restore(saved, 0ms, now));
  const Size size = tracks[tracks.in_id_order()[1]].size;
  EXPECT_NEAR(size.length, 56, 0.2);
  EXPECT_NEAR(size.width, 20, 0.2);
  EXPECT_NEAR(size.height, 3.4, 0.03);
  EXPECT_LT(tracks[tracks.in_id_order()[2]].size.length, 5);
}

// As when the first vehicles to report to a new leader don't see the car ahead, or hide it.
TEST_F(TrackerTest, ASightingOfATrackThatWasFoundAgainDatesNoOtherRestoredTrack) {
  const Claim ahead = car({34, 1.8F}, {8, 0});
  const Claim behind = car({20, 0}, {8, 0});
  for (const Claim& claim : {ahead, behind})
    tracks[add(claim)].belief.working = {.affirmed = kExistenceMemory};
  Bytes saved;
  save_tracks(tracks, now, saved);
  ASSERT_TRUE(tracker.restore(saved, 0ms, now));
  const Slot unseen = tracks.in_id_order().front();
  for (const int vehicle : {1, 2}) send(vehicle, {behind});
  EXPECT_NEAR(tracks.position(unseen, now).x, 34, 0.1);
  EXPECT_EQ(send(3, {behind, ahead}).at(1), unseen);
}

TEST_F(TrackerTest, ATrackThatMayBeLongOutOfDateIsNotShownUntilItIsSeenAgain) {
  const Claim truck = claim_of(ObjectClass::kTruck, {20, 0}, {4, 0});
  tracks[add(truck)].belief.working = {.affirmed = kExistenceMemory};
  Bytes saved;
  save_tracks(tracks, now, saved);
  ASSERT_TRUE(tracker.restore(saved, 5s, now));
  const Slot slot = tracks.in_id_order().front();
  EXPECT_FALSE(shows(tracks[slot], now));
  tracker.retime(400ms);
  EXPECT_FALSE(shows(tracks[slot], now + 100ms));
  EXPECT_EQ(send(1, {truck}).at(0), slot);
  EXPECT_TRUE(shows(tracks[slot], now));
}

// The first to find it has a clock that is 0.35 s slow.
TEST_F(TrackerTest, ARestoredBeliefIsLeftToOneFinderOnlyOnceTwoWitnessesSeeItThere) {
  for (const int finders : {1, 2}) {
    tracker.restore(without_tracks({}), 0ms, now);
    tracks[add(car({20, 0}, {12, 0}))].belief.working = {.affirmed = kExistenceMemory};
    Bytes saved;
    save_tracks(tracks, now, saved);
    ASSERT_TRUE(tracker.restore(saved, 0ms, now));
    const Slot believed = tracks.in_id_order().front();
    for (int finder = 1; finder <= finders; ++finder)
      ASSERT_EQ(send(finder, {car({24.2F, 0}, {12, 0})})[0], believed);
    EXPECT_EQ(send(3, {car({20, 0}, {12, 0})})[0] == believed, finders == 1);
  }
}

TEST_F(TrackerTest, ABeliefThatIsFoundLongAfterItWasRestoredIsOneThatTheNextLeaderMightMiss) {
  tracks[add(car({0, 0}, {10, 0}))].belief.working = {.affirmed = kExistenceMemory};
  Bytes saved;
  save_tracks(tracks, now, saved);
  ASSERT_TRUE(tracker.restore(saved, 1900ms, now, true));
  now += 2100ms;
  EXPECT_GT(tracks[send(1, {car({40, 0}, {10, 0})}).at(0)].belief.committed, 0.9F);
  EXPECT_EQ(tracker.hard_finds(), 1);
}

// A newcomer's one report stands for over a second, since it may be a slow sender.
TEST_F(TrackerTest, AnOverdueSightingDoesNotTakeACarFromTheVehicleThatFollowsItRoundABend) {
  const auto car_at = [start = now](Instant time) {
    const float turned_deg = 35 * in_seconds(time - start);
    return car(direction_of(turned_deg) * 20, direction_of(turned_deg + 90) * (20 * 35 * kRadiansPerDegree));
  };
  View once{.sender = {VehicleId{1}, GroupId{1}},
            .measured = now - 300ms,
            .next_within = kLongestInterval,
            .claims = {car_at(now - 300ms)}};
  tracker.locate_aligned(once, now);
  tracker.update(once, Stamp{1, 0.9F}, now);
  const Slot slot = once.claims[0].slot;
  for (int round = 0; round < 8; ++round, end_round()) ASSERT_EQ(send(2, {car_at(now)})[0], slot) << round;
  for (int round = 0; round < 3; ++round) end_round();
  EXPECT_LT(norm(tracks.position(slot, now) - car_at(now).position), 1);
}

TEST_F(TrackerTest, TwoPassingGhostsDoNotVerifyALongLivedPhantomThatAnotherDoubts) {
  const auto status_after_a_round = [&] {
    send(1, {person({20, 0})});
    send(2, {}, {{.position = {20, 0}, .nats = 1}});
    end_round();
    return status();
  };
  for (int round = 0; round < 10; ++round) ASSERT_EQ(status_after_a_round(), Status::kUnverified);
  for (const int other : {3, 4}) send(other, {person({20, 0})});
  EXPECT_EQ(status_after_a_round(), Status::kUnverified);
  EXPECT_EQ(status_after_a_round(), Status::kVerified);
}

TEST_F(TrackerTest, AGroupSpeaksThroughAMemberThatSeesAndIsNoWitnessOfItsOwn) {
  const Slot slot = add(car({20, 0}), 2);
  send(1001, {}, {{.position = {20, 0}, .object = tracks[slot].id, .nats = 3, .covered = true}});
  send(2001, {car({20, 0})});
  send(3001, {car({20, 0})});
  const Ballot& ballot = tracks[slot].tally.ballot;
  EXPECT_EQ(std::pair(+ballot.seen, +ballot.missed), std::pair(3, 0));
  send(4001, {});
  EXPECT_EQ(tracker.voters().others(tracker.voter(), slot).ballot.seen, 2);
  tracker.voters().expire(now + 1s);
  EXPECT_EQ(std::pair(+ballot.seen, +ballot.missed), std::pair(0, 0));
}

TEST_F(TrackerTest, OneNoisyVelocityDoesNotTurnAParkedCar) {
  const Slot slot = send(1, {car({20, 0}, {0, 2.5F})})[0];
  end_round();
  EXPECT_EQ(tracks[slot].heading, heading_from_degrees(90));
}

TEST_F(TrackerTest, AVelocityIsDerivedFromSightingsThatGiveNone) {
  Claim claim = car({0, 0});
  claim.has_velocity = false;
  for (int round = 0; round < 5; ++round, claim.position.x += 2) {
    send(1, {claim});
    end_round();
  }
  ASSERT_EQ(tracks.in_id_order().size(), 1);
  EXPECT_NEAR(tracks.velocity(tracks.in_id_order()[0]).x, 20, 0.5);
}

TEST_F(TrackerTest, APedestrianBesideACarIsNotThatCar) {
  const Slot slot = add(car({20, 0}));
  EXPECT_NE(send(1, {person({20, 1.3F})})[0], slot);
}

TEST_F(TrackerTest, PeopleAtItsDoorDoNotMakeABusARepeat) {
  for (const int people : {3, 5, 10}) {
    const Vec2 stop{40 * static_cast<float>(people), 0};
    std::vector<Claim> claims;
    claims.reserve(people + 1);
    for (int each = 0; each < people; ++each)
      claims.push_back(person(stop + direction_of(36 * static_cast<float>(each)) * 1.9F));
    claims.push_back(claim_of(ObjectClass::kBus, stop));
    const Slot bus = send(people, claims).back();
    ASSERT_NE(bus, kNoSlot) << people;
    EXPECT_EQ(tracks[bus].kind, ObjectClass::kBus);
  }
}

TEST(LongReport, LosesAHeapOfPeopleAndKeepsTheBusThatTheyStandIn) {
  Report report;
  report.objects.assign(kLongReport, {.kind = ObjectClass::kPedestrian, .offset = {10, 10}});
  report.objects.push_back({.kind = ObjectClass::kBus, .offset = {10, 10}});
  View view;
  place_report({VehicleId{1}, GroupId{1}}, report, {}, 0, Instant{1h}, view);
  EXPECT_EQ(std::ranges::count(view.claims, ObjectClass::kPedestrian, &Claim::kind), kMostInACell);
  EXPECT_EQ(std::ranges::count(view.claims, ObjectClass::kBus, &Claim::kind), 1);
}

TEST_F(TrackerTest, EachSightingOfALongReportFindsItsOwnTrackHoweverFar) {
  std::vector<Claim> claims;
  std::vector<Slot> slots;
  for (int index = 0; index < 255; ++index) {
    const Vec2 place{static_cast<float>(4 * index - 500), static_cast<float>(index % 7 * 60 - 200)};
    slots.push_back(add(car(place)));
    claims.push_back(car(place + Vec2{0.9F, -0.9F}));
  }
  EXPECT_EQ(send(1, claims), slots);
}

TEST_F(TrackerTest, AFullTableSaysSoAndASceneKeepsWhatIsVerified) {
  for (std::size_t index = 1; index < kMaxTracks; ++index) add(car({100, 0}), 0);
  const ObjectId last = tracks[add(car({40, 0}))].id;
  EXPECT_FALSE(tracker.overflows(now));
  send(1, {car({20, 0})});
  EXPECT_TRUE(tracker.overflows(now));
  for (int round = 0; round < kRoundsToBeHeard; ++round) end_round();
  std::vector<SceneObject> objects;
  EXPECT_FALSE(cut_scene(tracks, city.scene_area(SegmentId{0}), now, false, objects));
  EXPECT_EQ(objects.size(), kMaxSceneObjects);
  EXPECT_EQ(objects.back().id, last);
}

TEST_F(TrackerTest, VotesLeaveTheSumsAsTheyFoundThemThoughRoundsPass) {
  std::mt19937 random(1);
  std::normal_distribution<float> noise(0, 0.2F);
  const auto jitter = [&] { return Vec2{noise(random), noise(random)}; };
  for (const Instant end = now + 1h; now < end; end_round()) {
    send(1, {car({20, 5})});
    send(2, {car(Vec2{20, 5} + jitter(), jitter())});
  }
  send(2, {});
  const Slot slot = send(1, {car({20, 5})})[0];
  EXPECT_LT(norm(tracks.position(slot, now) - Vec2{20, 5}), 0.002F);
}

}  // namespace
}  // namespace harborline::tracker
