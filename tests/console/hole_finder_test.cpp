#include "console/hole_finder.h"

#include <gtest/gtest.h>

namespace harborline::console {
namespace {

// One region and three nodes, surveyed each second.
class Holes : public testing::Test {
 protected:
  struct Node {
    int epoch = 0;  // In which it leads, if it does.
    bool answers = true;
    bool feeds = true;
    Instant started;
    std::uint64_t unsent_reports = 0;
  };

  Holes() {
    nodes[0].epoch = 1;
    survey_until(3);
  }

  static WallTime at(double second) { return from_unix_seconds(second); }

  void survey_until(int end) {
    for (; next <= end; ++next) {
      finder.begin_survey(at(next));
      std::map<NodeId, host::StatusReply> answers;
      for (std::size_t index = 0; index < nodes.size(); ++index) {
        const Node& node = nodes.at(index);
        const auto id = static_cast<NodeId>(index);
        if (!node.answers) continue;
        if (node.feeds) finder.on_progress(id, {.started = node.started, .reports = node.unsent_reports});
        answers[id].starts = {node.started};
        if (node.epoch == 0) continue;
        answers[id].serving = {RegionId{0}};
        replica::ReplicaStatus& copy = answers[id].replicas.emplace_back();
        copy.route.region = RegionId{0};
        copy.route.epoch = static_cast<Epoch>(node.epoch);
        copy.role = replica::Role::kLeader;
      }
      finder.end_survey(answers, 1, at(next + 0.01));
      const HoleFinder::Findings found = finder.take();
      holes.insert(holes.end(), found.holes.begin(), found.holes.end());
      for (const incidents::Hole& gone : found.withdrawn) {
        std::erase_if(holes, [&](const incidents::Hole& hole) {
          return hole.cause == gone.cause && hole.span.from >= gone.span.from && hole.span.to <= gone.span.to;
        });
      }
    }
  }

  bool is_hole(double second) const {
    return std::ranges::any_of(holes, [=](const incidents::Hole& hole) { return hole.span.has(at(second)); });
  }

  std::array<Node, 3> nodes;
  int next = 0;
  HoleFinder finder;
  std::vector<incidents::Hole> holes;
};

TEST_F(Holes, ASilenceAndAHandoverThatLoseNothingAreNone) {
  nodes[0].answers = false;
  survey_until(6);
  nodes[1].epoch = 2;
  survey_until(9);
  EXPECT_TRUE(is_hole(3.5));
  nodes[0] = {};
  survey_until(10);
  EXPECT_TRUE(holes.empty());
}

TEST_F(Holes, AnAnswerWithNoCountProvesNothing) {
  nodes[0].feeds = false;
  survey_until(9);
  EXPECT_TRUE(is_hole(3.5) && is_hole(8.5));
  EXPECT_FALSE(is_hole(2.5));
}

TEST_F(Holes, LostReportsMayBeOfAnyTimeSinceTheLastCount) {
  nodes[0].answers = false;
  survey_until(8);
  nodes[0] = {.epoch = 1, .unsent_reports = 1};
  survey_until(12);
  EXPECT_TRUE(is_hole(3.5) && is_hole(8.5));
  EXPECT_FALSE(is_hole(9.5));
}

TEST_F(Holes, ALeaderThatRestartedBetweenTwoSurveysCountsForNothingSinceTheFirst) {
  next = 20;
  nodes[0] = {.started = Instant{15s}};
  nodes[1].epoch = 2;
  survey_until(25);
  EXPECT_TRUE(is_hole(3.5) && is_hole(19.5));
  EXPECT_FALSE(is_hole(21));
}

TEST_F(Holes, WhatACutOffLeaderTookIsOfTheTimeOfTheCut) {
  nodes[0].answers = false;
  nodes[1].epoch = 2;
  survey_until(12);
  nodes[0] = {.unsent_reports = 6};
  survey_until(15);
  EXPECT_TRUE(is_hole(3.5) && is_hole(4.5));
  EXPECT_FALSE(is_hole(12.5));
}

TEST_F(Holes, AnEpochThatNoSurveySawIsOne) {
  nodes[0].epoch = 3;
  survey_until(6);
  EXPECT_TRUE(is_hole(3.5));
}

}  // namespace
}  // namespace harborline::console
