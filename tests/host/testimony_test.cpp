#include "host/testimony.h"

#include <gtest/gtest.h>

namespace harborline::host {
namespace {

using enum Testimony::Weight;

constexpr WallTime kNow{1'799'150'000s};

// The errors of the vehicle's stamp, of its report's date and of the node's clock.
Testimony given(Duration stamp, Duration date, Duration node) {
  return testimony_of(kNow + stamp, kNow + date, kNow + 5ms + node);
}

TEST(Testimony, AVehicleWhoseClocksAgreeMayCorrectAnyNode) {
  for (const Duration node : {-2000ms, -300ms, 0ms, 300ms, 2000ms}) {
    EXPECT_EQ(given(0s, -100ms, node).weight, kVote);
    EXPECT_EQ(given(0s, -100ms, node).sent, kNow);
  }
}

TEST(Testimony, AWrongSystemClockMovesNoNodeAndLeavesItsReportsPrompt) {
  for (const Duration stamp : {-2000ms, -200ms, 2000ms}) {
    EXPECT_EQ(given(stamp, 0s, 0s).weight, kHint);
    EXPECT_EQ(given(stamp, 0s, 0s).sent, kNow + 5ms);
  }
  EXPECT_EQ(given(300ms, 0s, 0s).weight, kWitness);
}

TEST(Testimony, WrongDatesMoveNoNodeEither) {
  for (const Duration date : {-18'000ms, 300ms, 18'000ms}) {
    EXPECT_EQ(given(0s, date, 0s).weight, kWitness);
    EXPECT_EQ(given(0s, date, 0s).sent, kNow);
  }
}

}  // namespace
}  // namespace harborline::host
