#include <gtest/gtest.h>

#include "tests/judge/bench.h"

namespace harborline::judge {
namespace {

// Cars that witnesses see, each of which the vehicle lists apart from its track, this far off. The first is
// itself.
std::vector<Look> misplaced(std::span<const Vec2> errors, std::uint8_t seconders) {
  std::vector<Look> looks;
  for (std::uint32_t car = 0; car < errors.size(); ++car) {
    const Vec2 place = car == 0 ? errors[0] * -1 : direction_of(70 * static_cast<float>(car)) * 20;
    looks.push_back(hidden(agreed(ObjectClass::kCar, place, car + 1)));
    Look& sighting = looks.emplace_back(agreed(ObjectClass::kCar, place + errors[car], car + 100));
    if (car == 0) sighting.listing = Listing::kOwnBody;
    sighting.others = {.seen = seconders};
    // What another seconds is known to be out of place only if a witness misses it.
    if (seconders > 0) {
      sighting.others = {.seen = seconders, .missed = 2, .missed_weight = 1.8F, .miss_nats = 10};
      sighting.covering = 2;
    }
  }
  return looks;
}

bool is_lost(std::vector<Look> looks, float sigma_m = 0.5F, float enrolled_sigma_m = 1) {
  Bench bench;
  bench.sender.profile.max_sigma_m = enrolled_sigma_m;
  const Report report{.sigma_m = sigma_m};
  return bench.try_report({bench.sender, report, {}, {1, 0}, kReportS, {}, looks}).lost();
}

TEST(Bearings, AVehicleThatOwnsToAPoorPositionIsLostWhateverItIsEnrolledFor) {
  const std::vector looks = misplaced(std::vector(2, Vec2{0, 4}), 0);
  for (const float enrolled_sigma_m : {1.0F, 5.0F}) {
    EXPECT_TRUE(is_lost(looks, 3, enrolled_sigma_m)) << enrolled_sigma_m;
    EXPECT_FALSE(is_lost(looks, 0.5F, enrolled_sigma_m)) << enrolled_sigma_m;
  }
}

TEST(Bearings, AVehicleIsLostThoughAnotherSharesItsErrorOnlyIfOneShiftMendsIt) {
  EXPECT_TRUE(is_lost(misplaced(std::vector(4, Vec2{0, 4}), 1)));
  EXPECT_FALSE(is_lost(misplaced(std::vector<Vec2>{{0, 4}, {4, 0}, {0, -4}, {-4, 0}}, 1)));
  std::vector<Vec2> by_chance(4, Vec2{0, 4});
  by_chance.resize(7, Vec2{-12, 0});
  EXPECT_FALSE(is_lost(misplaced(by_chance, 1)));
}

TEST(Bearings, AFixThatOwnsToBeingPoorPaysOnlyForTheTimeThatItIsLost) {
  const auto is_down_weighted = [](float sigma_m) {
    Bench bench;
    std::vector looks = misplaced(std::vector(4, Vec2{0, 4}), 1);
    const Report report{.sigma_m = sigma_m};
    for (int spell = 0; spell < 10; ++spell) {
      EXPECT_TRUE(bench.try_report({bench.sender, report, {}, {1, 0}, kReportS, {}, looks}).lost());
      bench.play(0.6);
    }
    return bench.dossier.stamp().down_weighted();
  };
  EXPECT_FALSE(is_down_weighted(2.4F));
  EXPECT_TRUE(is_down_weighted(0.5F));
}

// It may just see other cars than the witnesses do, as in a jam.
TEST(Bearings, OneThatAnotherSecondsAndNobodyDeniesIsNeitherLostNorFlagged) {
  std::vector looks = misplaced(std::vector(4, Vec2{0, 4}), 1);
  for (Look& look : looks) {
    if (claims(look)) std::tie(look.others, look.covering) = std::pair(Ballot{.seen = 1}, 0);
  }
  EXPECT_FALSE(is_lost(looks));
  Bench bench;
  bench.cars = 0;
  bench.play(10, looks);
  EXPECT_TRUE(bench.dossier.open_flags.empty());
}

}  // namespace
}  // namespace harborline::judge
