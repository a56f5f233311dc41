#include "trust/votes.h"

#include <gtest/gtest.h>

#include "tests/trust/bench.h"

namespace harborline::trust {
namespace {

constexpr float kOpenViewNats = 6;

Look missed(Look look) {
  look.miss_nats = kOpenViewNats;
  return hidden(look);
}

// Against a person 15 m to the north whom one other vehicle lists.
float vote_beside(std::vector<Look> looks) {
  Look& person = looks.emplace_back(missed(agreed(ObjectClass::kPedestrian, {0, 15}, 1)));
  person.others = {.seen = 1, .sure = 1};
  weigh_votes({{}, {}, {}, {1, 0}, kReportS, {}, looks});
  return person.miss_nats;
}

TEST(Votes, WhatAVehicleListsAlongTheLineOfSightWeighsItsMiss) {
  EXPECT_EQ(vote_beside({agreed(ObjectClass::kPedestrian, {5, 8}, 2)}), kOpenViewNats);
  EXPECT_LT(vote_beside({agreed(ObjectClass::kPedestrian, {1, 8}, 2)}), kOpenViewNats);
  EXPECT_GT(vote_beside({agreed(ObjectClass::kCar, {1, 30}, 2)}), kOpenViewNats);
}

TEST(Votes, AVehicleThatMissesMostOfWhatWitnessesSeeRefutesNothing) {
  EXPECT_LT(vote_beside({missed(Bench::parked(1)), missed(Bench::parked(2)), missed(Bench::parked(3)),
                         Bench::parked(4)}),
            kSharedNats);
}

}  // namespace
}  // namespace harborline::trust
