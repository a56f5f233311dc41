// A link delivers what it held through a cut, and an answer may cross the next request.
#include <gtest/gtest.h>

#include "replica/messages.h"
#include "replica/timing.h"
#include "schema/message.h"
#include "tests/replica/rig.h"

namespace harborline::replica {
namespace {

TEST(LateMessages, ADoubtFromBeforeItsSenderLedDoesNotShowThatItHasStopped) {
  Rig rig(5);
  rig.run(1s);
  Bytes doubt;
  rig.on_send = [&](int from, int to, const Bytes& bytes) {
    if (from == 1 && to == 0 && schema::parse<pb::Message>(bytes).value().has_doubt()) doubt = bytes;
  };
  rig.isolate(0);
  rig.run_until_led_by(1);
  rig.heal();
  rig.isolate(1);
  ASSERT_LT(rig.run_until_led_by(0), kAloneFor);
  ASSERT_TRUE(rig.at(1).leading(kRegion));

  rig.at(0).receive(NodeId{1}, kRegion, doubt, rig.now());
  EXPECT_GE(rig.at(0).others_led_until(kRegion), rig.at(1).led_until(kRegion));
  rig.heal();
  rig.run(kLongestRetry);
  EXPECT_EQ(rig.at(0).others_led_until(kRegion), Instant::min());
}

TEST(LateMessages, AnAnswerThatCrossesAChangeOfMembersCounts) {
  Rig rig(5);
  rig.run(3s);
  rig.set_sync_time(2, 10ms);
  rig.fail_disk(4);
  ASSERT_LT(rig.run_until([&] { return rig.members().size() == 4; }, 1s), 1s);
  rig.fail_disk(1);
  EXPECT_LT(rig.run_until([&] { return rig.at(0).can_propose(kRegion); }, 1s), 25ms);
}

}  // namespace
}  // namespace harborline::replica
