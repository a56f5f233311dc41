// With most of the panel, a bare majority restarts a region, and a vouch outlasts the members that it gave
// up.
#include "replica/panel.h"

#include <gmock/gmock.h>

#include <numeric>

#include "base/codec.h"
#include "base/contains.h"
#include "replica/timing.h"
#include "tests/replica/rig.h"

namespace harborline::replica {
namespace {

using testing::HasSubstr;

constexpr Key kFlag{Table::kFlag, 1};
constexpr Duration kRestartWithin = kAwaitMembers + 1s;

// Its first five nodes are the members, unless it is told otherwise.
class City : public Rig {
 public:
  explicit City(int nodes, int members = kMembers) : Rig(nodes, 1, members), nodes_(nodes) {
    std::vector<int> first(members);
    std::iota(first.begin(), first.end(), 0);
    prefer(first);
    seat_panel();
  }

  void start_all(const std::vector<int>& nodes) {
    for (const int node : nodes) start(node);
  }
  void black_out() {
    for (int node = 0; node < nodes_; ++node) cut_power(node);
  }
  void start_all_but(const std::vector<int>& off) {
    for (int node = 0; node < nodes_; ++node) {
      if (!contains(off, node)) start(node);
    }
  }
  void commit_flag() {
    put(kFlag, Bytes{1});
    run(200ms);
  }
  void vouch(int node, bool is_forced = false) {
    at(node).vouch(kRegion, "ada", "flooded", {now()}, is_forced);
  }

  std::optional<int> any_leader() {
    for (int node = 0; node < nodes_; ++node) {
      if (is_up(node) && at(node).leading(kRegion)) return node;
    }
    return std::nullopt;
  }
  bool is_led_within(Duration limit) {
    return run_until([this] { return leader().has_value(); }, limit) < limit;
  }
  bool stays_unled() {
    return run_until([this] { return any_leader().has_value(); }, 15s) == 15s;
  }
  const State& served() { return at(leader().value()).state(kRegion); }
  bool is_on_probation() { return served().contains(kDoubtKey); }
  bool gives_weight(int node) { return !at(node).latest_restart(kRegion).awaits_panel; }
  pb::Header header(int node) { return read_header(disk(node).value().header).value(); }
  std::uint32_t last_epoch() { return header(leader().value()).lineage().charter().last_epoch(); }
  void renew_epochs(std::uint32_t count) {
    for (; count > 0; --count) {
      at(leader().value()).renew_epoch(kRegion, now());
      ASSERT_TRUE(is_led_within(1s));
      run(20ms);
    }
  }

 private:
  int nodes_;
};

TEST(Panel, IsSpreadOverTheZonesAndSparesAnyOneOfThree) {
  for (const int nodes : {6, 9, 12, 120}) {
    Layout layout;
    for (int node = 0; node < nodes; ++node) {
      layout.active.push_back(static_cast<NodeId>(node));
      layout.zones.push_back(1 + 3 * node / nodes);
    }
    const Panel panel = choose_panel(layout);
    EXPECT_EQ(panel.size(), std::min(nodes, 9));
    for (const int zone : {1, 2, 3}) {
      EXPECT_GE(std::ranges::count_if(panel, [&](NodeId node) { return layout.zone_of(node) != zone; }),
                most_of(panel));
    }
  }
  EXPECT_EQ(choose_panel({{NodeId{0}, NodeId{1}, NodeId{2}}}), Panel{});
}

TEST(Panel, AnyThreeMembersRestartARegionOnProbationAndLoseNothing) {
  for (int first = 0; first < 5; ++first) {
    for (int second = first + 1; second < 5; ++second) {
      City city(6);
      city.commit_flag();
      const std::uint32_t last_epoch = city.last_epoch();
      city.black_out();
      city.start_all_but({first, second});
      ASSERT_TRUE(city.is_led_within(kRestartWithin)) << first << second;
      EXPECT_TRUE(city.is_on_probation());
      EXPECT_TRUE(city.served().contains(kFlag));
      EXPECT_GT(city.epoch(), last_epoch);
      city.start_all({first, second});
      EXPECT_LT(city.run_until_led_by(0), 10s);
      EXPECT_EQ(city.restarts_by_majority.size(), 1);
      EXPECT_TRUE(city.set_aside.empty());
    }
  }
}

TEST(Panel, AMemberThatIsALittleLateSparesTheProbation) {
  City city(6);
  city.black_out();
  city.start_all_but({0, 1});
  city.run(kAwaitMembers - 200ms);
  EXPECT_THAT(city.status(2).trouble, HasSubstr("waits a moment for node 0, node 1"));
  city.start(1);
  ASSERT_TRUE(city.is_led_within(1s));
  EXPECT_FALSE(city.is_on_probation());
  EXPECT_EQ(city.epoch(), 2);
}

TEST(Panel, MembersThatNeverStoppedRestartItWithOneThatDid) {
  for (const std::vector<int>& off : {std::vector{3, 4}, std::vector{0, 1}}) {
    for (const Duration stopped_for : {0s, 5s}) {
      City city(9);
      city.clients_complain = true;
      for (const int node : off) city.cut_power(node);
      city.cut_power(2);
      city.run(stopped_for);
      city.start(2);
      city.run(kServed);
      ASSERT_TRUE(city.is_led_within(kRestartWithin));
      EXPECT_TRUE(city.is_on_probation());
    }
  }
}

TEST(Panel, SoDoesACandidateWhoseQuorumHasGone) {
  City city(9);
  city.kill(0);
  city.run_until([&] { return city.status(1).role == Role::kCandidate; }, 1s);
  for (const int node : {2, 3}) city.cut_power(node);
  city.cut_power(4);
  city.start(4);
  city.start(2);
  EXPECT_TRUE(city.is_led_within(kLongestCandidacy + kRestartWithin));
}

TEST(Panel, ARosterThatHasShrunkRestartsWithAllButOneNode) {
  for (const int nodes : {4, 5, 6}) {
    for (int off = 0; off < nodes; ++off) {
      Rig rig(nodes);
      rig.seat_panel();
      for (int node = 0; node < nodes - 3; ++node) {
        rig.cut_power(node);
        rig.run(kAbsence + 5s);
      }
      ASSERT_EQ(rig.members().size(), 3);
      for (int node = 0; node < nodes; ++node) rig.cut_power(node);
      for (int node = 0; node < nodes; ++node) {
        if (node != off) rig.start(node);
      }
      EXPECT_LT(rig.run_until([&] { return rig.leader().has_value(); }, kRestartWithin), kRestartWithin)
          << nodes << " " << off;
    }
  }
}

// The change can't be published, so it is still open when the power fails.
TEST(Panel, AMajorityRestartsARegionWithTheNodeThatWasJoiningIt) {
  City city(6, 3);
  city.prefer({0, 1, 2, 3});
  const auto is_joining = [&] { return read(city.header(1).membership()).next.size() == 4; };
  ASSERT_LT(city.run_until([&] { return read(city.header(0).membership()).next.size() == 4; }, 20s), 20s);
  for (const int node : {2, 4, 5}) city.cut_power(node);
  city.run(500ms);
  ASSERT_TRUE(is_joining());
  for (const int node : {0, 1, 3}) city.cut_power(node);
  city.start_all_but({2});
  EXPECT_TRUE(city.is_led_within(kRestartWithin));
}

TEST(Panel, WithoutMostOfItAMajorityWaits) {
  City city(9);
  city.black_out();
  city.start_all({0, 1, 2, 5, 6});
  EXPECT_TRUE(city.stays_unled());
  EXPECT_THAT(city.status(0).trouble, HasSubstr("vouch"));
  city.start(7);
  EXPECT_TRUE(city.is_led_within(kRestartWithin));
}

TEST(Panel, ABlankMemberIsNoPartOfAMajority) {
  City city(9);
  city.black_out();
  city.disk(2).reset();
  city.start_all_but({0, 1});
  EXPECT_TRUE(city.stays_unled());
}

TEST(Panel, AnOrdinaryFailoverAndAMoveAskItNothing) {
  City city(9);
  city.run(3s);
  int questions = 0;
  city.on_send = [&](int, int, const Bytes& message) {
    questions += schema::parse<pb::Message>(message).value().has_question() ? 1 : 0;
  };
  city.kill(0);
  EXPECT_LT(city.run_until_led_by(1), 50ms);
  city.prefer({1, 2, 3, 4, 5});
  city.run(kAbsence + 5s);
  EXPECT_EQ(city.members(), (std::set{1, 2, 3, 4, 5}));
  EXPECT_EQ(questions, 0);
}

// Returns as soon as the leader has published the change.
void publish(City& city, Key key) {
  city.put(key, Bytes{1});
  const auto is_published = [&] {
    return city.served().contains(key) && city.at(city.leader().value()).has_published(kRegion);
  };
  ASSERT_LT(city.run_until(is_published, 1s), 1s);
}

void restart_with_old_disk(City& city, const std::optional<StoredReplica>& old_disk) {
  city.has_old_disk = true;
  city.black_out();
  city.disk(2) = old_disk;
  city.start_all_but({0, 1});
}

TEST(Panel, APublishedRecordOutlastsARestartByAMajorityWithAnOldDisk) {
  for (const Table table : {Table::kFlag, Table::kClearance, Table::kAccess}) {
    City city(9);
    const auto old_disk = city.disk(2);
    publish(city, {table, 1});
    restart_with_old_disk(city, old_disk);
    ASSERT_TRUE(city.is_led_within(kRestartWithin));
    EXPECT_TRUE(city.served().contains({table, 1}));
  }
}

TEST(Panel, IfNoneOfThatMajorityHasItTheRegionWaitsForAMemberThatDoes) {
  for (const Table table : {Table::kFlag, Table::kClearance, Table::kAccess}) {
    City city(9);
    const auto old_disk = city.disk(2);
    for (const int node : {3, 4}) city.cut_power(node);
    publish(city, {table, 1});
    restart_with_old_disk(city, old_disk);
    EXPECT_TRUE(city.stays_unled());
    EXPECT_THAT(city.status(3).trouble, HasSubstr("vouch"));
    city.start(0);
    ASSERT_TRUE(city.is_led_within(kRestartWithin));
    EXPECT_TRUE(city.served().contains({table, 1}));
  }
}

TEST(Panel, ASuccessorPublishesWhatItsLeaderCouldNot) {
  City city(9);
  const auto old_disk = city.disk(2);
  for (int node = 3; node < 9; ++node) city.cut_power(node);
  city.commit_flag();
  EXPECT_FALSE(city.at(0).has_published(kRegion));
  city.renew_epochs(1);
  city.start_all({5, 6});
  city.run(kSettling + 1s);
  EXPECT_TRUE(city.at(0).has_published(kRegion));
  restart_with_old_disk(city, old_disk);
  EXPECT_TRUE(city.stays_unled());
}

// The second has an old disk, and the others of the three that took the flag are away. So is the panel.
TEST(Panel, ACommitThatOnlyAnOldDiskHadMergesBackAndNoEpochBeginsTwice) {
  City city(9);
  city.has_old_disk = true;
  const auto old_disk = city.disk(2);
  for (int node = 3; node < 9; ++node) city.cut_power(node);
  city.renew_epochs(3);
  city.commit_flag();
  EXPECT_FALSE(city.at(0).has_published(kRegion));
  const std::uint32_t served = city.epoch();
  city.black_out();
  city.disk(2) = old_disk;
  city.start_all_but({0, 1});
  ASSERT_TRUE(city.is_led_within(kRestartWithin));
  EXPECT_GT(city.epoch(), served);
  EXPECT_TRUE(city.is_on_probation());
  EXPECT_FALSE(city.served().contains(kFlag));
  city.start(0);
  city.run(5s);
  EXPECT_TRUE(city.served().contains(kFlag));
}

TEST(Panel, TwoRestartsThatShareOnlyAnOldDiskBeginDifferentEpochs) {
  City city(9);
  city.has_old_disk = true;
  const auto old_disk = city.disk(2);
  city.black_out();
  city.start_all_but({3, 4});
  ASSERT_TRUE(city.is_led_within(kRestartWithin));
  const std::uint32_t first = city.epoch();
  city.black_out();
  city.disk(2) = old_disk;
  city.start_all_but({0, 1});
  ASSERT_TRUE(city.is_led_within(kRestartWithin));
  EXPECT_GT(city.epoch(), first);
}

// Returns the third's disk from before the region moved on without the last two members.
std::optional<StoredReplica> move_on_without_two(City& city) {
  std::optional<StoredReplica> old_disk = city.disk(2);
  for (const int node : {3, 4}) city.cut_power(node);
  city.prefer({0, 1, 5, 6, 7});
  city.run(kAbsence + 15s);
  EXPECT_EQ(city.members(), (std::set{0, 1, 5, 6, 7}));
  return old_disk;
}

// They hear none of the present members, and their cluster file is as old as their disks.
void return_as_former_majority(City& city, const std::optional<StoredReplica>& old_disk) {
  city.cut_power(2);
  city.disk(2) = old_disk;
  for (const int node : {2, 3, 4}) {
    city.old_files[node] = {NodeId{2}, NodeId{3}, NodeId{4}};
    for (const int member : {0, 1}) city.block(node, member);
    city.start(node);
  }
  const auto leads = [&](int node) { return city.at(node).leading(kRegion).has_value(); };
  EXPECT_EQ(city.run_until([&] { return std::ranges::any_of(std::array{2, 3, 4}, leads); }, 15s), 15s);
}

TEST(Panel, AMajorityOfAFormerRosterRestartsNothing) {
  City city(9);
  return_as_former_majority(city, move_on_without_two(city));
}

TEST(Panel, NorAfterEachOfItsDisksHasBeenReplacedInTurn) {
  City city(9);
  const auto old_disk = move_on_without_two(city);
  for (const int node : {0, 1, 5, 6, 7, 8}) {
    city.cut_power(node);
    city.disk(node).reset();
    city.start(node);
    city.run(kSettling + 1s);
    EXPECT_TRUE(city.header(node).marks().has_floor());
  }
  return_as_former_majority(city, old_disk);
}

TEST(Panel, OneBlankDiskOfItCountsAndASecondOnlyOnceItHasCaughtUp) {
  for (const int blanks : {1, 2}) {
    City city(9);
    city.black_out();
    for (int node = 5; node < 5 + blanks; ++node) city.disk(node).reset();
    city.start_all({2, 3, 4, 5, 6, 7});
    city.run(kPulse - 100ms);
    EXPECT_EQ(city.status(2).trouble.starts_with("waits a moment"), blanks == 1);
    EXPECT_TRUE(city.is_led_within(kSettling + kRestartWithin));
  }
}

TEST(Panel, ARosterKeepsItsSeatsWhileNeitherItNorTheWiderQuorumCanStoreAChange) {
  City city(9);
  for (const int node : {3, 4, 5, 6, 7}) city.cut_power(node);
  city.run(kAbsence + 5s);
  EXPECT_EQ(city.members(), (std::set{0, 1, 2, 3, 4}));
  EXPECT_THAT(city.status(0).trouble, HasSubstr("keeps its seat until more of node 3, node 4, node 5"));
  EXPECT_LT(city.longest_leaderless, 10ms);
  city.revoked = {3};
  city.run(5s);
  EXPECT_FALSE(city.members().contains(3));
}

TEST(Panel, ALeaderRenewsItsEpochsBeforeTheyRunOut) {
  City city(9);
  for (const int node : {3, 4}) city.cut_power(node);
  const std::uint32_t first_last = city.last_epoch();
  city.renew_epochs(first_last + 10);
  EXPECT_GT(city.last_epoch(), city.epoch());
}

TEST(Panel, ABareMajorityPassesItsLastEpochOnlyWithIt) {
  City city(9);
  for (const int node : {3, 4, 5, 6, 7, 8}) city.cut_power(node);
  city.renew_epochs(city.last_epoch() - city.epoch());
  city.at(0).renew_epoch(kRegion, city.now());
  EXPECT_TRUE(city.stays_unled());
  city.start_all({5, 6, 7});
  ASSERT_TRUE(city.is_led_within(1s));
  EXPECT_TRUE(city.is_on_probation());
}

TEST(Panel, AGrantCountsOnlyIfItWasAskedForOnceThePromisesStood) {
  Hearing hearing;
  const Panel panel{NodeId{0}, NodeId{1}, NodeId{2}, NodeId{3}};
  pb::Marks marks;
  marks.mutable_claim()->set_epoch(202);
  const Instant stood{1h};
  hearing.add(NodeId{0}, marks, stood - 1ms);
  hearing.add(NodeId{1}, marks, stood);
  hearing.add(NodeId{7}, marks, stood);
  pb::Marks rivals = marks;
  rivals.mutable_claim()->set_nonce(1);
  EXPECT_FALSE(raise(marks, rivals));
  hearing.add(NodeId{2}, rivals, stood);
  EXPECT_EQ(hearing.granting(panel, marks.claim(), stood), std::vector{NodeId{1}});
}

TEST(Panel, ARegionFollowsTheClusterFileToANewPanel) {
  Rig rig(14);
  rig.prefer({0, 1, 2, 3, 4});
  for (const std::vector<int>& active :
       {std::vector{0, 1, 2, 3, 4, 5, 6, 7, 8}, {0, 1, 2, 3, 4, 9, 10, 11, 12}}) {
    rig.layout.active.clear();
    for (const int node : active) rig.layout.active.push_back(static_cast<NodeId>(node));
    rig.prefer({0, 1, 2, 3, 4});
    EXPECT_TRUE(rig.status(0).lacks_charter);
    rig.run(2s);
    EXPECT_FALSE(rig.status(0).lacks_charter);
    for (const int node : {5, 6, 7, 8}) rig.cut_power(node);
  }
  for (int node = 0; node < 14; ++node) rig.cut_power(node);
  for (const int node : {2, 3, 4, 9, 10, 11}) rig.start(node);
  EXPECT_LT(rig.run_until([&] { return rig.leader().has_value(); }, kRestartWithin), kRestartWithin);
}

TEST(Panel, UnderFormat5ThereIsNoneAndTheUpgradeBringsIt) {
  for (const bool upgrades : {false, true}) {
    Rig rig(6);
    rig.is_upgraded = false;
    rig.seat_panel();
    rig.run(3s);
    EXPECT_FALSE(rig.disk(5).has_value());
    rig.is_upgraded = upgrades;
    rig.prefer({0, 1, 2, 3, 4, 5});
    rig.run(2s);
    for (int node = 0; node < 6; ++node) rig.cut_power(node);
    for (const int node : {0, 1, 2, 5}) rig.start(node);
    rig.run(10s);
    EXPECT_EQ(rig.leader().has_value(), upgrades);
  }
}

TEST(Panel, ARestartedQuorumGivesNoWeightUntilMostOfItHasAnswered) {
  City city(9);
  city.black_out();
  city.start_all({0, 1, 2, 3, 4});
  ASSERT_TRUE(city.is_led_within(kConsultFor + 400ms));
  EXPECT_FALSE(city.gives_weight(0));
  EXPECT_THAT(city.status(0).trouble, HasSubstr("start more of node 5, node 6, node 7, node 8"));
  city.kill(0);
  ASSERT_LT(city.run_until_led_by(1), 1s);
  EXPECT_FALSE(city.gives_weight(1)) << "a failover must not forget it";
  city.start_all({0, 5});
  city.run(kPulse);
  EXPECT_TRUE(city.gives_weight(city.leader().value()));
  EXPECT_FALSE(city.is_on_probation());
}

TEST(Panel, WithItOneAbsentNodeCostsNeitherWeightNorTime) {
  for (const int nodes : {4, 5, 6, 9}) {
    for (int absent = 0; absent < nodes; ++absent) {
      City city(nodes, std::min<int>(nodes, kMembers));
      city.black_out();
      city.start_all_but({absent});
      ASSERT_TRUE(city.is_led_within(200ms));
      EXPECT_TRUE(city.gives_weight(city.leader().value()));
      EXPECT_FALSE(city.is_on_probation());
    }
  }
}

TEST(Panel, OnFiveNodesTheSurvivorsOfAVouchRestartWithWeight) {
  City city(5);
  city.expects_loss = true;
  for (const int node : {2, 3, 4}) city.cut_power(node);
  city.run(2s);
  city.vouch(0);
  city.run(3s);
  city.black_out();
  city.start_all({0, 1});
  ASSERT_TRUE(city.is_led_within(200ms));
  EXPECT_TRUE(city.gives_weight(city.leader().value()));
}

// Twelve nodes have a panel of nine, and its members are the first five nodes. All but one of them is lost.
void lose_four_members(City& city) {
  city.expects_loss = true;
  for (const int node : {1, 2, 3, 4}) city.cut_power(node);
  city.run(2s);
}

TEST(Panel, TheMembersThatAVouchGaveUpLeadNothingThoughTheyHearNoOtherMember) {
  City city(12);
  ASSERT_GE(std::ranges::count_if(choose_panel(city.layout), [](NodeId node) { return raw(node) >= 5; }), 5);
  lose_four_members(city);
  city.vouch(0);
  ASSERT_TRUE(city.is_led_within(2s));
  city.black_out();
  city.start_all_but({0});
  EXPECT_TRUE(city.stays_unled());
  EXPECT_THAT(city.status(1).trouble, HasSubstr("a vouch has restarted the region without this copy"));
  city.start(0);
  city.run(5s);
  EXPECT_EQ(city.members(), (std::set{0, 1, 2, 3, 4}));
}

TEST(Panel, AVouchLeapsOverThirtyRestartsByAMajorityThatItKnowsNothingOf) {
  City city(9);
  city.expects_loss = true;
  for (int restarts = 0; restarts < 30; ++restarts) {
    city.black_out();
    city.start_all_but({0, 1});
    ASSERT_TRUE(city.is_led_within(kRestartWithin));
    city.run(1s);
  }
  const std::uint32_t served = city.epoch();
  city.black_out();
  city.start(0);
  city.run(2s);
  city.vouch(0, true);
  city.run(3s);
  EXPECT_GT(raw(city.at(0).leading(kRegion).value()), served);
}

TEST(Panel, AVouchWaitsForMostOfItUnlessItIsForced) {
  City city(9);
  lose_four_members(city);
  city.vouch(0);
  EXPECT_TRUE(city.stays_unled());
  EXPECT_THAT(city.status(0).trouble, HasSubstr("--force"));
  city.vouch(0, true);
  EXPECT_TRUE(city.is_led_within(2s));
}

}  // namespace
}  // namespace harborline::replica
