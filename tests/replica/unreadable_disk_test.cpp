// A disk that can't be opened may have any commit, so it is no blank one.
#include <gmock/gmock.h>

#include "base/error.h"
#include "replica/messages.h"
#include "tests/replica/rig.h"

namespace harborline::replica {
namespace {

constexpr Key kFlag{Table::kFlag, 1};

TEST(UnreadableDisk, ARestartWithAnOldDiskWaitsForIt) {
  Rig rig(3);
  const auto old = rig.disk(1);
  rig.kill(2);
  rig.put(kFlag, Bytes{1});
  rig.run(1s);
  for (const int node : {0, 1}) rig.cut_power(node);
  rig.disk(1) = old;
  rig.start_unreadable(0);
  for (const int node : {1, 2}) rig.start(node);
  rig.run(5s);
  EXPECT_FALSE(rig.leader());
  EXPECT_THAT(rig.status(1).trouble, testing::HasSubstr("node 0 can't be read"));
  rig.kill(0);
  rig.start(0);
  ASSERT_LT(rig.run_until_led_by(0), 10s);
  EXPECT_TRUE(rig.at(0).state(kRegion).contains(kFlag));
}

// A candidate of 0.6.0 would count it.
TEST(UnreadableDisk, ItsNodeMakesNoPromise) {
  Rig rig(5);
  for (const int node : {0, 4}) rig.kill(node);
  rig.on_send = [](int from, int /*to*/, const Bytes& bytes) {
    const pb::Message message = schema::parse<pb::Message>(bytes).value();
    EXPECT_FALSE(from == 4 && message.has_promise());
  };
  rig.start_unreadable(4);
  EXPECT_LT(rig.run_until_led_by(1), 10s);
}

TEST(UnreadableDisk, NoVouchFoundsARegionAgainWhileItMayHaveTheLastCopy) {
  Rig rig(3);
  for (const int node : {1, 2}) {
    rig.kill(node);
    rig.disk(node).reset();
  }
  rig.kill(0);
  for (const int node : {0, 1, 2}) rig.start(node);
  rig.run(2s);
  rig.kill(0);
  rig.start_unreadable(0);
  rig.run(2s);
  EXPECT_THROW(rig.at(1).vouch(kRegion, "ada", "two disks are lost", {rig.now()}), Error);
}

}  // namespace
}  // namespace harborline::replica
