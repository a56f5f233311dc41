#include "console/nodes_clock.h"

#include <gtest/gtest.h>

namespace harborline::console {
namespace {

constexpr Instant kAsked{100s};
constexpr WallTime kTrue{1'800'000'000s};

// Each node reads its clock 2 ms after the question, and is heard 3 ms later.
Duration error_after_survey(Duration own_error, const std::vector<Duration>& errors, std::size_t silent = 0) {
  NodesClock clock({.mono = kAsked, .wall = kTrue + own_error});
  std::map<NodeId, host::StatusReply> answers;
  for (std::size_t index = 0; index < errors.size(); ++index) {
    clock.hear(static_cast<NodeId>(index), kTrue + 2ms + errors[index], kAsked + 5ms);
    answers[static_cast<NodeId>(index)] = {};
  }
  clock.end_survey(answers, errors.size() + silent, kAsked);
  return clock.at(kAsked + 1s) - (kTrue + 1s);
}

TEST(NodesClock, MovesOnlyAsFarAsItIsProvedWrong) {
  EXPECT_EQ(error_after_survey(0s, {0s}), 0s);
  EXPECT_EQ(error_after_survey(720h, {0s, 0s}), 2ms);
  EXPECT_EQ(error_after_survey(-4s, {0s, 0s}), -3ms);
  EXPECT_EQ(error_after_survey(4s, {}), 4s);
}

TEST(NodesClock, FollowsOnlyAMajority) {
  EXPECT_EQ(error_after_survey(0s, {720h, 0s}), 0s);
  EXPECT_EQ(error_after_survey(4s, {0s, 720h, 0s}), 2ms);
  EXPECT_EQ(error_after_survey(0s, {720h}, 2), 0s);
}

}  // namespace
}  // namespace harborline::console
