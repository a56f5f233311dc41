#include "admin/upgrade.h"

#include "tests/cluster/sample.h"

namespace harborline::admin {
namespace {

TEST(Restart, TakesNodesOfOneZoneThatShareNoRegion) {
  std::vector<cluster::Node> waiting = cluster::sample_cluster(6).nodes;
  waiting[4].zone = "north";
  const Survey survey{
      .regions = {{.replicas = {NodeId{0}, NodeId{1}}}, {.replicas = {NodeId{1}, NodeId{3}, NodeId{2}}}}};
  std::string names;
  for (const cluster::Node& node : next_to_restart(survey, waiting)) names += node.name;
  EXPECT_EQ(names, "n0n2n5");
}

}  // namespace
}  // namespace harborline::admin
