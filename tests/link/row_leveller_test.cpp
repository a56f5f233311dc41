#include "link/row_leveller.h"

#include <gtest/gtest.h>

#include <random>

#include "base/contains.h"
#include "base/replace_file.h"
#include "tests/cluster/sample.h"

namespace harborline::link {
namespace {

using enum record::Firmness;
constexpr VehicleId kLiar{7};

record::Rows flagged(record::Firmness firmness, VehicleId vehicle = kLiar) {
  return {{vehicle, record::Row({{{1}, firmness}})}};
}

// Six nodes in two zones, which pass nothing on to each other.
class Levelling : public testing::Test {
 protected:
  Levelling() {
    const wire::SecretKey key = cluster::sample_key(99);
    replace_file(directory_.cluster_path(), {}, Readers::kAll);
    directory_.write_operator_key({key, cluster_.authority});
    cluster_.operators = {{"ann", key.public_key()}};
    for (cluster::Node& node : cluster_.nodes) {
      node.zone = raw(node.id) < 3 ? "north" : "south";
      nodes_[node.id];
    }
  }

  RowLeveller::Statuses statuses() const {
    RowLeveller::Statuses all;
    for (const auto& [node, table] : nodes_) all[node].rows = {table.digest(), table.size(), true};
    return all;
  }

  RowLeveller::Ask ask() {
    return [this](const std::vector<NodeId>& nodes, const host::RequestBody& question) {
      std::map<NodeId, host::OperatorReply> replies;
      for (const NodeId node : nodes) {
        if (contains(stalled_, node)) continue;
        record::RowTable& table = nodes_.at(node);
        if (const auto* offer = std::get_if<host::OfferRows>(&question)) {
          table.merge(offer->rows);
          replies[node].body = host::Done{};
          continue;
        }
        const auto& [hashes, first] = std::get<host::AskRows>(question);
        record::Page page = table.page(hashes, first, 2000);
        replies[node].body = host::RowsReply{std::move(page.rows), page.next, table.hashes()};
      }
      return replies;
    };
  }

  LevelRows level() { return RowLeveller(directory_).level(statuses(), cluster_, ask(), {}); }
  void wipe_nodes() {
    for (auto& [node, table] : nodes_) table = {};
  }

  ScratchFolder scratch_;
  cluster::Directory directory_{scratch_.path()};
  cluster::Cluster cluster_ = cluster::sample_cluster(6);
  std::map<NodeId, record::RowTable> nodes_;
  std::vector<NodeId> stalled_;
};

TEST_F(Levelling, GivesEveryNodeWhatAnyHadThoughThatTakesManyPages) {
  std::mt19937_64 random(1);
  record::RowTable all;
  for (int count = 0; count < 9000; ++count) {
    const record::Rows rows = flagged(count % 2 == 0 ? kOpen : kHeld, VehicleId{random() % 5000});
    nodes_.at(static_cast<NodeId>(random() % 5)).merge(rows);
    all.merge(rows);
  }
  const LevelRows result = level();
  EXPECT_TRUE(result.rows == all.all() && result.unspread.empty() && result.not_level.empty());
  for (const auto& [node, table] : nodes_) EXPECT_EQ(table.digest(), all.digest());
}

TEST_F(Levelling, AnyContactOfALaterCommandOffersWhatTheDirectoryHasKept) {
  nodes_.at(NodeId{4}).merge(flagged(kOpen));
  RowLeveller(directory_).touch(statuses(), cluster_, ask());
  wipe_nodes();
  RowLeveller(directory_).touch(statuses(), cluster_, ask());
  EXPECT_EQ(nodes_.at(NodeId{0}).all(), flagged(kOpen));
}

TEST_F(Levelling, ACommandThatEndsLastUndoesNothingThatAnotherHasKept) {
  RowLeveller slow(directory_);
  slow.learn({}, cluster_);
  RowLeveller(directory_).learn(flagged(kConfirmed), cluster_);
  slow.learn(flagged(kOpen), cluster_);
  EXPECT_EQ(level().rows, flagged(kConfirmed));
}

TEST_F(Levelling, ANewClusterInTheSameDirectoryGetsNoRowOfTheOld) {
  RowLeveller(directory_).learn(flagged(kOpen), cluster_);
  directory_.write_operator_key({cluster::sample_key(99), wire::SigningKey({8}).public_key()});
  EXPECT_TRUE(level().rows.empty());
}

TEST_F(Levelling, AViewerNeitherKeepsNorOffersAndSeesWhatIsNotSpread) {
  cluster_.operators.front().role = cluster::Role::kViewer;
  for (const int node : {0, 1, 2, 3}) nodes_.at(static_cast<NodeId>(node)).merge(flagged(kOpen));
  EXPECT_EQ(level().unspread, std::set{kLiar});
  EXPECT_EQ(nodes_.at(NodeId{5}).size(), 0);
  nodes_.at(NodeId{4}).merge(flagged(kOpen));
  EXPECT_TRUE(level().unspread.empty());
  EXPECT_FALSE(exists(directory_.rows_path()));
}

TEST_F(Levelling, ANodeThatStallsIsNamedAndHoldsUpNoOther) {
  nodes_.at(NodeId{5}).merge(flagged(kOpen));
  stalled_ = {NodeId{0}};
  EXPECT_EQ(level().not_level, stalled_);
  EXPECT_EQ(nodes_.at(NodeId{1}).all(), flagged(kOpen));
}

}  // namespace
}  // namespace harborline::link
