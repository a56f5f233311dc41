// What a make's own trees have no say in.
#include <gtest/gtest.h>

#include "tests/trust/bench.h"
#include "trust/scales.h"

namespace harborline::trust {
namespace {

// A witness's vote against a far person, if its make's trees add these odds to the built-in ones.
float vote_nats(float added_nats, std::uint8_t listers) {
  Bench bench;
  MakeModel make = built_in_model();
  make.forest.emplace_back().leaves.fill(added_nats);
  bench.model.put(make);
  Look person = hidden(agreed(ObjectClass::kPedestrian, {0, 30}, 100));
  person.before = Before::kUnlisted;
  person.others.seen = person.others.sure = listers;
  std::vector looks{person, agreed(ObjectClass::kPedestrian, {6, 40}, 101)};
  bench.judge.judge({bench.sender, {}, {}, {1, 0}, 0.1F, {}, looks}, bench.dossier);
  return looks[0].miss_nats;
}

TEST(OwnTrees, CanOnlyWeakenADenialOfWhatOneVehicleSees) {
  EXPECT_EQ(vote_nats(2, 1), vote_nats(0, 1));
  EXPECT_LT(vote_nats(-1, 1), vote_nats(0, 1));
  EXPECT_GT(vote_nats(2, 3), vote_nats(0, 3));
}

TEST(OwnTrees, LeaveTheOddsOfARunToTheBuiltInOnes) {
  MakeModel make = built_in_model();
  Pair run{.lie = Lie::kHidden};
  run.family = Family::kLarge;
  run.length_s = run.limit_s = 3;
  run.cues[kEvidence] = 8;
  const auto strength = [&] { return Scales{0, make, make.usual}.strength_of(run); };
  const float built_in = strength();
  EXPECT_GT(built_in, 0);
  make.truck_forest.resize(1);
  EXPECT_EQ(strength(), built_in);
}

}  // namespace
}  // namespace harborline::trust
