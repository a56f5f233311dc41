// A whole copy may take far longer to send than the leader's trail of changes lasts.
#include <gtest/gtest.h>

#include "tests/replica/rig.h"

namespace harborline::replica {
namespace {

constexpr std::size_t kBytesPerSecond = 100'000;

void grow(Rig& rig, Duration time_to_send) {
  for (std::uint64_t key = 0; key < static_cast<std::uint64_t>(time_to_send / 1s); ++key)
    rig.put({Table::kFlag, 1000 + key}, rig.noise(kBytesPerSecond));
  rig.run(8s);
}

// The parameter is how many seconds a whole copy takes.
class NarrowLink : public testing::TestWithParam<int> {
 protected:
  static Duration copy_time() { return GetParam() * 1s; }
  // It answers promptly, so it can take the lead.
  static bool comes_to_lead(Rig& rig, int node, std::vector<int> others) {
    others.insert(others.begin(), node);
    rig.prefer(others);
    const Duration limit = 2 * copy_time() + 20s;
    return rig.run_until_led_by(node, limit) < limit;
  }
};

TEST_P(NarrowLink, AReplicaThatWasAwayCatchesUp) {
  Rig rig(3);
  rig.kill(2);
  grow(rig, copy_time());
  rig.bytes_per_second_to[2] = kBytesPerSecond;
  rig.start(2);
  EXPECT_TRUE(comes_to_lead(rig, 2, {0, 1}));
}

TEST_P(NarrowLink, SoDoesOneOfFiveWhileAnotherIsDead) {
  Rig rig(5);
  rig.kill(3);
  rig.kill(4);
  grow(rig, copy_time());
  rig.bytes_per_second_to[4] = kBytesPerSecond;
  rig.start(4);
  EXPECT_TRUE(comes_to_lead(rig, 4, {0, 1, 2, 3}));
}

TEST_P(NarrowLink, AndSoDoesANewMember) {
  Rig rig(4, 1, 3);
  rig.kill(3);
  grow(rig, copy_time());
  rig.bytes_per_second_to[3] = kBytesPerSecond;
  rig.start(3);
  EXPECT_TRUE(comes_to_lead(rig, 3, {0, 1, 2}));
}

TEST(NarrowLinkTest, AMemberThatDiesWhileALongCopyIsOnItsWayIsReplacedAsEver) {
  Rig rig(4, 1, 3);
  rig.kill(3);
  grow(rig, 45s);
  rig.bytes_per_second_to[3] = kBytesPerSecond;
  rig.start(3);
  rig.run(10s);
  ASSERT_EQ(rig.members(), (std::set{0, 1, 2, 3}));
  rig.kill(3);
  rig.run(30s);
  EXPECT_EQ(rig.members(), (std::set{0, 1, 2}));
}

INSTANTIATE_TEST_SUITE_P(Seconds, NarrowLink, testing::Values(2, 10, 45));

}  // namespace
}  // namespace harborline::replica
