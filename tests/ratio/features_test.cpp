#include "ratio/features.h"

#include <gmock/gmock.h>

namespace harborline::ratio {
namespace {

using namespace sight;

struct Phantom {
  float operator[](std::string_view name) const {
    const auto traits = traits_of(Lie::kPhantom);
    const Features features = features_of({.lie = Lie::kPhantom,
                                           .length_s = 2,
                                           .cues = cues,
                                           .run = run,
                                           .rates = rates,
                                           .learnt = learnt,
                                           .own = own});
    return features.at(std::ranges::find(traits, name, &FeatureTraits::name) - traits.begin());
  }

  Cues cues{};
  Run run;
  Rates rates{}, learnt{};
  Tallies own{};
};

TEST(Features, ARunIsAsOldAsItsLengthAndTheTimeThatDidNotCount) {
  Phantom phantom;
  phantom.run.uncounted_s = 0.75F;
  EXPECT_EQ(phantom["length_s"], 2);
  EXPECT_EQ(phantom["age_s"], 2.75F);
}

TEST(Features, AVehiclesOwnGhostsExcuseItOnlyUntilItsMakeIsKnown) {
  Phantom phantom;
  phantom.own[kLongGhosts] = {.sum = 5, .samples = 10};
  EXPECT_EQ(phantom["own_long_ghosts"], 0.5F);
  phantom.learnt[kLongGhosts] = 0.01F;
  EXPECT_EQ(phantom["own_long_ghosts"], 0.02F);
}

TEST(Features, ManyBriefGhostsMakeAShorterTailThanAFewThatLast) {
  Phantom radar, camera;
  radar.rates[kSmallGhosts] = 0.5F;
  camera.rates[kSmallGhosts] = 0.02F;
  radar.rates[kLongSmallGhosts] = camera.rates[kLongSmallGhosts] = 0.01F;
  EXPECT_LT(10 * radar["make_ghost_tail_s"], camera["make_ghost_tail_s"]);
}

TEST(Credit, LeavesASecondThatMustCountHoweverLongARunHasWaited) {
  ratio::Run run;
  EXPECT_EQ(credit_s(Lie::kMoved, Family::kCar, run), 0);
  EXPECT_LT(credit_s(Lie::kHidden, Family::kLarge, run), 0);
  run.uncounted_s = 60;
  EXPECT_EQ(credit_s(Lie::kHidden, Family::kLarge, run), 1.25F);
  EXPECT_EQ(credit_s(Lie::kPhantom, Family::kPedestrian, run), 1.75F);
}

}  // namespace
}  // namespace harborline::ratio
