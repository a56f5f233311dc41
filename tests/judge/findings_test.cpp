#include <gtest/gtest.h>

#include "bench.h"

namespace harborline::judge {
namespace {

Look car(Vec2 place = {0, 20}) { return agreed(ObjectClass::kCar, place, 100); }

Look denied(Look look, Vec2 place) {
  look.object = ObjectId{101};
  look.claim.position = look.reference.position = place;
  look.others = {.missed = 3, .missed_weight = 2.7F, .miss_nats = 20};
  look.since_witnessed_s = 100;
  return look;
}

Look never_listed(Look look) {
  look.before = Before::kUnlisted;
  return hidden(look);
}

bool has_pair(const Bench& bench, Lie lie) {
  return std::ranges::any_of(bench.dossier.pairs, [&](const Pair& pair) { return pair.lie == lie; });
}

TEST(Findings, AnUnknownSpeedIsNoFastPassing) {
  Bench bench;
  std::vector looks{hidden()};
  looks[0].reference.velocity = {10, 0};
  const Report report{.speed_mps = kUnknownSpeedMps};
  bench.try_report({bench.sender, report, {}, {1, 0}, kReportS, {}, looks});
  EXPECT_EQ(bench.dossier.pairs.at(0).cues[kPassingMps], 0);
}

TEST(Findings, WeakMissesTakeNothingFromTwoSureOnes) {
  Look look = phantom();
  look.others = {.missed = 12, .missed_weight = 10, .miss_nats = 28, .surest_nats = 13};
  EXPECT_LE(Bench{}.seconds_to_catch([&](int) { return std::vector{look}; }), 3);
}

TEST(Findings, ManyMiddlingMissesDoNotAddUpToASureOne) {
  Look look = denied(car(), {0, 20});
  look.others = {.missed = 12, .missed_weight = 10, .miss_nats = 48, .surest_nats = 8};
  EXPECT_EQ(Bench{}.seconds_to_catch([&](int) { return std::vector{look}; }), INFINITY);
}

TEST(Findings, AVehiclesOwnBodyDoesNotStandForACarThatAGhostBrieflyStoodFor) {
  Look body = agreed(ObjectClass::kCar, {}, 102);
  body.listing = Listing::kOwnBody;
  body.others = {};
  body.tracked_s = 25;
  Look ghost = denied(car(), {4, 15});
  ghost.before = Before::kUnlisted;
  Bench bench;
  bench.play(0.1, {hidden(car({0, 15})), ghost, body});
  ASSERT_TRUE(has_pair(bench, Lie::kMoved));
  const Look screen = agreed(ObjectClass::kTruck, {0, 8}, 103);
  bench.play(6, {never_listed(car({0, 15})), screen, body});
  EXPECT_TRUE(bench.dossier.open_flags.empty());
}

TEST(Findings, APersonWhoIsCalledACarIsCaughtInTime) {
  Look person = agreed(ObjectClass::kPedestrian, {0, 15}, 100);
  person.claim.kind = ObjectClass::kCar;
  EXPECT_LE(Bench{}.seconds_to_catch([&](int) { return std::vector{person}; }), 2.9);
}

TEST(Findings, APassingGhostDoesNotTurnAMissIntoAMove) {
  Look ghost = denied(car(), {3.5F, 45});
  ghost.before = Before::kUnlisted;
  Bench bench;
  bench.play(0.1, {hidden(car({0, 45})), ghost});
  ASSERT_TRUE(has_pair(bench, Lie::kMoved));
  bench.play(2.5, {never_listed(car({0, 45}))});
  EXPECT_TRUE(bench.dossier.open_flags.empty());
}

TEST(Findings, ALongBoxThatWitnessesLatelySawIsNoAccountOfTheCarThatOverlapsIt) {
  Look lorry = denied(truck(), {0.5F, 20});
  lorry.others = {};
  lorry.since_witnessed_s = 4;
  Bench bench;
  bench.play(6, {car(), lorry});
  EXPECT_TRUE(bench.dossier.open_flags.empty());
}

TEST(Findings, AFalseVelocityOfAFastCarIsCaughtInTime) {
  Look look = car();
  look.reference.velocity = {14, 0};
  look.claim.velocity = {14, 8};
  Bench bench;
  const auto driving = [&](int report) {
    look.claim.position.x = look.reference.position.x = 1.4F * static_cast<float>(report - 15);
    return std::vector{look};
  };
  EXPECT_LE(bench.seconds_to_catch(driving), 3);
}

TEST(Findings, ASenderThatLeavesItsBodyBehindIsCaughtInTime) {
  Look body = denied(car(), {});
  body.listing = Listing::kOwnBody;
  Bench bench;
  const auto astray = [&](int report) {
    Look real = report == 0 ? hidden(car({0, 9})) : never_listed(car({0, 9}));
    real.was_own_body = report == 0;
    return std::vector{body, real};
  };
  EXPECT_LE(bench.seconds_to_catch(astray), 3);
}

TEST(Findings, ABodyThatWitnessesMissIsNoMoveOfACarFartherOff) {
  Look body = denied(car(), {});
  body.listing = Listing::kOwnBody;
  Bench bench;
  bench.play(1, {body, hidden(car({0, 13}))});
  EXPECT_FALSE(has_pair(bench, Lie::kMoved));
}

TEST(Findings, WhatWitnessesLatelySawIsNoOtherObjectMoved) {
  for (const float since_s : {10.0F, 100.0F}) {
    Look lone = denied(car(), {0, 14});
    lone.since_witnessed_s = since_s;
    Bench bench;
    bench.play(1, {lone, never_listed(car({4, 18}))});
    EXPECT_EQ(has_pair(bench, Lie::kMoved), since_s > 20) << since_s;
  }
}

TEST(Findings, AnErrorThatDriftsOutOfItsGateIsNoJump) {
  for (const float last_error_m : {0.0F, 2.6F}) {
    Look lone = denied(car(), {0, 23});
    lone.before = Before::kUnlisted;
    Look missed = hidden(car());
    missed.last_error = {0, last_error_m};
    Bench bench;
    bench.play(0.1, {lone, missed});
    const auto moved = std::ranges::find(bench.dossier.pairs, Lie::kMoved, &Pair::lie);
    ASSERT_NE(moved, bench.dossier.pairs.end());
    EXPECT_EQ(moved->sudden, last_error_m == 0);
  }
}

TEST(Findings, APoorSightingOfATruckSaysNothingOfTheCyclistBesideIt) {
  for (const bool truck_is_there : {true, false}) {
    Look cyclist = agreed(ObjectClass::kCyclist, {0, 17.6F}, 102);
    cyclist.claim = truck().claim;
    cyclist.claim.position = {0, 18.2F};
    Bench bench;
    bench.play(1, truck_is_there ? std::vector{cyclist, never_listed(truck())} : std::vector{cyclist});
    EXPECT_EQ(has_pair(bench, Lie::kReclassified), !truck_is_there);
  }
}

TEST(Findings, WhatAnEnrolledVehicleClaimsNotToSeeExcusesNoTruckThere) {
  const auto is_flagged = [](const Report& report, const SensorProfile& profile) {
    Bench bench;
    bench.sender.profile = profile;
    for (int turn = 0; turn < 30; ++turn) {
      std::vector looks{hidden(agreed(ObjectClass::kTruck, {-20, 0}, 100)),
                        agreed(ObjectClass::kCar, {9, 4}, 1), agreed(ObjectClass::kCar, {12, -4}, 2)};
      for (const Vec2 place : {Vec2{-8, 14}, {-16, -12}, {-18, 12}})
        looks.push_back(hidden(agreed(ObjectClass::kCar, place, looks.size())));
      for (Look& look : looks) look.before = claims(look) ? Before::kListed : Before::kUnlisted;
      bench.try_report({bench.sender, report, {}, {1, 0}, kReportS, {2, 0}, looks});
    }
    return !bench.dossier.open_flags.empty();
  };
  for (const Report& report : {Report{.fov_deg = 120}, Report{.range_m = 14}}) {
    EXPECT_TRUE(is_flagged(report, {.min_range_m = 80, .min_fov_deg = 360}));
    EXPECT_FALSE(is_flagged(report, {}));
  }
}

}  // namespace
}  // namespace harborline::judge
