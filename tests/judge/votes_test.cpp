// How much say a miss has against one other vehicle's word.
#include <gtest/gtest.h>

#include "tests/judge/bench.h"

namespace harborline::judge {
namespace {

// Against a person 15 m to the north.
Vote vote_beside(std::vector<Look> looks) {
  Look& person = looks.emplace_back(hidden(agreed(ObjectClass::kPedestrian, {0, 15}, 50)));
  person.others = {.seen = 1, .sure = 1};
  Bench bench;
  const Report report{};
  bench.try_report({bench.sender, report, {}, {1, 0}, kReportS, bench.fit, looks});
  return bench.vote_on(looks.size() - 1);
}

TEST(Votes, WhatAVehicleListsAlongTheLineOfSightWeighsItsMiss) {
  const float open_nats = vote_beside({agreed(ObjectClass::kCar, {30, 1}, 2)}).nats;
  EXPECT_GE(open_nats, kCoveredNats);
  EXPECT_GT(vote_beside({agreed(ObjectClass::kCar, {1, 30}, 2)}).nats, open_nats);
  const Look screen = agreed(ObjectClass::kPedestrian, {0.2F, 8}, 3);
  EXPECT_LT(vote_beside({agreed(ObjectClass::kCar, {30, 1}, 2), screen}).nats, open_nats);
}

TEST(Votes, AVehicleThatMissesMostOfWhatWitnessesSeeOnThatSideRefutesNothing) {
  EXPECT_TRUE(vote_beside({Bench::parked(1), Bench::parked(2), Bench::parked(3), Bench::parked(4)}).covered);
  const auto missed = [](Vec2 place, std::uint32_t id) {
    return hidden(agreed(ObjectClass::kCar, place, id));
  };
  EXPECT_FALSE(
      vote_beside({missed({-8, 20}, 1), missed({9, 22}, 2), missed({20, 12}, 3), Bench::parked(4)}).covered);
}

}  // namespace
}  // namespace harborline::judge
