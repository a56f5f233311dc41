// What a cluster's nodes say of it, put together.
#pragma once

#include "link/operator_client.h"

namespace harborline::admin {

struct NodeView {
  cluster::Node node;
  std::optional<host::StatusReply> status;
  std::string silence;  // Why there is no status.

  std::string_view state() const;  // One of the runbook's words, such as "up" or "silent".
};

struct RegionView {
  std::optional<NodeId> leader;     // Only one that serves with trust.
  bool serves_nobody = false;       // Its vehicles report, and take none of that leader's scenes.
  bool is_between_leaders = false;  // None serves, but a majority that has recovered is in touch.
  Epoch epoch{};
  std::vector<NodeId> replicas;  // The leader first.
  std::vector<NodeId> working;   // Those of the replicas that answered, and are in touch with the leader.
  std::vector<NodeId> joining;   // The leader is making these members, and needs a quorum with them too.
  std::vector<std::pair<NodeId, NodeId>> cuts;  // Working replicas that don't both hear each other.
  // The members once the cluster file is carried out, as far as nodes answer, and those that would work then.
  std::vector<NodeId> destined;
  std::vector<NodeId> destined_working;
  std::vector<std::string> troubles;

  bool is_served() const { return leader && !serves_nobody; }
  bool is_whole() const { return leader && working.size() == replicas.size() && cuts.empty(); }
  // Among the present members, and among the destined ones. It is true of a node that is neither.
  bool has_quorum_without(NodeId node) const;
};

struct Survey {
  std::shared_ptr<const cluster::Cluster> cluster;
  std::vector<NodeView> nodes;  // Those that are not revoked.
  std::vector<RegionView> regions;
  WallTime taken;
  bool shut_out = false;  // The nodes refuse this operator's key, so their silence says nothing of them.
  // Whoever shows the makes fills these in: the directory's own enrolments, and the recent stored flags.
  std::map<VehicleId, cluster::Enrolment> unpublished{};
  std::vector<FlagRecord> flags{};

  std::size_t regions_served() const;
  // Whatever vehicles make of their scenes, so that no vehicle can hold up an operator's command.
  bool all_led() const;
  // Every region is whole, and on just the nodes that the cluster file gives it, so any one node may stop.
  bool is_settled() const;
};

// `statuses` lacks the nodes that did not answer. They were first asked `asking_for` ago. No I/O.
Survey survey_of(std::shared_ptr<const cluster::Cluster> cluster,
                 std::map<NodeId, host::StatusReply> statuses, Duration asking_for = {});

// Asks every node, and waits about a second for those that are silent, and as long for links between them
// and for regions that are between leaders.
Survey take_survey(link::OperatorClient& client);

// Surveys until `is_done` or the time is up, and returns the last.
Survey survey_until(link::OperatorClient& client, Duration timeout,
                    const std::function<bool(const Survey&)>& is_done);

}  // namespace harborline::admin
