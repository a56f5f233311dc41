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

// A way that grows longer delays each message just as a standing queue does, so it gets none either.
TEST(Drafts, NoneIsSentOnQuickDisksOrOverASlowNetwork) {
  Rig rig(5);
  EXPECT_FALSE(wants_draft_soon(rig));
  rig.distance[0] = 100ms;
  EXPECT_FALSE(wants_draft_soon(rig));
}

// The longest that the leader keeps what it has judged to itself.
Duration longest_unsent(Duration distance, Duration sync_time) {
  Rig rig(5);
  set_sync_times(rig, sync_time);
  for (int node = 0; node < 5; ++node) rig.distance[node] = distance / 2;
  rig.kill(0);  // So the leader has never known a shorter way.
  rig.run(5s);
  rig.run_until([&] { return rig.leader().has_value(); }, 10s);
  Registers& leader = rig.at(rig.leader().value());
  Duration longest{};
  for (int sent = 0; sent < 10; ++sent) {
    const auto wants_draft = [&] { return leader.wants_draft(kRegion, rig.now()); };
    const Bytes round = leader.state(kRegion).at({Table::kWorking});
    const auto has_proposed = [&] { return leader.state(kRegion).at({Table::kWorking}) != round; };
    longest = std::max(longest, rig.run_until([&] { return wants_draft() || has_proposed(); }, 1s));
    if (wants_draft()) leader.draft(kRegion, {}, rig.now());
  }
  return longest;
}

TEST(Drafts, AFarLeadersCrashLosesAboutOneRoundOfEvidence) {
  EXPECT_LT(longest_unsent(0ms, 85ms * 2), 150ms);
  EXPECT_LT(longest_unsent(85ms, 2ms), 150ms);
}

}  // namespace
}  // namespace harborline::replica
