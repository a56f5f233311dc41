#include <gtest/gtest.h>

#include "tests/judge/bench.h"

namespace harborline::judge {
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
  bench.try_report({bench.sender, {}, {}, {1, 0}, 0.1F, {}, looks});
  return bench.vote_on(0).nats;
}

TEST(OwnTrees, CanOnlyWeakenADenialOfWhatOneVehicleSees) {
  EXPECT_EQ(vote_nats(2, 1), vote_nats(0, 1));
  EXPECT_LT(vote_nats(-1, 1), vote_nats(0, 1));
  EXPECT_GT(vote_nats(2, 3), vote_nats(0, 3));
}

}  // namespace
}  // namespace harborline::judge
