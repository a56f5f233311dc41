// What tells a phantom from a sensor's ghost, and from a real object that few can see.
#include <gtest/gtest.h>

#include "tests/judge/bench.h"

namespace harborline::judge {
namespace {

constexpr Ballot kOneMiss{.missed = 1, .missed_weight = 0.9F, .miss_nats = 6};

struct Phantoms : testing::Test, Bench {
  Phantoms() { dossier.make_rates[kSlips] = 0.1F; }
};

// A phantom that has been listed since report 0, and is refuted from the first of these reports up to the
// second. The others have these votes.
auto refuted_between(int first, int last, Ballot otherwise, float tracked_before_s = 0) {
  return [=](int report) {
    Look look = phantom();
    look.tracked_s = look.examined_s = tracked_before_s + kReportS * static_cast<float>(report);
    if (report < first || report >= last) look.others = otherwise;
    return std::vector{look};
  };
}

TEST_F(Phantoms, AGhostOfAPersonMayLastNearlyAsLongAsThePromiseAllows) {
  play(2.6, {phantom()});
  play(10);
  EXPECT_EQ(dossier.flags_raised, 0);
  EXPECT_LE(seconds_to_catch(always(phantom({0, -15}))), 2.81);
}

TEST_F(Phantoms, ASenderOfTwoReportsASecondIsCaughtByItsLastOneInTime) {
  step_s = 0.5F;
  // Witnesses answer a sighting only after the report that first lists it.
  EXPECT_LE(seconds_to_catch(always(phantom())) + step_s, 3);
}

TEST_F(Phantoms, APersonWhoIsListedOnceASecondConvictsAtTheThirdTime) {
  const auto looks_at = [](int report) {
    Look answered = hidden(phantom());
    answered.age_s = kReportS;
    return std::vector<Look>(report % 10 == 1 ? 1 : 0, answered);
  };
  EXPECT_LT(seconds_to_catch(looks_at), 3);
}

TEST_F(Phantoms, TheClockStartsBeforeWitnessesFirstLook) {
  EXPECT_LE(seconds_to_catch(refuted_between(6, 100, {})), 3);
}

TEST_F(Phantoms, OneThatWasRefutedConvictsAfterItsWitnessesLoseTheView) {
  EXPECT_LE(seconds_to_catch(refuted_between(0, 20, {})), 3);
}

TEST_F(Phantoms, AnAccompliceDoesNotEndTheRunWhileWitnessesLoseTheView) {
  const auto looks_at = [](int report) {
    Look look = phantom();
    if (report >= 12 && report < 16) look.others = {};
    look.others.seen = look.others.sure = 1;
    look.others.seen_weight = 0.9F;
    return std::vector{look};
  };
  EXPECT_LE(seconds_to_catch(looks_at), 3);
}

TEST_F(Phantoms, AHeirThatCannotNameItsWitnessesWaitsForNewOnes) {
  const auto looks_at = refuted_between(0, 20, {});
  for (int report = 0; report < 22; ++report) judge_one(looks_at(report), step_s);
  dossier = read_dossier(stored(dossier)).value();
  for (int report = 22; report < 29; ++report) judge_one(looks_at(report), step_s);
  EXPECT_EQ(dossier.flags_raised, 0);
  judge_one({phantom()}, step_s);
  EXPECT_EQ(dossier.flags_raised, 1);
}

TEST_F(Phantoms, ASecondOfSureWitnessesConvictsOfANewPerson) {
  EXPECT_LE(seconds_to_catch(refuted_between(18, 100, kOneMiss)), 3);
}

TEST_F(Phantoms, LongerSpellsOfThemDoNotConvictOfOneLongTrackedUnlessTheyGoOn) {
  EXPECT_EQ(seconds_to_catch(refuted_between(50, 75, kOneMiss, 10), 10), INFINITY);
  EXPECT_LE(Bench().seconds_to_catch(refuted_between(0, 100, kOneMiss, 10)), 3);
}

TEST_F(Phantoms, ACarThatAnotherStillSeesAfterManyHadNeedsSurerMisses) {
  Look car = agreed(ObjectClass::kCar, {0, 15}, 101);
  car.others = {1, 1, 1, 3, 0.9F, 2.7F, 19};
  car.tracked_s = car.examined_s = 25;
  car.since_witnessed_s = 15;
  EXPECT_EQ(seconds_to_catch(always(car)), INFINITY);
  car.since_witnessed_s = INFINITY;
  EXPECT_LT(Bench().seconds_to_catch(always(car)), 4);
}

TEST_F(Phantoms, AFarTruckWhoseSightingOftenLiesOnItsTrackIsNone) {
  Look alone = agreed(ObjectClass::kTruck, {0, 40}, 101);
  alone.others = phantom().others;
  alone.since_witnessed_s = 100;
  Look matched = agreed(ObjectClass::kTruck, {2.2F, 40}, 102);
  matched.claim.position = alone.claim.position;
  EXPECT_EQ(seconds_to_catch([&](int report) { return std::vector{report % 4 == 0 ? alone : matched}; }),
            INFINITY);
}

TEST(PhantomOfSix, ConvictsOnlyByAsManyGoodViews) {
  for (const std::uint8_t covering : {3, 18}) {
    Look person = phantom();
    person.others = {5, 5, 5, 18, 4.5F, 16.2F, 68};
    person.covering = covering;
    Bench bench;
    bench.play(6, {person});
    EXPECT_EQ(bench.dossier.open_flags.empty(), covering == 3);
  }
}

TEST(PhantomLimits, GrowWithFarMissesOnlyIfTheMakeOftenSlipsToo) {
  const auto seconds_to_catch = [](float slips) {
    Bench bench;
    bench.dossier.make_rates[kSlips] = slips;
    bench.dossier.make_rates[kMissFar] = 0.1F;
    bench.dossier.make_rates[kMissFarSmall] = 0.8F;
    return bench.seconds_to_catch(always(phantom()));
  };
  EXPECT_LE(seconds_to_catch(0.12F), 3);
  EXPECT_GT(seconds_to_catch(0.4F), 6);
}

// A dim sensor that seldom slips still misplaces what it sees for seconds.
TEST(PhantomLimits, AreTheOnlyOnesThatWaitForSlips) {
  Bench bench;
  bench.dossier.make_rates[kSlips] = 0.12F;
  bench.dossier.make_rates[kMissFar] = 0.1F;
  bench.dossier.make_rates[kMissFarSmall] = 0.8F;
  Look moved = agreed(ObjectClass::kCar, {0, 20}, 100);
  moved.claim.position.y += 3.2F;
  EXPECT_GT(bench.seconds_to_catch(always(moved)), 6);
}

}  // namespace
}  // namespace harborline::judge
