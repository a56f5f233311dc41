#include "admin/survey.h"

#include <gmock/gmock.h>

#include "admin/advice.h"
#include "admin/survey_text.h"
#include "admin/vouching.h"
#include "tests/cluster/sample.h"

namespace harborline::admin {
namespace {

using replica::Role;
using testing::HasSubstr;

class SurveyTest : public testing::Test {
 protected:
  // Both regions are on all three nodes, and the first leads them.
  SurveyTest() {
    for (const int node : {0, 1, 2}) says(node, node == 0 ? Role::kLeader : Role::kFollower, 1);
  }

  void says(int node, Role role, std::uint32_t epoch) {
    host::StatusReply& status = statuses[static_cast<NodeId>(node)] = {.cluster_version = 1};
    for (const int peer : {0, 1, 2, 3, 4}) status.heard_ago[static_cast<NodeId>(peer)] = 10ms;
    for (const RegionId region : {RegionId{0}, RegionId{1}}) {
      status.replicas.push_back({{region, Epoch{epoch}, {}, {NodeId{0}, NodeId{1}, NodeId{2}}}, role});
      if (role == Role::kLeader) status.serving.push_back(region);
    }
  }

  void add_member(int node) {
    for (auto& [id, status] : statuses) {
      for (replica::ReplicaStatus& replica : status.replicas)
        replica.route.members.push_back(static_cast<NodeId>(node));
    }
  }

  Survey survey() const { return survey_of(std::make_shared<cluster::Cluster>(listing), statuses); }

  cluster::Cluster listing = cluster::sample_cluster(3);
  std::map<NodeId, host::StatusReply> statuses;
};

TEST_F(SurveyTest, IsSettledOnlyWhileEveryReplicaCounts) {
  EXPECT_TRUE(survey().is_settled());
  says(2, Role::kRecovering, 1);
  EXPECT_TRUE(survey().all_led());
  EXPECT_FALSE(survey().is_settled());
}

TEST_F(SurveyTest, TellsAHandoverFromAnOutage) {
  EXPECT_FALSE(survey().regions[0].is_between_leaders);
  says(0, Role::kFollower, 2);
  says(1, Role::kCandidate, 1);
  EXPECT_TRUE(survey().regions[0].is_between_leaders);
  for (auto& [node, status] : statuses) status.heard_ago.clear();
  EXPECT_FALSE(survey().regions[0].is_between_leaders) << "they are cut apart";
  for (const int node : {0, 1, 2}) says(node, node == 1 ? Role::kCandidate : Role::kRecovering, 1);
  EXPECT_FALSE(survey().regions[0].is_between_leaders) << "all have restarted";
}

TEST_F(SurveyTest, AVouchIsAcrossACutIfAnotherNodeHearsAMemberThatItWouldGiveUp) {
  listing = cluster::sample_cluster(4);
  const Route route = statuses.at(NodeId{2}).replicas.front().route;
  statuses = {{NodeId{2}, {}}, {NodeId{3}, {}}};
  const auto sign = [&](Duration heard_by_spare, Duration heard_by_vouched) {
    statuses.at(NodeId{3}).heard_ago[NodeId{0}] = heard_by_spare;
    statuses.at(NodeId{2}).heard_ago[NodeId{0}] = heard_by_vouched;
    const Survey taken = survey();
    return sign_of_a_cut(taken, taken.nodes.at(2), route).value_or("");
  };
  EXPECT_THAT(sign(10ms, 5s), HasSubstr("n0 is running, since n3 hears it"));
  EXPECT_EQ(sign(2s, 5s), "") << "it has died";
  EXPECT_EQ(sign(10ms, 10ms), "") << "only the operator can't reach it, and it takes part in the vouch";
}

TEST_F(SurveyTest, IsNotSettledWhileADrainedNodeHasAReplica) {
  listing = cluster::sample_cluster(4);
  listing.nodes[2].standing = cluster::Standing::kDrained;
  listing.place_regions();
  EXPECT_FALSE(survey().is_settled());
}

TEST_F(SurveyTest, IsNotSettledUntilADrainedNodeHasLeftThoughAllThatAreWantedWork) {
  listing = cluster::sample_cluster(4);
  listing.nodes[3].standing = cluster::Standing::kDrained;
  listing.place_regions();
  ASSERT_TRUE(survey().is_settled());
  says(3, Role::kFollower, 1);
  EXPECT_FALSE(survey().is_settled());
  add_member(3);
  EXPECT_FALSE(survey().is_settled());
}

TEST_F(SurveyTest, AReplicaDoesNotWorkIfEitherItOrItsLeaderMissesTheOther) {
  for (const auto& [misser, missed] : {std::pair{NodeId{0}, NodeId{2}}, std::pair{NodeId{2}, NodeId{0}}}) {
    std::vector<NodeId>& waiting_on = statuses[misser].replicas[1].waiting_on;
    waiting_on = {missed};
    EXPECT_THAT(survey().regions[1].working, testing::ElementsAre(NodeId{0}, NodeId{1}));
    EXPECT_FALSE(survey().is_settled());
    waiting_on.clear();
  }
}

TEST_F(SurveyTest, NamesAReplicaThatHearsItsLeaderButIsNotHeard) {
  statuses[NodeId{0}].replicas[1].waiting_on = {NodeId{2}};
  EXPECT_THAT(troubles_text(survey()), HasSubstr("n2: its leader waits for it"));
}

TEST_F(SurveyTest, ARegionCanSpareANodeOnlyIfAMajorityOfItsMembersIsLeft) {
  const auto can_spare = [this](int node) {
    return survey().regions[0].has_quorum_without(static_cast<NodeId>(node));
  };
  EXPECT_TRUE(can_spare(0));
  listing = cluster::sample_cluster(5);
  statuses[NodeId{0}].replicas[0].waiting_on = {NodeId{3}};
  EXPECT_FALSE(can_spare(0)) << "a fourth is joining";

  for (const int node : {3, 4}) says(node, Role::kFollower, 1);
  for (const int node : {3, 4}) add_member(node);
  EXPECT_TRUE(can_spare(0));
  listing.nodes[4].standing = cluster::Standing::kRevoked;
  EXPECT_FALSE(can_spare(0)) << "one is out of touch, and one is revoked though it answers";
  EXPECT_TRUE(can_spare(3));
}

TEST_F(SurveyTest, ARegionCannotSpareANodeThatItWillNeedOnceADrainedOneHasLeft) {
  listing.nodes[0].standing = cluster::Standing::kDrained;
  listing.place_regions();
  EXPECT_FALSE(survey().regions[0].has_quorum_without(NodeId{1}));
  EXPECT_TRUE(survey().regions[0].has_quorum_without(NodeId{0}));
}

TEST_F(SurveyTest, ASilentNodeThatHasNoSeatDoesNotCountAgainstTheRest) {
  listing = cluster::sample_cluster(5);
  EXPECT_TRUE(survey().regions[0].has_quorum_without(NodeId{1}));
}

TEST_F(SurveyTest, FollowersThatDoNotBothHearEachOtherCannotSpareTheirLeader) {
  statuses[NodeId{2}].heard_ago[NodeId{1}] = 2s;
  EXPECT_FALSE(survey().is_settled());
  EXPECT_THAT(troubles_text(survey()), HasSubstr("n1: has no link with n2"));
  EXPECT_FALSE(survey().regions[0].has_quorum_without(NodeId{0}));
  EXPECT_TRUE(survey().regions[0].has_quorum_without(NodeId{1}));
}

TEST_F(SurveyTest, BelievesTheLeaderOfTheHigherEpoch) {
  says(2, Role::kLeader, 2);
  EXPECT_EQ(survey().regions[0].leader, NodeId{2});
  EXPECT_EQ(survey().regions[0].replicas.front(), NodeId{2});
}

TEST_F(SurveyTest, NamesNoLeaderWhenItServesWithoutTrust) {
  statuses[NodeId{0}].serving.clear();
  EXPECT_EQ(survey().regions[0].leader, std::nullopt);
}

TEST_F(SurveyTest, NamesTheNodesToStartWhenNoneAnswers) {
  statuses.clear();
  EXPECT_EQ(survey().regions[0].replicas.size(), 3);
  EXPECT_EQ(survey().regions[0].troubles.size(), 1);
}

TEST_F(SurveyTest, ANodeWithAFullDiskIsNotUpThoughItHasNoReplicaLeft) {
  statuses[NodeId{2}] = {.disk_failure = "No space left on device"};
  const Survey taken = survey();
  EXPECT_EQ(taken.nodes[2].state(), "out");
  EXPECT_THAT(advice_on(taken, taken.nodes[2]).value().what, HasSubstr("No space left"));
  EXPECT_EQ(advice_on(taken, taken.nodes[1]), std::nullopt);
}

TEST_F(SurveyTest, ADeadNodeHasBeenSilentSinceAnyPeerLastHeardIt) {
  statuses.erase(NodeId{2});
  statuses[NodeId{0}].heard_ago[NodeId{2}] = 12s;
  statuses[NodeId{1}].heard_ago[NodeId{2}] = 300s;
  const Survey taken = survey();
  const Advice advice = advice_on(taken, taken.nodes[2]).value();
  EXPECT_THAT(advice.what, HasSubstr("12 s ago"));
  EXPECT_THAT(advice.next, HasSubstr("no spare"));
}

TEST_F(SurveyTest, ALostRecordRaisesAnAlarmThatNamesItsVehicleThoughAllIsServed) {
  listing.vehicles[vehicle_id("bus-7")] = {.name = "bus-7"};
  statuses[NodeId{0}].rollbacks = {{.region = RegionId{1}, .behind = {vehicle_id("bus-7")}}};
  EXPECT_TRUE(alarms_of(survey(), RegionId{0}).empty());
  EXPECT_THAT(status_text(survey()),
              testing::AllOf(HasSubstr("ALARM from r1: records were lost"), HasSubstr("bus-7")));
}

TEST_F(SurveyTest, ThatAlarmNamesEveryVehicleThatMustBeRestored) {
  host::Rollback& rollback = statuses[NodeId{0}].rollbacks.emplace_back(host::Rollback{RegionId{1}});
  std::vector<std::string> names;
  for (int bus = 100; bus < 140; ++bus) {
    const std::string& name = names.emplace_back("bus-" + std::to_string(bus));
    listing.vehicles[vehicle_id(name)] = {.name = name};
    rollback.behind.push_back(vehicle_id(name));
  }
  for (const std::string& name : names) {
    EXPECT_THAT(status_text(survey()), HasSubstr(name));
    EXPECT_THAT(status_json(survey()), HasSubstr(name));
  }
}

TEST_F(SurveyTest, ShowsEachClocksOffsetAndWarnsOfThoseThatAreWrong) {
  statuses[NodeId{0}].clock_offset = 40ms;
  EXPECT_THAT(status_text(survey()), testing::AllOf(HasSubstr("clock offset"), HasSubstr(" 40 ms")));
  EXPECT_EQ(troubles_text(survey()), "");
  statuses[NodeId{1}].clock_offset = -2500ms;
  statuses[NodeId{2}].clock_offset = 300ms;
  EXPECT_THAT(status_text(survey()), HasSubstr("Wrong clock on n1 (2.5 s fast), n2 (0.3 s slow)\n"));
}

TEST_F(SurveyTest, NamesANodeThatIsUpAndHasNotBeenGivenItsSeat) {
  listing = cluster::sample_cluster(5);
  for (const int node : {3, 4}) statuses[static_cast<NodeId>(node)] = {.cluster_version = 1};
  ASSERT_FALSE(survey().is_settled());
  EXPECT_THAT(troubles_text(survey()), HasSubstr("No seat yet for n3, n4"));
}

TEST_F(SurveyTest, PromisesASpareOnlyWhileOneAnswers) {
  listing = cluster::sample_cluster(4);
  statuses.erase(NodeId{2});
  EXPECT_THAT(advice_on(survey(), survey().nodes[2]).value().next, HasSubstr("no spare"));
  statuses[NodeId{3}] = {};
  EXPECT_THAT(advice_on(survey(), survey().nodes[2]).value().next, HasSubstr("a spare node takes its place"));
}

}  // namespace
}  // namespace harborline::admin
