// A leader learns that it still leads without waiting for any disk.
#include <gtest/gtest.h>

#include "replica/messages.h"
#include "schema/message.h"
#include "tests/replica/rig.h"

namespace harborline::replica {
namespace {

Duration since_confirmed(Rig& rig, int node) { return rig.now() - rig.at(node).last_confirmed(kRegion); }

TEST(Poll, SlowDisksDoNotDelayALeadersConfirmation) {
  for (const int nodes : {1, 2, 3, 5}) {
    Rig rig(nodes);
    rig.run(1s);
    for (int node = 0; node < nodes; ++node) rig.set_sync_time(node, 150ms);
    for (int step = 0; step < 200; ++step) {
      rig.run(10ms);
      ASSERT_LT(since_confirmed(rig, 0), 130ms) << nodes;
    }
  }
}

TEST(Poll, AMinorityConfirmsNothing) {
  Rig rig(5);
  rig.run(1s);
  for (const int node : {2, 3, 4}) rig.cut_power(node);
  rig.run(1s);
  EXPECT_GE(since_confirmed(rig, 0), 1s);
}

TEST(Poll, AFollowerThatHasPromisedALaterEpochDoesNotAnswer) {
  Rig rig;
  rig.run(1s);
  std::optional<Bytes> poll;
  int echoes = 0;
  rig.on_send = [&](int from, int /*to*/, const Bytes& bytes) {
    const auto message = schema::parse<pb::Message>(bytes).value();
    if (from == 0 && message.has_poll()) poll = bytes;
    echoes += message.has_echo() ? 1 : 0;
  };
  rig.isolate(0);
  rig.run_until_led_by(1);
  rig.at(2).receive(NodeId{0}, kRegion, poll.value(), rig.now());
  EXPECT_EQ(echoes, 0);
}

}  // namespace
}  // namespace harborline::replica
