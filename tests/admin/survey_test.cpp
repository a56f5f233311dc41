#include "admin/survey.h"

#include <gmock/gmock.h>

#include "admin/advice.h"
#include "admin/survey_text.h"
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
    for (const RegionId region : {RegionId{0}, RegionId{1}}) {
      status.replicas.push_back({{region, Epoch{epoch}, {}, {NodeId{0}, NodeId{1}, NodeId{2}}}, role});
      if (role == Role::kLeader) status.serving.push_back(region);
    }
  }

  Survey survey() const { return survey_of(std::make_shared<cluster::Cluster>(listing), statuses); }

  cluster::Cluster listing = cluster::sample_cluster(3);
  std::map<NodeId, host::StatusReply> statuses;
};

TEST_F(SurveyTest, IsSettledOnlyWhileEveryReplicaCounts) {
  EXPECT_TRUE(survey().is_settled());
  says(2, Role::kRecovering, 1);
  EXPECT_TRUE(survey().all_served());
  EXPECT_FALSE(survey().is_settled());
}

TEST_F(SurveyTest, IsNotSettledWhileADrainedNodeHasAReplica) {
  listing = cluster::sample_cluster(4);
  listing.nodes[2].standing = cluster::Standing::kDrained;
  listing.place_regions();
  EXPECT_FALSE(survey().is_settled());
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

TEST_F(SurveyTest, ShowsEachClocksOffsetAndWarnsOfThoseThatAreWrong) {
  statuses[NodeId{0}].clock_offset = 40ms;
  EXPECT_THAT(status_text(survey()), testing::AllOf(HasSubstr("clock offset"), HasSubstr(" 40 ms")));
  EXPECT_EQ(troubles_text(survey()), "");
  statuses[NodeId{1}].clock_offset = -2500ms;
  statuses[NodeId{2}].clock_offset = 300ms;
  EXPECT_THAT(status_text(survey()), HasSubstr("Wrong clock on n1 (2.5 s fast), n2 (0.3 s slow)\n"));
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
