#include "link/outbox.h"

#include <gtest/gtest.h>

#include <random>

namespace harborline::link {
namespace {

using host::Delivery;

class OutboxTest : public testing::Test {
 protected:
  void add(int region, const Bytes& body, Delivery delivery = Delivery::kOrdered) {
    outbox.add({MessageKind::kPayload, static_cast<RegionId>(region), body}, delivery, now);
  }
  // Returns how many bytes left.
  std::size_t pass_one() {
    const auto piece = outbox.take(now);
    if (!piece) return 0;
    EXPECT_TRUE(joiner.add(*piece, [this](const Message& whole) {
      heard[raw(whole.region)].emplace_back(whole.body.begin(), whole.body.end());
    }));
    return piece->body.size();
  }

  Outbox outbox;
  Joiner joiner;
  Instant now{1h};
  std::map<int, std::vector<Bytes>> heard;
};

TEST_F(OutboxTest, EachRegionsMessagesArriveWholeAndInOrder) {
  std::mt19937 random(1);
  std::map<int, std::vector<Bytes>> sent;
  for (int count = 0; count < 500; ++count) {
    const int region = static_cast<int>(random() % 5);
    const std::size_t size = random() % 4 * Outbox::kPieceBytes + random() % 3;
    add(region, sent[region].emplace_back(size, static_cast<std::uint8_t>(count)));
    while (random() % 3 != 0) pass_one();
  }
  while (!outbox.empty()) pass_one();
  EXPECT_TRUE(heard == sent);
  EXPECT_EQ(outbox.bytes(), 0);
}

TEST_F(OutboxTest, AVotePassesCopiesAndViewsButAViewPassesNothingOfItsRegions) {
  add(0, Bytes(1 << 20));
  add(0, {0}, Delivery::kFleeting);
  for (int count = 0; count < 100; ++count) add(1, Bytes(1000), Delivery::kFleeting);
  for (int count = 0; count < 5; ++count) pass_one();
  const std::size_t views = heard[1].size();
  add(1, {1});
  add(2, {2});
  for (int count = 0; count < 2; ++count) pass_one();
  EXPECT_EQ(heard[1].at(views), Bytes{1});
  EXPECT_EQ(heard[2].size(), 1);
  EXPECT_TRUE(heard[0].empty());
}

TEST_F(OutboxTest, CommitsGetMostOfAFullLinkAndStarveNothing) {
  constexpr std::size_t kRound = 10'000;
  add(0, Bytes(10 * kRound));
  for (int turn = 0; turn < 1000 && heard[0].empty(); ++turn) {
    add(1, Bytes(kRound));
    add(2, Bytes(kRound), Delivery::kFleeting);
    pass_one();
  }
  EXPECT_EQ(heard[0].size(), 1);
  EXPECT_GT(heard[2].size(), 10);
  EXPECT_GT(heard[1].size(), 3 * heard[2].size());
}

TEST_F(OutboxTest, OnlyFleetingMessagesExpire) {
  add(0, {1}, Delivery::kFleeting);
  add(0, {2});
  now += Outbox::kFleetingLife;
  add(0, {3}, Delivery::kFleeting);
  now += 1ms;
  while (!outbox.empty()) pass_one();
  EXPECT_EQ(heard[0], (std::vector<Bytes>{{2}, {3}}));
  EXPECT_EQ(outbox.take_dropped(), 1);
  EXPECT_EQ(outbox.fleeting_bytes(), 0);
}

}  // namespace
}  // namespace harborline::link
