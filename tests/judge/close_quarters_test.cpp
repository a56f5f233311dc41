// Vehicles that stand so close together that one may be taken for another, or may blind it.
#include <gtest/gtest.h>

#include "tests/judge/bench.h"

namespace harborline::judge {
namespace {

Look unshared(Look look) {
  look.others = {};
  look.since_witnessed_s = 100;
  return look;
}

// A car that is listed up to report 0, and then missed.
Look lost_car(Vec2 place, int report) {
  Look car = hidden(agreed(ObjectClass::kCar, place, 100));
  if (report > 0) car.before = Before::kUnlisted;
  return car;
}

bool is_accused_of_a_move(const Bench& bench) {
  return std::ranges::count(bench.dossier.open_flags, FlagKind::kAltered, &OpenFlag::kind) > 0;
}

TEST(CloseQuarters, TrafficThatPassesAMissedCarDoesNotStandForIt) {
  const auto accused = [](float passing_mps) {
    Bench bench;
    Look neighbour = agreed(ObjectClass::kCar, {-4, 38}, 102);
    neighbour.claim.velocity = neighbour.reference.velocity = {passing_mps, 0};
    bench.seconds_to_catch(
        [&](int report) {
          Look ghost = unshared(agreed(ObjectClass::kCar, {3.5F, 34}, 101));
          ghost.before = Before::kUnlisted;
          std::vector looks{lost_car({0, 34}, report), neighbour};
          if (report == 0) looks.push_back(ghost);
          return looks;
        },
        2.5);
    return is_accused_of_a_move(bench);
  };
  EXPECT_FALSE(accused(9));
  EXPECT_TRUE(accused(0));
}

TEST(CloseQuarters, ACarThatWitnessesTakeForTheBusAgainstItIsSlowToBeBlamedForItsSize) {
  Look body = agreed(ObjectClass::kBus, {}, 100);
  body.listing = Listing::kOwnBody;
  body.claim = agreed(ObjectClass::kCar, {}, 100).claim;
  const double seconds = Bench().seconds_to_catch(always(body));
  EXPECT_GT(seconds, 6);
  EXPECT_LT(seconds, 10);
}

// It lists one car of thirteen, and never listed the rest.
std::vector<Look> nearly_blind() {
  std::vector looks{agreed(ObjectClass::kCar, {0, 12}, 1)};
  for (std::uint32_t car = 1; car < 13; ++car) {
    looks.push_back(
        hidden(agreed(ObjectClass::kCar, direction_of(27.7F * static_cast<float>(car)) * 20, car + 1)));
    looks.back().before = Before::kUnlisted;
  }
  return looks;
}

TEST(CloseQuarters, AVehicleThatAnotherSaysIsCoveredHasNoSayAndIsNotDownWeighted) {
  Look body = agreed(ObjectClass::kCar, {}, 100);
  body.listing = Listing::kOwnBody;
  body.on_its_spot = true;
  Look unwitnessed = hidden(unshared(agreed(ObjectClass::kCar, {0.5F, 0}, 101)));
  unwitnessed.before = Before::kUnlisted;
  unwitnessed.reporters = 1;
  const Look own_word = unshared(agreed(ObjectClass::kCar, {0.5F, 0}, 101));
  for (const auto& [cover, excused] : {std::pair(body, true), {unwitnessed, true}, {own_word, false}}) {
    Bench bench;
    bench.cars = 0;
    std::vector looks = nearly_blind();
    looks.push_back(agreed(ObjectClass::kCar, {-3, 25}, 50));
    looks.push_back(cover);
    EXPECT_EQ(std::isinf(bench.seconds_to_catch([&](int) { return looks; })), excused);
    EXPECT_EQ(bench.try_report({bench.sender, {}, {}, {1, 0}, kReportS, {}, looks}).lost(), excused);
  }
}

TEST(CloseQuarters, AVehicleThatSeesWellKeepsItsSayWhateverAnotherPutsOverIt) {
  Bench bench;
  Look cover = hidden(unshared(agreed(ObjectClass::kCar, {0.5F, 0}, 101)));
  cover.reporters = 1;
  cover.on_its_spot = true;
  std::vector looks{cover, truck()};
  EXPECT_FALSE(bench.try_report({bench.sender, {}, {}, {1, 0}, kReportS, {}, looks}).lost());
}

}  // namespace
}  // namespace harborline::judge
