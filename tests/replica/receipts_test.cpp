#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "replica/receipt.h"
#include "tests/replica/rig.h"

namespace harborline::replica {
namespace {

class Receipts : public testing::TestWithParam<int> {
 protected:
  Registers& leader() {
    for (const int node : {1, 2}) {
      if (rig.at(node).leading(kRegion)) return rig.at(node);
    }
    return rig.at(0);
  }
  Bytes receipt_of(int node) { return rig.at(node).receipt(kRegion); }
  Bytes receipt() { return leader().receipt(kRegion); }
  void restart(bool from_copies) {
    for (int node = 0; node < 3; ++node) {
      rig.kill(node);
      if (from_copies) rig.disk(node) = copies.at(node);
    }
    for (int node = 0; node < 3; ++node) rig.start(node);
    rig.run(6s);
  }
  bool raises_the_alarm(const Bytes& kept) {
    leader().check_against(kRegion, kept, "ada", rig.now());
    rig.run(1s);
    return leader().state(kRegion).contains({Table::kLoss});
  }

  Rig rig{3};
  std::array<std::optional<StoredReplica>, 3> copies{rig.disk(0), rig.disk(1), rig.disk(2)};
};

TEST_P(Receipts, ShowNoLossAfterRestartsOrAtADeposedLeader) {
  const Bytes first = receipt();
  for (int count = 0; count <= GetParam(); ++count) restart(false);
  EXPECT_EQ(news_in(receipt(), first), ReceiptNews::kReplaces);
  EXPECT_EQ(news_in(first, receipt()), ReceiptNews::kNone);
  EXPECT_FALSE(raises_the_alarm(first));
}

// The lost history has reached a lower epoch than the new one, the same or a higher.
TEST_P(Receipts, ShowThatEveryDiskHasGoneBackUntilAnOperatorVouches) {
  rig.expects_loss = true;
  rig.run(1s);
  for (int count = 0; count < GetParam(); ++count) restart(false);
  const Bytes kept = receipt();
  restart(true);
  EXPECT_EQ(news_in(receipt(), kept), ReceiptNews::kShowsLoss);
  EXPECT_TRUE(raises_the_alarm(kept));
  EXPECT_EQ(news_in(receipt(), kept), ReceiptNews::kReplaces);
  leader().vouch(kRegion, "ada", "accepted", {rig.now(), {}});
  rig.run(1s);
  EXPECT_FALSE(raises_the_alarm(kept));
}

TEST_P(Receipts, ShowThatAVouchHasLostAFlagButNotThatItHasLostRounds) {
  const bool loses_flag = GetParam() % 2 == 1;
  const auto raise_flag = [this] {
    rig.put({Table::kFlag, rig.draw(1000)}, Bytes{1});
    rig.run(1s);
  };
  rig.expects_loss = true;
  if (GetParam() >= 2) raise_flag();
  rig.kill(0);
  rig.run(1s);
  if (loses_flag) raise_flag();
  const Bytes kept = receipt_of(rig.leader().value());
  for (const int node : {1, 2}) rig.kill(node);
  rig.start(0);
  rig.run(1s);
  rig.at(0).vouch(kRegion, "ada", "burnt", {rig.now(), {}});
  rig.run(3s);
  EXPECT_EQ(news_in(receipt_of(0), kept), loses_flag ? ReceiptNews::kShowsLoss : ReceiptNews::kReplaces);
}

// Expected to fail: journal/bugs/KH5-an-accepted-loss-alarms-again.md
TEST_P(Receipts, ShowNoLossOfAFlagThatAVouchHasKeptThoughTheLeaderHadChanged) {
  const bool leader_changes = GetParam() % 2 == 1;  // The control has one leader.
  const Key flag{GetParam() >= 2 ? Table::kClearance : Table::kFlag, 1};
  rig.expects_loss = true;
  rig.put(flag, Bytes{1});
  rig.run(1s);
  copies.at(0) = rig.disk(0);
  rig.run(1s);
  if (leader_changes) restart(false);
  const Bytes kept = receipt();
  ASSERT_FALSE(kept.empty());
  for (int node = 0; node < 3; ++node) rig.kill(node);
  rig.disk(0) = copies.at(0);
  rig.start(0);
  rig.run(1s);
  rig.at(0).vouch(kRegion, "ada", "burnt", {rig.now(), {}});
  rig.run(3s);
  ASSERT_FALSE(receipt_of(0).empty());
  ASSERT_TRUE(rig.at(0).state(kRegion).contains(flag));
  const ReceiptNews news = news_in(receipt_of(0), kept);
  if (leader_changes) {
    EXPECT_NONFATAL_FAILURE(EXPECT_EQ(news, ReceiptNews::kReplaces), "news");
  } else {
    EXPECT_EQ(news, ReceiptNews::kReplaces);
  }
}

INSTANTIATE_TEST_SUITE_P(Restarts, Receipts, testing::Range(0, 4));

}  // namespace
}  // namespace harborline::replica
