#include <gtest/gtest.h>

#include "tests/host/row_net.h"

namespace harborline::host {
namespace {

record::Rows flagged(std::uint64_t first, std::uint64_t count = 1) {
  record::Rows rows;
  for (std::uint64_t vehicle = first; vehicle < first + count; ++vehicle)
    rows[VehicleId{vehicle}] = record::Row({{.key = {1}, .firmness = record::Firmness::kOpen}});
  return rows;
}

TEST(RowExchange, AChangeReachesEveryNodeInAFewSteps) {
  for (const std::size_t count : {2, 3, 12, 120}) {
    RowNet net(count);
    net.nodes[1].exchange.add(flagged(7), {});
    EXPECT_LE(net.run_until_level(1s), 10ms) << count;
    EXPECT_EQ(net.nodes[0].rows->find(VehicleId{7}).open_count(), 1U);
  }
}

TEST(RowExchange, ItGetsPastTwoZonesOfThreeThatAreAway) {
  RowNet net(12);
  for (std::size_t node = 0; node < 12; ++node) net.nodes[node].is_cut_off = node % 3 != 0;
  net.nodes[0].exchange.add(flagged(7), {});
  EXPECT_LT(net.run_until_level(20s), 20s);
}

TEST(RowExchange, BothSidesOfACutEndWithTheRowsOfBoth) {
  RowNet net(5);
  net.nodes[0].is_cut_off = true;
  net.nodes[0].exchange.add(flagged(1), {});
  net.nodes[3].exchange.add(flagged(2), {});
  net.run_for(3s);
  net.nodes[0].is_cut_off = false;
  EXPECT_LT(net.run_until_level(5s), 2s);
  for (const RowNet::Node& node : net.nodes) EXPECT_EQ(node.exchange.summary().count, 2U);
}

TEST(RowExchange, ABlankNodeKnowsThatItIsFillingUntilTheLastPage) {
  RowNet net(3);
  for (std::size_t node = 1; node < 3; ++node) net.nodes[node].rows->merge(flagged(0, 40'000));
  for (; !net.is_level(); net.run_for(10ms))
    ASSERT_EQ(net.nodes[0].rows->is_filling(), net.nodes[0].exchange.summary().count > 0);
  EXPECT_FALSE(net.nodes[0].rows->is_filling());
}

TEST(RowExchange, ABlankNodeIsFilledAtABoundedRateAndLevelNodesSayNextToNothing) {
  RowNet net(5);
  for (std::size_t node = 1; node < 5; ++node) net.nodes[node].rows->merge(flagged(0, 40'000));
  const auto take_bytes_sent = [&] {
    std::size_t bytes = 0;
    for (RowNet::Node& node : net.nodes) bytes += std::exchange(node.bytes_sent, 0);
    return bytes;
  };
  while (!net.is_level()) {
    ASSERT_LT(net.now, Instant{1h} + 10s);
    net.run_for(1s);
    EXPECT_LT(take_bytes_sent(), 600'000U);
  }
  net.run_for(1s);
  take_bytes_sent();
  net.run_for(1s);
  EXPECT_LT(take_bytes_sent(), 100U);
}

TEST(RowExchange, AnOfferIsConfirmedOnlyOnceItIsStored) {
  RowNet net(3);
  RowNet::Node& node = net.nodes[0];
  node.disk_works = false;
  node.exchange.take({}, {flagged(7)}, net.now);
  net.run_for(1s);
  EXPECT_TRUE(node.replies.empty());
  node.exchange.answer({}, {});
  EXPECT_EQ(std::get<RowsReply>(node.replies.at(0).body).unstored, std::vector{VehicleId{7}});
  net.run_for(5s);
  EXPECT_TRUE(std::holds_alternative<Failed>(node.replies.at(1).body));

  node.disk_works = true;
  node.exchange.take({}, {flagged(8)}, net.now);
  net.run_for(10ms);
  EXPECT_TRUE(std::holds_alternative<Done>(node.replies.at(2).body));
  EXPECT_TRUE(net.is_level());
}

}  // namespace
}  // namespace harborline::host
