// A member that stalls now and then, or is far away, delays a change of membership and does not prevent it.
#include <gtest/gtest.h>

#include "tests/replica/rig.h"

namespace harborline::replica {
namespace {

// The parameter is the unsteady node, which is the leader, one that stays, or one that leaves.
class UnsteadyMember : public testing::TestWithParam<int> {
 protected:
  void expect_two_to_be_drained(const std::function<void()>& trouble) {
    for (const Instant until = rig_.now() + 4s; rig_.now() < until;) trouble();
    rig_.prefer({3, 2, 4, 5, 6});
    for (const Instant until = rig_.now() + 30s; rig_.now() < until;) trouble();
    for (const int drained : {0, 1}) EXPECT_FALSE(rig_.has_replica(drained)) << drained;
  }

  Rig rig_{7};
};

TEST_P(UnsteadyMember, ThatStallsBlocksNoDrain) {
  expect_two_to_be_drained([&] {
    rig_.pause(GetParam());
    rig_.run(210ms);
    rig_.resume(GetParam());
    rig_.run(1500ms);
  });
}

TEST_P(UnsteadyMember, ThatIsFarAwayBlocksNoDrain) {
  rig_.distance[GetParam()] = 55ms;
  expect_two_to_be_drained([&] { rig_.run(1s); });
}

TEST_P(UnsteadyMember, ThatKeepsRestartingBlocksNoDrain) {
  expect_two_to_be_drained([&] {
    rig_.kill(GetParam());
    rig_.run(200ms);
    rig_.start(GetParam());
    rig_.run(1500ms);
  });
}

INSTANTIATE_TEST_SUITE_P(Nodes, UnsteadyMember, testing::Range(0, 5));

}  // namespace
}  // namespace harborline::replica
