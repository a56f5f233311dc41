// What a leader sends ahead while its commit waits.
#include <gtest/gtest.h>

#include "tests/replica/rig.h"

namespace harborline::replica {
namespace {

constexpr Key kDossier{Table::kDossier, 1};

void set_sync_times(Rig& rig, Duration time) {
  for (int node = 0; node < 5; ++node) rig.set_sync_time(node, time);
}

bool wants_draft_soon(Rig& rig) {
  return rig.run_until([&] { return rig.at(0).wants_draft(kRegion, rig.now()); }, 1s) < 1s;
}

void draft_on_slow_disks(Rig& rig) {
  rig.run(1s);
  set_sync_times(rig, 200ms);
  ASSERT_TRUE(wants_draft_soon(rig));
  rig.at(0).draft(kRegion, {{kDossier, Bytes{1}}}, rig.now());
  set_sync_times(rig, 2ms);
}

Bytes at_successor(Rig& rig) {
  rig.kill(0);
  rig.run(3s);
  const State& state = rig.at(rig.leader().value()).state(kRegion);
  return state.contains(kDossier) ? state.at(kDossier) : Bytes{};
}

TEST(Drafts, ASuccessorCommitsTheLast) {
  Rig rig(5);
  rig.expects_loss = true;  // The rig takes any state that was never proposed for one.
  draft_on_slow_disks(rig);
  rig.run(5ms);
  EXPECT_EQ(at_successor(rig), Bytes{1});
}

TEST(Drafts, NoneUndoesALaterCommit) {
  Rig rig(5);
  draft_on_slow_disks(rig);
  for (const int node : {1, 4}) rig.block(0, node);
  rig.put(kDossier, Bytes{2});
  rig.run(1s);
  EXPECT_EQ(at_successor(rig), Bytes{2});
}

TEST(Drafts, NoneIsSentOnQuickDisksOrOverASlowNetwork) {
  Rig rig(5);
  EXPECT_FALSE(wants_draft_soon(rig));
  rig.distance[0] = 100ms;
  EXPECT_FALSE(wants_draft_soon(rig));
}

}  // namespace
}  // namespace harborline::replica
