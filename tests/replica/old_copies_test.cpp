// No copy is given up unseen, and no old copy wins.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "base/codec.h"
#include "base/error.h"
#include "replica/messages.h"
#include "replica/timing.h"
#include "tests/replica/rig.h"

namespace harborline::replica {
namespace {

using testing::HasSubstr;

constexpr Key kFlag{Table::kFlag, 1};

void vouch(Rig& rig, int node) { rig.at(node).vouch(kRegion, "ada", "the cabinet burnt", {rig.now()}); }

// After a loss it may lead a lower epoch than the rig has seen.
int leader_of(Rig& rig) {
  for (int node = 0;; ++node) {
    if (rig.is_up(node) && rig.at(node).leading(kRegion)) return node;
  }
}

const State& served(Rig& rig) { return rig.at(leader_of(rig)).state(kRegion); }

// The epoch from which the region's dossiers are on probation.
std::optional<Epoch> doubt_of(Rig& rig) {
  return served(rig).contains(kDoubtKey) ? decode<Epoch>(served(rig).at(kDoubtKey)) : std::nullopt;
}

// A loss has begun a probation, and no vouch.
bool has_alarm(Rig& rig) {
  return doubt_of(rig) && !served(rig).contains({Table::kVouch, raw(*doubt_of(rig))});
}

bool is_on_probation_since_a_vouch(Rig& rig) { return doubt_of(rig) && !has_alarm(rig); }

void commit_flag(Rig& rig) {
  rig.put(kFlag, Bytes{1});
  rig.run(4s);
}

void renew_epochs(Rig& rig, int count) {
  for (; count > 0; --count) {
    rig.at(leader_of(rig)).renew_epoch(kRegion, rig.now());
    rig.run(500ms);
  }
}

// Runs `meanwhile`, and then stops five nodes and starts four from their disks of before.
void restore_all_but(int witness, Rig& rig, const std::function<void()>& meanwhile) {
  rig.expects_loss = true;
  const std::array old_disks{rig.disk(0), rig.disk(1), rig.disk(2), rig.disk(3), rig.disk(4)};
  meanwhile();
  for (int node = 0; node < 5; ++node) rig.kill(node);
  for (int node = 0; node < 5; ++node) {
    if (node == witness) continue;
    rig.disk(node) = old_disks.at(node);
    rig.start(node);
  }
}

void restore_all_but_the_first(Rig& rig, const std::function<void()>& meanwhile) {
  restore_all_but(0, rig, meanwhile);
  rig.run(1s);
  ASSERT_FALSE(has_alarm(rig));
}

void expect_alarm_on_return_of_first(Rig& rig) {
  rig.start(0);
  rig.run(8s);
  EXPECT_TRUE(has_alarm(rig));
  EXPECT_TRUE(served(rig).contains(kFlag));
  EXPECT_TRUE(rig.has_replica(0));
}

TEST(OldCopies, TheOnlyMemberThatKnowsOfALossRaisesTheAlarmHoweverLateItReturns) {
  for (const Duration absence : {5s, 40s}) {
    for (const int takeovers_before : {0, 3}) {
      for (const int takeovers_after : {0, 20}) {
        SCOPED_TRACE(testing::Message()
                     << absence.count() << " " << takeovers_before << " " << takeovers_after);
        Rig rig(5);
        restore_all_but_the_first(rig, [&] {
          renew_epochs(rig, takeovers_before);
          commit_flag(rig);
        });
        renew_epochs(rig, takeovers_after);
        rig.run(absence);
        expect_alarm_on_return_of_first(rig);
      }
    }
  }
}

TEST(OldCopies, AMemberWithAnotherRosterOfTheSameGenerationIsHeard) {
  Rig rig(5);
  restore_all_but_the_first(rig, [&] {
    rig.prefer({0, 1, 2, 3});
    commit_flag(rig);
    ASSERT_EQ(rig.members(), (std::set{0, 1, 2, 3}));
    rig.prefer({0, 1, 2, 3, 4});
  });
  rig.run(40s);
  expect_alarm_on_return_of_first(rig);
}

TEST(OldCopies, AMemberThatHasLeftKeepsItsCopyThroughARestartUntilALeaderHasSeenIt) {
  Rig rig(5);
  restore_all_but_the_first(rig, [&] { commit_flag(rig); });
  rig.run(40s);
  rig.block(0, leader_of(rig));
  rig.start(0);
  rig.run(2s);
  EXPECT_FALSE(rig.has_replica(0));
  rig.cut_power(0);
  EXPECT_TRUE(rig.disk(0).value().state.contains(kFlag));
  rig.heal();
  expect_alarm_on_return_of_first(rig);
}

TEST(OldCopies, AMemberThatOnlyFellBehindRaisesNoAlarmAndKeepsNothing) {
  Rig rig(5);
  rig.kill(0);
  commit_flag(rig);
  renew_epochs(rig, 20);
  rig.run(30s);
  rig.start(0);
  EXPECT_LT(rig.run_until_led_by(0), 10s);
  EXPECT_FALSE(has_alarm(rig));
  EXPECT_TRUE(rig.set_aside.empty());
}

// Returns the first node's disk from when it was the only member.
std::optional<StoredReplica> grow_from_one_node(Rig& rig) {
  std::optional<StoredReplica> alone = rig.disk(0);
  rig.run(6s);
  EXPECT_EQ(rig.members().size(), 5);
  commit_flag(rig);
  return alone;
}

// With its cluster file of that time, while the others are down.
void restore_first_machine(Rig& rig, const std::optional<StoredReplica>& alone) {
  for (int node = 0; node < 5; ++node) rig.kill(node);
  rig.disk(0) = alone;
  rig.prefer({0});
  rig.start(0);
  rig.run(2s);
}

TEST(OldCopies, ADiskFromWhenItWasTheOnlyMemberNeverLeadsAlone) {
  for (const bool all_stop : {false, true}) {
    Rig rig(5, 1, 1);
    const auto alone = grow_from_one_node(rig);
    for (int node = 0; node < (all_stop ? 5 : 1); ++node) rig.kill(node);
    rig.disk(0) = alone;
    rig.isolate(0);
    rig.start(0);
    rig.run(5s);
    EXPECT_EQ(rig.at(0).leading(kRegion), std::nullopt);
    EXPECT_THAT(rig.status(0).trouble, HasSubstr("until it hears from node 1"));
    rig.heal();
    for (int node = 1; all_stop && node < 5; ++node) rig.start(node);
    ASSERT_LT(rig.run_until_led_by(0), 10s);
    EXPECT_TRUE(served(rig).contains(kFlag));
    EXPECT_FALSE(has_alarm(rig));
  }
}

TEST(OldCopies, WhatSuchADiskLedUnderAnOldClusterFileNeverWins) {
  Rig rig(5, 1, 1);
  const auto alone = grow_from_one_node(rig);
  rig.expects_loss = true;
  restore_first_machine(rig, alone);
  ASSERT_EQ(rig.leader(), 0);
  rig.prefer({0, 1, 2, 3, 4});
  for (int node = 1; node < 5; ++node) rig.start(node);
  rig.run(8s);
  EXPECT_TRUE(served(rig).contains(kFlag));
  EXPECT_TRUE(has_alarm(rig));
  EXPECT_TRUE(rig.set_aside.contains(0));
}

TEST(OldCopies, ASoleMemberRestartsOnceTheOtherNodesSayThatTheyKnowNoMore) {
  Rig rig(3, 1, 1);
  ASSERT_EQ(rig.members(), std::set{0});
  rig.kill(0);
  rig.start(0);
  EXPECT_LT(rig.run_until_led_by(0), 100ms);
}

TEST(OldCopies, AMemberWhoseFellowsAreAllGoneLearnsFromThePreferredNodesThatItHasLeft) {
  Rig rig(6, 1, 3);
  rig.kill(2);
  rig.prefer({3, 4, 5});
  rig.run(20s);
  ASSERT_EQ(rig.members(), (std::set{3, 4, 5}));
  for (const int node : {0, 1}) rig.kill(node);
  rig.start(2);
  rig.run(1s);
  EXPECT_THROW(vouch(rig, 2), Error);
}

// Only the three active members have the flag, and the first two of them are dead.
void strand_a_flag(Rig& rig) {
  for (const int node : {3, 4}) rig.kill(node);
  commit_flag(rig);
  for (const int node : {0, 1}) rig.kill(node);
}

TEST(OldCopies, AVouchTakesTheNewestCopyThoughItsDiskHasFailed) {
  for (const int asked : {2, 3}) {
    Rig rig(5);
    strand_a_flag(rig);
    rig.fail_disk(2);
    for (const int node : {3, 4}) rig.start(node);
    rig.run(2s);
    vouch(rig, asked);
    rig.run(3s);
    EXPECT_TRUE(served(rig).contains(kFlag));
    rig.kill(2);
    rig.start(2);
    rig.run(5s);
    EXPECT_FALSE(has_alarm(rig));
  }
}

TEST(OldCopies, ASecondVouchDoesNotOutlastTheRegionsReturn) {
  for (Duration again = 990ms; again < 1010ms; again += 1ms) {
    Rig rig(5);
    strand_a_flag(rig);
    for (const int node : {3, 4}) rig.start(node);
    rig.run(2s);
    vouch(rig, 4);
    rig.run(again);
    try {
      vouch(rig, 4);
    } catch (const Error&) {
      continue;  // It is being served.
    }
    rig.run(300ms);
    rig.isolate(4);
    rig.run(3s);
    EXPECT_LT(rig.epoch(), 2000U) << again / 1ms;
  }
}

TEST(OldCopies, ACopyThatAVouchPassedOverIsMergedBackAndKeptAndBeginsNoSecondProbation) {
  Rig rig(5);
  rig.expects_loss = true;
  strand_a_flag(rig);
  rig.kill(2);
  for (const int node : {3, 4}) rig.start(node);
  rig.run(2s);
  vouch(rig, 3);
  rig.run(3s);
  ASSERT_TRUE(is_on_probation_since_a_vouch(rig));
  const std::optional<Epoch> doubt = doubt_of(rig);
  ASSERT_FALSE(served(rig).contains(kFlag));
  rig.start(0);
  rig.run(8s);
  EXPECT_TRUE(served(rig).contains(kFlag));
  EXPECT_TRUE(rig.has_replica(0));

  EXPECT_THROW(vouch(rig, leader_of(rig)), Error);
  rig.start(1);
  rig.run(5s);
  EXPECT_EQ(doubt_of(rig), doubt);
  EXPECT_TRUE(rig.set_aside[1].contains(kFlag));
}

TEST(OldCopies, AVouchFoundsARegionAgainOnlyOnceEveryNodeSaysThatItHasNoCopy) {
  Rig rig(3);
  rig.expects_loss = true;
  for (const int node : {0, 1, 2}) {
    rig.cut_power(node);
    rig.disk(node).reset();
  }
  for (const int node : {0, 1}) rig.start(node);
  rig.run(3s);
  EXPECT_THROW(vouch(rig, 0), Error);
  rig.start(2);
  rig.run(3s);
  vouch(rig, 0);
  rig.run(5s);
  EXPECT_EQ(rig.members(), (std::set{0, 1, 2}));
  EXPECT_EQ(rig.leader(), 0);
  EXPECT_TRUE(is_on_probation_since_a_vouch(rig));
}

TEST(OldCopies, AVouchFoundsARegionAgainThoughAFormerMemberNamesRevokedNodes) {
  for (const bool one_keeps_its_key : {false, true}) {
    Rig rig(7, 1, 4);
    rig.expects_loss = true;
    rig.prefer({0, 1, 2});
    rig.run(8s);
    ASSERT_EQ(rig.members(), (std::set{0, 1, 2}));
    for (const int node : {0, 1, 2}) rig.kill(node);
    rig.revoked = {0, 1};
    rig.disk(2).reset();
    if (one_keeps_its_key) {
      rig.start(2);
    } else {
      rig.revoked.insert(2);
    }
    const int first = one_keeps_its_key ? 2 : 6;
    rig.prefer({first, 4, 5, 3});
    rig.run(3s);
    vouch(rig, first);
    rig.run(8s);
    EXPECT_EQ(rig.members(), (std::set{first, 3, 4, 5}));
    EXPECT_TRUE(is_on_probation_since_a_vouch(rig));
  }
}

TEST(OldCopies, ADiskFromAPairDoesNotElectItselfWithTheBlankDiskOfAFormerMember) {
  for (const bool has_old_file : {false, true}) {
    Rig rig(5, 1, 2);
    const auto of_the_pair = rig.disk(0);
    rig.prefer({2, 3, 4});
    rig.run(20s);
    ASSERT_EQ(rig.members(), (std::set{2, 3, 4}));
    commit_flag(rig);
    for (const int node : {0, 1}) rig.kill(node);
    rig.disk(0) = of_the_pair;
    rig.disk(1).reset();
    if (has_old_file) rig.old_files[0] = {NodeId{0}, NodeId{1}};
    for (const int node : {0, 1}) rig.start(node);
    EXPECT_EQ(rig.run_until([&] { return rig.at(0).leading(kRegion).has_value(); }, 3s), 3s);
    EXPECT_FALSE(rig.has_replica(0));
    EXPECT_FALSE(has_alarm(rig));
  }
}

TEST(OldCopies, APairRestartsWithOneBlankDisk) {
  Rig rig(2);
  commit_flag(rig);
  for (const int node : {0, 1}) rig.kill(node);
  rig.disk(1).reset();
  for (const int node : {0, 1}) rig.start(node);
  ASSERT_LT(rig.run_until_led_by(0), 1s);
  EXPECT_TRUE(served(rig).contains(kFlag));
}

TEST(OldCopies, ASoleMemberStopsLeadingOnceItLearnsThatItsClusterFileWasOld) {
  Rig rig(5, 1, 1);
  const auto alone = grow_from_one_node(rig);
  rig.expects_loss = rig.asleep = true;
  restore_first_machine(rig, alone);
  ASSERT_TRUE(rig.at(0).leading(kRegion));
  rig.prefer({0, 1, 2, 3, 4});
  rig.at(0).started_from_old_placement(rig.now());
  rig.run(2s);
  EXPECT_FALSE(rig.at(0).leading(kRegion));
  for (int node = 1; node < 5; ++node) rig.start(node);
  rig.run(8s);
  EXPECT_TRUE(served(rig).contains(kFlag));
  EXPECT_FALSE(has_alarm(rig));
}

void commit_flag_and_rest(Rig& rig) {
  rig.put(kFlag, Bytes{1});
  rig.idle = false;
  rig.run(100ms);  // One round.
  rig.idle = true;
  rig.run(7s);
}

// All but the witness go back to just before the commit, at which the region was at rest.
bool loss_raises_the_alarm(int witness, const std::function<void(Rig&)>& commit) {
  Rig rig(5);
  rig.idle = true;
  rig.run(4s);
  restore_all_but(witness, rig, [&] { commit(rig); });
  rig.run(5s);
  rig.start(witness);
  rig.run(8s);
  return has_alarm(rig);
}

TEST(OldCopies, LosingOnlyTheLastCommitOfARegionAtRestRaisesTheAlarm) {
  // The leader, an active follower and a standby.
  for (const int witness : {0, 1, 4})
    EXPECT_TRUE(loss_raises_the_alarm(witness, commit_flag_and_rest)) << witness;
}

// It returns the moment that the leader counts the change as committed.
void commit_and_no_more(Rig& rig, Key key, Duration sync_time) {
  for (int node = 0; node < 5; ++node) rig.set_sync_time(node, sync_time);
  rig.put(key, Bytes{1});
  rig.idle = false;
  EXPECT_LT(rig.run_until([&] { return served(rig).contains(key) && !rig.at(0).has_pending(kRegion); }, 1s),
            1s);
  rig.idle = true;
}

bool loss_raises_the_alarm(Key key, int witness, Duration sync_time = 2ms) {
  return loss_raises_the_alarm(witness, [=](Rig& rig) { commit_and_no_more(rig, key, sync_time); });
}

TEST(OldCopies, EachMemberThatCommittedAChangeNoticesItsLossHoweverSoonThatComes) {
  for (const Table table : {Table::kFlag, Table::kClearance}) {
    for (const int witness : {0, 1, 2}) EXPECT_TRUE(loss_raises_the_alarm({table, 1}, witness)) << witness;
  }
}

TEST(OldCopies, TheLossOfADecisionIsNoticedOnSlowDisksToo) {
  for (const int witness : {0, 1, 2})
    EXPECT_TRUE(loss_raises_the_alarm({Table::kClearance, 1}, witness, 50ms)) << witness;
}

// The same, and the four go on without it.
void lose_last_commit(Rig& rig, Key key, int witness, Duration sync_time = 2ms) {
  rig.idle = true;
  rig.run(4s);
  restore_all_but(witness, rig, [&] { commit_and_no_more(rig, key, sync_time); });
  rig.idle = false;
  rig.run(5s);
  ASSERT_FALSE(served(rig).contains(key));
}

TEST(OldCopies, AFlagOrAStepOfTrustThatNoDiskKnowsToBeCommittedComesBackWithItsMember) {
  for (const auto& [key, sync_time] : {std::pair(kFlag, 50ms), std::pair(Key{Table::kDossier, 1}, 2ms)}) {
    for (const int witness : {0, 1, 2}) {
      // After the longer, it has lost its seat.
      for (const Duration absence : {0s, 40s}) {
        SCOPED_TRACE(testing::Message() << sync_time / 1ms << " " << witness << " " << absence / 1s);
        Rig rig(6);
        lose_last_commit(rig, key, witness, sync_time);
        rig.run(absence);
        rig.start(witness);
        rig.run(8s);
        EXPECT_TRUE(served(rig).contains(key));
        EXPECT_FALSE(has_alarm(rig));
      }
    }
  }
}

TEST(OldCopies, AMemberKeepsItsRemainsThroughRestartsUntilALeaderHasStoredThem) {
  const auto has_remains = [](Rig& rig) {
    return read_header(rig.disk(1).value().header).value().has_remains();
  };
  Rig rig(5);
  lose_last_commit(rig, kFlag, 1, 50ms);
  rig.merges = false;
  rig.start(1);
  rig.run(5s);
  EXPECT_EQ(rig.status(1).role, Role::kFollower);
  EXPECT_TRUE(has_remains(rig));
  rig.cut_power(1);
  rig.start(1);
  rig.merges = true;
  rig.run(5s);
  EXPECT_TRUE(served(rig).contains(kFlag));
  EXPECT_FALSE(has_remains(rig));
}

TEST(OldCopies, AMemberHandsOverEveryPageOfItsRemains) {
  const Key dossier{Table::kDossier, 1};
  Rig rig(5);
  restore_all_but_the_first(rig, [&] {
    rig.put(dossier, Bytes{1});
    commit_flag_and_rest(rig);
  });
  rig.idle = false;
  expect_alarm_on_return_of_first(rig);
  EXPECT_TRUE(served(rig).contains(dossier));
  EXPECT_FALSE(read_header(rig.disk(0).value().header).value().has_remains());
}

TEST(OldCopies, AMemberThatHasNoMoreThanTheRestartedOnesLeavesNoRemains) {
  Rig rig(5);
  rig.merges = false;
  commit_flag_and_rest(rig);
  for (int node = 0; node < 5; ++node) rig.cut_power(node);
  for (const int node : {1, 2, 3, 4, 0}) {
    rig.start(node);
    rig.run(2s);
  }
  EXPECT_FALSE(read_header(rig.disk(0).value().header).value().has_remains());
}

TEST(OldCopies, NodesThatWereLongAwayLeaveTimeForACallUnlessEveryMemberIsThere) {
  for (const auto& [members, returning] : {std::pair(5, 5), std::pair(5, 4), std::pair(1, 1)}) {
    Rig rig(members);
    rig.long_away = true;
    for (int node = 0; node < members; ++node) rig.kill(node);
    for (int node = 0; node < returning; ++node) rig.start(node);
    const Duration took = rig.run_until_led_by(0);
    EXPECT_EQ(took >= kConsultFor, returning < 5) << returning;
    EXPECT_LT(took, kConsultFor + kPatience + kRetry);  // An absent member is deferred to as well.
  }
}

TEST(OldCopies, EachMemberWritesTheLastCommitDownOnce) {
  Rig rig(5);
  rig.idle = true;
  rig.run(7s);
  rig.traffic = {};
  commit_flag_and_rest(rig);
  rig.run(10s);
  EXPECT_EQ(rig.traffic.writes, 2 * 5);
}

void vouch_across_a_cut(Rig& rig, const std::vector<int>& beyond) {
  rig.expects_loss = true;
  for (const int node : beyond) rig.isolate(node);
  rig.run(2s);
  vouch(rig, 0);
  rig.run(kVouchWait + kAloneFor);
  EXPECT_FALSE(rig.at(0).passed_over(kRegion).empty());
}

TEST(OldCopies, OneOfAPairThatAVouchPassedOverIsRememberedUntilItHearsOrIsRevoked) {
  for (const bool is_revoked : {false, true}) {
    Rig rig(2);
    vouch_across_a_cut(rig, {1});
    rig.kill(0);
    rig.start(0);
    rig.run(3s);
    vouch(rig, 0);
    rig.run(20s);
    EXPECT_FALSE(rig.at(0).passed_over(kRegion).empty());
    EXPECT_THAT(rig.status(0).trouble, HasSubstr("node 1 has not heard of the vouch"));
    if (is_revoked) {
      rig.revoked = {1};
    } else {
      rig.heal();
    }
    rig.run(3s);
    EXPECT_TRUE(rig.at(0).passed_over(kRegion).empty());
  }
}

TEST(OldCopies, MembersWithALeaseThatAVouchPassedOverAreRememberedUntilItEnds) {
  Rig rig(3);
  vouch_across_a_cut(rig, {1, 2});
  rig.run(500ms);
  EXPECT_TRUE(rig.at(0).passed_over(kRegion).empty());
}

// The first of five is vouched for, and hands the region on to three others. Then it is gone too.
void vouch_and_move_on(Rig& rig) {
  rig.expects_loss = rig.idle = true;
  rig.prefer({0, 1, 2, 3, 4});
  rig.run(7s);
  for (const int node : {1, 2, 3, 4}) rig.kill(node);
  rig.run(2s);
  vouch(rig, 0);
  rig.prefer({5, 6, 7});
  rig.run(20s);
  ASSERT_EQ(rig.members(), (std::set{5, 6, 7}));
  rig.kill(0);
}

TEST(OldCopies, AQuorumThatAVouchLeftBehindAsksThePreferredNodesBeforeItElects) {
  for (const Duration slow_answers : {0ms, 800ms}) {
    Rig rig(8);
    vouch_and_move_on(rig);
    const auto leads = [&](int node) { return rig.at(node).leading(kRegion).has_value(); };
    const auto any_leads = [&] { return std::ranges::any_of(std::array{1, 2, 3, 4}, leads); };
    for (const int node : {5, 6, 7}) rig.pause(node);
    for (const int node : {1, 2, 3, 4}) rig.start(node);
    EXPECT_EQ(rig.run_until(any_leads, slow_answers), slow_answers);
    for (const int node : {5, 6, 7}) rig.resume(node);
    EXPECT_EQ(rig.run_until(any_leads, 3s), 3s);
    EXPECT_FALSE(has_alarm(rig));
  }
}

TEST(OldCopies, SuchAQuorumThatLedUnderAnOldClusterFileHasWhatItChangedMergedBack) {
  for (const bool changes : {false, true}) {
    Rig rig(8);
    vouch_and_move_on(rig);
    rig.asleep = true;
    for (const int node : {1, 2, 3, 4}) {
      rig.old_files[node] = {NodeId{0}, NodeId{1}, NodeId{2}, NodeId{3}, NodeId{4}};
      rig.start(node);
    }
    rig.run(2s);
    ASSERT_EQ(leader_of(rig), 1);
    if (changes) rig.at(1).propose(kRegion, {{kFlag, Bytes{1}}}, rig.now());
    rig.run(2s);
    rig.old_files.clear();
    rig.prefer({5, 6, 7});
    rig.run(50ms);
    EXPECT_FALSE(rig.at(1).leading(kRegion));
    rig.asleep = rig.idle = false;
    rig.run(8s);
    EXPECT_EQ(served(rig).contains(kFlag), changes);
    EXPECT_TRUE(is_on_probation_since_a_vouch(rig));
  }
}

// The first of five is vouched for, commits a flag and stops. The rest return, and then get the cluster file.
void fence_the_nodes_that_a_vouch_gave_up(Rig& rig) {
  rig.expects_loss = rig.asleep = true;
  rig.run(7s);
  for (const int node : {1, 2, 3, 4}) rig.kill(node);
  rig.run(3s);
  vouch(rig, 0);
  rig.run(2s);
  rig.at(0).propose(kRegion, {{kFlag, Bytes{1}}}, rig.now());
  rig.run(2s);
  rig.kill(0);
  for (const int node : {1, 2, 3, 4}) rig.start(node);
  rig.run(2s);
  ASSERT_EQ(leader_of(rig), 1);
  rig.fence = Epoch{rig.epoch()};
  rig.prefer({0, 1, 2, 3, 4});
  const auto leads = [&](int node) { return rig.at(node).leading(kRegion).has_value(); };
  EXPECT_EQ(rig.run_until([&] { return std::ranges::any_of(std::array{1, 2, 3, 4}, leads); }, 5s), 5s);
  EXPECT_THAT(rig.status(1).trouble, HasSubstr("a vouch has restarted the region without this copy"));
}

TEST(OldCopies, ASecondVouchLiftsTheFenceAndOutranksTheFirst) {
  Rig rig(5);
  fence_the_nodes_that_a_vouch_gave_up(rig);
  vouch(rig, 1);
  rig.run(8s);
  EXPECT_GT(rig.at(leader_of(rig)).leading(kRegion), rig.fence);
  EXPECT_GT(doubt_of(rig), rig.fence);
  rig.asleep = false;
  rig.start(0);
  rig.run(8s);
  EXPECT_TRUE(served(rig).contains(kFlag));
  EXPECT_TRUE(rig.has_replica(0));
}

TEST(OldCopies, ALossBeginsOneProbationHoweverManyMembersShowItAndALaterLossAnother) {
  Rig rig(5);
  restore_all_but_the_first(rig, [&] { commit_flag(rig); });
  expect_alarm_on_return_of_first(rig);
  const std::optional<Epoch> first = doubt_of(rig);
  renew_epochs(rig, 2);
  rig.run(5s);
  EXPECT_EQ(doubt_of(rig), first);

  restore_all_but(0, rig, [&] {
    rig.put({Table::kFlag, 2}, Bytes{2});
    rig.run(4s);
  });
  rig.run(1s);
  rig.start(0);
  rig.run(8s);
  EXPECT_GT(doubt_of(rig), first);
}

TEST(OldCopies, UnderFormat5ALossRaisesTheLastReleasesAlarmWhichTheUpgradeEnds) {
  Rig rig(5);
  rig.is_upgraded = false;
  restore_all_but_the_first(rig, [&] { commit_flag(rig); });
  expect_alarm_on_return_of_first(rig);
  renew_epochs(rig, 1);
  EXPECT_TRUE(served(rig).contains({Table::kLoss}));
  const std::optional<Epoch> doubt = doubt_of(rig);
  rig.is_upgraded = true;
  renew_epochs(rig, 1);
  EXPECT_GT(doubt_of(rig), doubt);
  EXPECT_FALSE(served(rig).contains({Table::kLoss}));
  EXPECT_TRUE(has_alarm(rig));
}

TEST(OldCopies, AVouchStandsWhenTheLostMembersReturn) {
  Rig rig(3);
  rig.expects_loss = true;
  for (const int node : {1, 2}) rig.kill(node);
  rig.run(2s);
  vouch(rig, 0);
  rig.run(2s);
  commit_flag(rig);
  rig.start(1);
  rig.run(6s);
  rig.start(2);
  rig.run(6s);
  EXPECT_TRUE(served(rig).contains(kFlag));
  EXPECT_EQ(rig.members().size(), 3);
}

TEST(OldCopies, ThreeMembersSurviveARestartBeforeTheHeirOfARevokedOneRuns) {
  for (const int revoked : {0, 2}) {
    for (const int restarted : {1, 2 - revoked}) {
      SCOPED_TRACE(testing::Message() << revoked << " " << restarted);
      Rig rig(4, 1, 3);
      rig.kill(3);
      rig.prefer({0, 1, 2});
      commit_flag(rig);
      rig.kill(revoked);
      rig.revoked = {revoked};
      rig.prefer({2 - revoked, 1, 3});
      rig.run(500ms);
      rig.kill(restarted);
      rig.start(restarted);
      rig.run(2s);
      ASSERT_TRUE(rig.leader());
      rig.start(3);
      rig.run(4s);
      EXPECT_EQ(rig.members(), (std::set{2 - revoked, 1, 3}));
      EXPECT_TRUE(served(rig).contains(kFlag));
      EXPECT_FALSE(has_alarm(rig));
    }
  }
}

// XO9, of the known issues. It passes only for as long as its inner check fails.
TEST(OpenBugs, ThreeMembersSurviveARestartAtTheMomentThatOneIsRevoked) {
  Rig rig(3);
  for (const int node : {1, 2}) rig.kill(node);
  rig.revoked = {2};
  rig.prefer({0, 1});
  rig.start(1);
  rig.run(10s);
  const bool is_led = rig.leader().has_value();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_led), "is_led");
}

TEST(OldCopies, ARevokedMemberGivesUpItsSeatAtOnceAndIsRememberedForItsLease) {
  for (const int revoked : {0, 2}) {
    Rig rig(4, 1, 3);
    rig.prefer({0, 1, 2});
    rig.run(4s);
    rig.isolate(revoked);
    rig.revoked = {revoked};
    const int leader = revoked == 0 ? 1 : 0;
    rig.prefer({leader, leader + 1, 3});
    rig.run(kAloneFor);
    EXPECT_EQ(rig.at(leader).passed_over(kRegion), std::vector<NodeId>(revoked == 0 ? 1 : 0, NodeId{0}))
        << "only a leader has a lease";
    rig.run(1s - kAloneFor);
    EXPECT_EQ(rig.members(), (std::set{leader, leader + 1, 3}));
    EXPECT_TRUE(rig.at(leader).passed_over(kRegion).empty());
  }
}

}  // namespace
}  // namespace harborline::replica
