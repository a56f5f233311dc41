#include "gateway/inbox.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

namespace harborline::gateway {
namespace {

class AnInbox : public testing::Test {
 protected:
  void add_signed(std::size_t member, const std::string& topic, int count = 1) {
    for (; count > 0; --count)
      inbox_.add({std::make_unique<const Bytes>(1200),
                  {.seal = geonet::Seal{}},
                  {SenderKey::kMember, member},
                  topic,
                  now_});
  }
  std::ptrdiff_t taken_from(const std::string& topic, std::size_t most) {
    std::vector<Parcel> taken;
    inbox_.take(most, now_, taken);
    return std::ranges::count(taken, Origin(topic), &Parcel::origin);
  }

  Instant now_{1h};
  Losses losses_{2, Instant{}};
  Inbox inbox_{losses_};
};

TEST_F(AnInbox, KeepsAVehiclesMessageBehindABurstOfForgeriesInItsName) {
  add_signed(0, "forger", 200);
  add_signed(0, "unit");
  EXPECT_EQ(taken_from("unit", 1000), 1);
  EXPECT_EQ(inbox_.overloaded(), 0);
}

TEST_F(AnInbox, LetsNoOneSenderHoldUpAnother) {
  add_signed(0, "flood", 1000);
  add_signed(1, "unit");
  EXPECT_EQ(taken_from("unit", Inbox::kManyOfOneSender + 1), 1);
}

TEST_F(AnInbox, PutsAForgersFloodLastAndNotesALossOnlyOfThoseThatItNames) {
  inbox_.suspect("forger", now_);
  add_signed(0, "forger", 50'000);
  add_signed(0, "unit");
  EXPECT_EQ(taken_from("unit", 1), 1);

  now_ += 100ms;
  add_signed(1, "unit");
  EXPECT_EQ(taken_from("unit", 1), 1);
  EXPECT_EQ(inbox_.overloaded(), 50'000);
  EXPECT_EQ(losses_.last(0), now_);
  EXPECT_EQ(losses_.last(1), Instant{});
}

TEST_F(AnInbox, RidesOutABurstAndServesFreshMessagesInAnOverload) {
  add_signed(0, "unit", 10);
  now_ += 200ms;
  EXPECT_EQ(taken_from("unit", 10), 10);

  std::vector<Parcel> taken;
  for (int turn = 0; turn < 100; ++turn, now_ += 10ms) {
    add_signed(0, "unit", 2);
    inbox_.take(1, now_, taken);
    ASSERT_EQ(taken.size(), 1);
  }
  EXPECT_LT(now_ - taken.front().arrived, kDeadline);
}

// Expected to fail: CK3. Forgeries come twice as fast as they can be checked.
TEST_F(AnInbox, LosesNoHonestMessageToForgeriesThatComeThroughItsUnit) {
  const auto honest_taken = [this](const std::string& forgers_way) {
    std::ptrdiff_t count = 0;
    std::vector<Parcel> taken;
    for (int turn = 0; turn < 200; ++turn, now_ += 10ms) {
      if (turn < 100) {
        inbox_.suspect(forgers_way, now_);
        add_signed(0, forgers_way, 20);
        add_signed(1, "unit");
      }
      inbox_.take(10, now_, taken);
      count += std::ranges::count(taken, SenderKey{SenderKey::kMember, 1}, &Parcel::sender);
    }
    return count;
  };
  ASSERT_EQ(honest_taken("forger"), 100);
  const std::ptrdiff_t count = honest_taken("unit");
  ASSERT_TRUE(count == 100 || losses_.last(1) != Instant{}) << "the loss is not marked";
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(count, 100), "count");
}

TEST_F(AnInbox, KeepsAKnownUnitAheadOfAForgerWithManyAddresses) {
  inbox_.vouch_for("unit");
  for (int address = 0; address < 50'000; ++address) inbox_.suspect(std::to_string(address), now_);
  add_signed(0, "yet another", 5000);
  add_signed(0, "unit");
  EXPECT_EQ(taken_from("unit", 1), 1);
}

}  // namespace
}  // namespace harborline::gateway
