// Followers that are all about as slow are no reason to call on a standby, or to hand over.
#include <gtest/gtest.h>

#include "replica/disk_queue.h"
#include "replica/messages.h"
#include "schema/message.h"
#include "tests/replica/rig.h"

namespace harborline::replica {
namespace {

int patches_to_standbys(Rig& rig, Duration span) {
  int patches = 0;
  rig.on_send = [&](int from, int to, const Bytes& bytes) {
    const auto message = schema::parse<pb::Message>(bytes).value();
    patches += from == 0 && to >= 3 && !message.append().patch().changes().empty() ? 1 : 0;
  };
  rig.run(span);
  rig.on_send = nullptr;
  return patches;
}

TEST(Fellows, ABurstThatHoldsUpBothFollowersCallsNoStandby) {
  Rig rig(5);
  rig.run(3s);
  const int refreshes = patches_to_standbys(rig, 2s);
  rig.set_sync_time(1, 45ms);
  rig.set_sync_time(2, 70ms);
  EXPECT_EQ(patches_to_standbys(rig, 2s), refreshes);
}

TEST(Fellows, OneThatIsFarSlowerThanItsFellowStillHasAStandbyBesideIt) {
  Rig rig(5);
  rig.run(3s);
  rig.set_sync_time(2, 70ms);
  EXPECT_GT(patches_to_standbys(rig, 2s), 15);
}

TEST(Fellows, ALeaderStepsAsideForSlowSyncsAndNotForWaitsBehindQuickerOnes) {
  struct : Environment {
    void send(NodeId /*to*/, RegionId /*region*/, Bytes /*message*/) override {}
    void write(DiskWrite /*write*/) override {}
    std::uint64_t random() override { return 0; }
    std::vector<NodeId> preferred_nodes(RegionId /*region*/) override { return {}; }
    void note(RegionId /*region*/, std::string_view /*event*/) override {}
  } nowhere;
  for (const Duration sync : {70ms, 110ms}) {
    DiskQueue disk(nowhere);
    Instant now{1h};
    WriteId syncing = disk.write({}, now);
    for (int turn = 0; turn < 10; ++turn) {
      const WriteId waiting = disk.write({}, now);
      disk.synced(std::exchange(syncing, waiting), now += sync);
      disk.synced(syncing, now += sync);
      syncing = disk.write({}, now);
    }
    EXPECT_EQ(disk.keeps_stalling(now), sync > 100ms);
  }
}

}  // namespace
}  // namespace harborline::replica
