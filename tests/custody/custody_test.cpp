#include <gtest/gtest.h>

#include <set>

#include "base/error.h"
#include "tests/custody/regions.h"

namespace harborline::custody {
namespace {

constexpr int kHome = 0;
constexpr VehicleId kVehicle{400};  // Its home is region 0 of 4.
const Bytes kFlagged{7, 7, 7};

class CustodyTest : public testing::Test {
 protected:
  // Gives the vehicle a record, held at `holder`, with nothing left to say.
  void settle_at(int holder, VehicleId vehicle = kVehicle) {
    ASSERT_TRUE(city.wake(kHome, vehicle));
    city[kHome].held[vehicle] = kFlagged;
    if (holder != kHome) city.release(kHome, vehicle, holder);
    city.run_rounds(3);
  }
  std::optional<RegionId> towards(int from) { return city.custody(from).towards_holder(kVehicle); }

  Regions city{4};
};

TEST_F(CustodyTest, OnlyTheHomeCreatesADossierAndOnlyOnce) {
  EXPECT_FALSE(city.wake(1, kVehicle));
  EXPECT_EQ(towards(1), Regions::id(kHome));
  EXPECT_FALSE(city.custody(kHome).wake(kVehicle, false));
  EXPECT_EQ(towards(kHome), std::nullopt);
  settle_at(1);
  city.take_over(kHome);
  EXPECT_FALSE(city.wake(kHome, kVehicle));
}

TEST_F(CustodyTest, AHandoffTakesOneCommitAndOneLetterToArrive) {
  settle_at(1);
  city.release(1, kVehicle, 2);
  city.commit(1);
  ASSERT_EQ(city.post.size(), 1);
  city.deliver_all();
  EXPECT_EQ(city[2].held.at(kVehicle), kFlagged);
}

TEST_F(CustodyTest, NoLetterLeavesBeforeItsCommit) {
  settle_at(1);
  city.prepare(1);
  city.release(1, kVehicle, 2);
  city.finish(1);
  city.tick(1s);
  EXPECT_TRUE(city.post.empty());

  city.commit(1);
  const Regions::Posted transfer = city.post.at(0);
  city.deliver_all();
  city.prepare(2);
  city.deliver(transfer);
  city.tick(50ms);
  EXPECT_TRUE(city.post.empty());

  city.finish(2);
  city.tick(50ms);
  city.deliver_all();
  EXPECT_TRUE(city.post.empty());
  city.commit(kHome);
  EXPECT_EQ(city.post.size(), 1);
}

TEST_F(CustodyTest, ALateCopyOfATransferDoesNotForkTheDossier) {
  settle_at(1);
  city.release(1, kVehicle, 2);
  city.commit(1);
  const Regions::Posted transfer = city.post.at(0);
  city.run_rounds(2);
  city.release(2, kVehicle, 3);
  city.run_rounds(2);
  city.take_over(2);
  EXPECT_FALSE(city.deliver(transfer));
}

TEST_F(CustodyTest, NewLeadersOnBothSidesFinishATransfer) {
  settle_at(1);
  city.release(1, kVehicle, 2);
  city.commit(1);
  city.deliver_all();
  city.take_over(1);
  city.take_over(2);
  EXPECT_EQ(towards(1), Regions::id(2));
  city.run_rounds(4);
  EXPECT_EQ(city[2].held.at(kVehicle), kFlagged);
  EXPECT_EQ(towards(kHome), Regions::id(2));
}

TEST_F(CustodyTest, AParkedDossierWakesAsItWas) {
  for (const int holder : {kHome, 2}) {
    const VehicleId vehicle{raw(kVehicle) + 4 * holder};
    settle_at(holder, vehicle);
    city.park(holder, vehicle);
    city.run_rounds(3);
    city.take_over(kHome);
    EXPECT_EQ(city.custody(kHome).towards_holder(vehicle), std::nullopt);
    ASSERT_TRUE(city.wake(kHome, vehicle));
    EXPECT_EQ(city[kHome].held.at(vehicle), kFlagged);
  }
}

TEST_F(CustodyTest, ALateNoticeDoesNotEraseAParkedDossier) {
  settle_at(1);
  city.take_over(1);
  city.tick(100ms);
  const Regions::Posted notice = std::exchange(city.post, {}).at(0);
  city.park(1, kVehicle);
  city.run_rounds(3);
  city.deliver(notice);
  ASSERT_TRUE(city.wake(kHome, kVehicle));
  EXPECT_EQ(city[kHome].held.at(kVehicle), kFlagged);
}

TEST(CustodyInALargeCity, ANewLeaderTellsItsVehiclesHomesAFewAtATime) {
  constexpr int kHomes = 35;
  Regions city(kHomes + 1);
  for (int home = 0; home < kHomes; ++home) {
    const VehicleId vehicle{static_cast<std::uint64_t>(home)};
    ASSERT_TRUE(city.wake(home, vehicle));
    city.release(home, vehicle, kHomes);
  }
  city.run_rounds(4);
  city.take_over(kHomes);
  city.tick(1ms);
  EXPECT_EQ(city.post.size(), kHomesAtATime);
  for (int turn = 0; turn < 3; ++turn) city.tick(kBetweenHomes);
  std::set<RegionId> told;
  for (const Regions::Posted& posted : city.post) told.insert(posted.letter.to);
  EXPECT_EQ(told.size(), kHomes);
}

TEST_F(CustodyTest, ARegionPointsAfterADossierForAWhileAndThenHome) {
  settle_at(1);
  city.release(1, kVehicle, 2);
  city.run_rounds(5);
  EXPECT_EQ(towards(1), Regions::id(2));
  city.tick(kRememberFor);
  EXPECT_EQ(towards(1), Regions::id(kHome));
  EXPECT_EQ(towards(kHome), Regions::id(2));
}

TEST_F(CustodyTest, ABacklogProbesADeadRegionLightlyAndDrainsWhenItAnswers) {
  constexpr std::uint64_t kVehicles = 4000;
  for (std::uint64_t index = 0; index < kVehicles; ++index) {
    city.wake(kHome, VehicleId{4 * index});
    city.release(kHome, VehicleId{4 * index}, 1);
  }
  city.commit(kHome);
  EXPECT_EQ(std::exchange(city.post, {}).size(), kWindow);
  city.tick(kResendAfter);
  EXPECT_EQ(city.post.size(), kProbeWindow);
  city.run_rounds(kVehicles / kWindow + 3);
  EXPECT_EQ(city[1].held.size(), kVehicles);
}

TEST_F(CustodyTest, AChannelWorksAgainAfterEitherEndIsRolledBack) {
  for (const int rolled_back : {kHome, 1}) {
    const State old = city[rolled_back].state;
    const std::uint64_t first = 100 * rolled_back;
    for (std::uint64_t index = 0; index < 3; ++index) settle_at(1, VehicleId{first + 4 * index});
    city[rolled_back].state = old;
    city.take_over(rolled_back);
    settle_at(1, VehicleId{first + 40});
    EXPECT_TRUE(city[1].held.contains(VehicleId{first + 40}));
  }
}

TEST_F(CustodyTest, MalformedLettersChangeNothing) {
  const Bytes good = letter_to({}, Transfer{1, 0, {kVehicle, 1, false, kFlagged}}).body;
  Bytes other_version = good;
  ++other_version.front();
  std::vector<Bytes> bad{other_version, letter_to({}, Transfer{1, 0, {kVehicle, 1, true, kFlagged}}).body,
                         letter_to({}, Transfer{0, ~Sequence{0}, {kVehicle, 1}}).body,
                         letter_to({}, Receipt{~Sequence{0}}).body,
                         letter_to({}, Notice{{{kVehicle, 9}}}).body};
  for (auto end = good.begin(); end != good.end(); ++end) bad.emplace_back(good.begin(), end);
  for (const Bytes& letter : bad) EXPECT_FALSE(city.custody(1).receive(Regions::id(2), letter, city.now));
  for (const int from : {1, 4}) EXPECT_FALSE(city.custody(1).receive(Regions::id(from), good, city.now));
  city.commit(1);
  EXPECT_TRUE(city[1].state.empty());
  EXPECT_TRUE(city.post.empty());
}

TEST_F(CustodyTest, AnUnreadableRecordIsAnErrorAndNeverANewcomer) {
  city[kHome].state[{Table::kHome, raw(kVehicle)}] = {kFormatVersion};
  EXPECT_THROW(city.take_over(kHome), Error);
}

}  // namespace
}  // namespace harborline::custody
