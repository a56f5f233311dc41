#include "host/lender.h"

#include <gtest/gtest.h>

namespace harborline::host {
namespace {

constexpr Instant kNow{1h};

replica::Peer steady_follower(std::uint16_t node) {
  return {
      .node = NodeId{node}, .version = replica::Version{}, .last_well = kNow, .steady_since = kNow - 1min};
}

TEST(Lender, GivesEachFollowerABlockOfItsOwnAndRepeatsAnAnswer) {
  Lender lender;
  EXPECT_EQ(lender.lend(steady_follower(1), 7, kNow), 1);
  EXPECT_EQ(lender.lend(steady_follower(2), 8, kNow), 2);
  EXPECT_EQ(lender.lend(steady_follower(1), 7, kNow), 1);
  EXPECT_EQ(lender.own_block(), 0);
}

TEST(Lender, MovesAboveALoanThatMayHaveBeenUsed) {
  Lender lender;
  lender.lend(steady_follower(1), 7, kNow);
  EXPECT_EQ(lender.lend(steady_follower(1), 8, kNow), 3);
  EXPECT_EQ(lender.own_block(), 2);
}

TEST(Lender, AFollowerThatKeepsFallingSilentCostsOneMove) {
  Lender lender;
  const std::array silent{replica::Peer{.node = NodeId{1}, .last_well = kNow - 1s}};
  for (std::uint64_t nonce = 0; nonce < 100; ++nonce) {
    lender.lend(silent[0], nonce, kNow);
    lender.overtake_the_silent(silent, false, kNow);
  }
  EXPECT_EQ(lender.own_block(), 2);
  EXPECT_EQ(lender.lend(steady_follower(1), 100, kNow), 3);
}

TEST(Lender, OneThatKeepsComingBackIsForgivenOnce) {
  Lender lender;
  const replica::Peer back{.node = NodeId{1}, .version = replica::Version{}, .last_well = kNow};
  int loans = 0;
  for (std::uint64_t nonce = 0; nonce < 100; ++nonce) {
    loans += lender.lend(back, nonce, kNow) ? 1 : 0;
    lender.overtake_the_silent({}, false, kNow);
  }
  EXPECT_EQ(loans, 2);
}

TEST(Lender, AsksForANewEpochBeforeItsBlocksRunOut) {
  Lender lender;
  for (std::uint64_t nonce = 0; !lender.nearly_exhausted(); ++nonce)
    lender.lend(steady_follower(1), nonce, kNow);
  const std::uint8_t before = lender.own_block();
  EXPECT_EQ(lender.lend(steady_follower(2), 0, kNow), std::nullopt);
  lender.take_next_block();
  EXPECT_GT(lender.own_block(), before);
}

}  // namespace
}  // namespace harborline::host
