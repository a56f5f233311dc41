#include "tracker/marks.h"

#include <gtest/gtest.h>

#include <random>

namespace harborline::tracker {
namespace {

TEST(Marks, ListsExactlyTheMarkedOnesWhateverTheirCountAndDensity) {
  std::mt19937 random(1);
  Marks marks;
  std::vector<Slot> listed;
  for (const std::size_t slots : {0, 1, 7, 8, 9, 500, 8192, 3}) {
    for (const double share : {0.0, 0.2, 1.0}) {
      marks.assign((slots + kMarksAtOnce - 1) / kMarksAtOnce * kMarksAtOnce, 0);
      std::vector<Slot> expected;
      for (std::size_t slot = 0; slot < slots; ++slot) {
        marks[slot] = std::bernoulli_distribution(share)(random) ? 1 : 0;
        if (marks[slot] != 0) expected.push_back(slot);
      }
      list_marked(marks, listed);
      EXPECT_EQ(listed, expected);
    }
  }
}

}  // namespace
}  // namespace harborline::tracker
