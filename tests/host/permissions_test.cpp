#include "host/permissions.h"

#include "tests/cluster/sample.h"

namespace harborline::host {
namespace {

TEST(Permissions, EachRequestTakesItsRole) {
  using enum cluster::Role;
  cluster::Cluster cluster = cluster::sample_cluster(1);
  cluster.operators = {{"a", {1}, kAdministrator}, {"r", {2}, kReviewer}, {"v", {3}, kViewer}};
  const auto allowed = [&](const RequestBody& request) {
    std::string names = objection_to(request, {4}, cluster) ? "" : "a stranger";
    for (const cluster::Operator& each : cluster.operators)
      names += objection_to(request, each.key, cluster) ? "" : each.name;
    return names;
  };
  EXPECT_EQ(allowed(Subscribe{}), "arv");
  EXPECT_EQ(allowed(Subscribe{.reports = true}), "ar");
  EXPECT_EQ(allowed(ClearFlags{}), "ar");
  for (const RequestBody& request : std::vector<RequestBody>{AskRecords{}, Vouch{}, RestartNode{},
                                                             ClaimRestarts{}, ScrubFiles{}, OfferRows{}})
    EXPECT_EQ(allowed(request), "a");
  EXPECT_EQ(allowed(Erase{vehicle_id("one that the authority has not erased")}), "");
}

}  // namespace
}  // namespace harborline::host
