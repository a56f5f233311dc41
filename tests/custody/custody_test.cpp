#include <gtest/gtest.h>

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
  void move(int from, int to) {
    city.release(from, kVehicle, to);
    city.run_rounds(4);
  }
  void roll_back(int region, const State& old) {
    city[region].state = old;
    city.take_over(region);
  }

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
  settle_at(2);
  city.release(2, kVehicle, 1);
  city.run_rounds(1);
  city.commit(1);
  const Regions::Posted notice = city.post.back();
  ASSERT_TRUE(notice.letter.body.has_notice());
  city.park(1, kVehicle);
  city.run_rounds(3);
  city.deliver(notice);
  ASSERT_TRUE(city.wake(kHome, kVehicle));
  EXPECT_EQ(city[kHome].held.at(kVehicle), kFlagged);
}

TEST_F(CustodyTest, ANewLeaderTellsAHomeOnlyWhatItHasNotAnswered) {
  settle_at(1);
  move(1, 2);
  city.take_over(2);
  city.tick(100ms);
  EXPECT_TRUE(city.post.empty());

  city.release(2, kVehicle, 3);
  city.run_rounds(1);
  city.commit(3);
  city.post.clear();
  city.take_over(3);
  city.run_rounds(2);
  EXPECT_EQ(towards(kHome), Regions::id(3));
}

TEST_F(CustodyTest, ARolledBackRegionCannotParkAnOldDossierOverANewerOne) {
  settle_at(1);
  const State old = city[1].state;
  move(1, 2);
  city[2].held[kVehicle].push_back(8);
  city.park(2, kVehicle);
  city.run_rounds(3);
  roll_back(1, old);
  city[1].held[kVehicle].push_back(9);
  city.park(1, kVehicle);
  city.run_rounds(5);
  EXPECT_TRUE(city.custody(kHome).take_rollback());
  ASSERT_TRUE(city.wake(kHome, kVehicle));
  EXPECT_EQ(city[kHome].held.at(kVehicle), (Bytes{7, 7, 7, 8, 9}));
}

TEST_F(CustodyTest, AnOldCopyThatIsParkedLeavesThePointerAndGivesItsFlagsToTheHolder) {
  settle_at(1);
  const State old = city[1].state;
  move(1, 2);
  roll_back(1, old);
  city[1].held[kVehicle].push_back(9);
  city.park(1, kVehicle);
  city.run_rounds(5);
  EXPECT_EQ(towards(kHome), Regions::id(2));
  EXPECT_EQ(city[2].held.at(kVehicle), (Bytes{7, 7, 7, 9}));
}

TEST_F(CustodyTest, AnOldCopyThatOutrunsAParkedOneTakesOnItsFlags) {
  settle_at(1);
  const State old = city[1].state;
  city[1].held[kVehicle].push_back(8);
  city.park(1, kVehicle);
  city.run_rounds(3);
  roll_back(1, old);
  move(1, 2);
  move(2, 3);
  EXPECT_TRUE(contains(city[3].held.at(kVehicle), 8));
}

TEST_F(CustodyTest, AHomeTellsAHolderThatHasLostAFlag) {
  settle_at(1);
  const State old = city[1].state;
  city.custody(1).note_flagged(kVehicle, 12);
  city.run_rounds(50);
  EXPECT_FALSE(city.custody(1).take_rollback());
  roll_back(1, old);
  city.run_rounds(kRemindEvery / 100ms + 1);
  EXPECT_EQ(city.custody(1).take_rollback().value().behind.at(0), std::pair(kVehicle, std::uint64_t{12}));
}

TEST_F(CustodyTest, AHomeTakesUpAfreshADossierThatNoRegionHasAnyMore) {
  for (const bool home_heard : {true, false}) {
    city = Regions(4);
    settle_at(1);
    const State old_home = city[kHome].state;
    const State old = city[2].state;
    move(1, 2);
    roll_back(2, old);
    if (!home_heard) roll_back(kHome, old_home);
    city.custody(kHome).search_for(kVehicle, city.now);
    city.run_rounds(20);
    const Rollback rollback = city.custody(kHome).take_rollback().value_or(Rollback{});
    ASSERT_EQ(rollback.lost.size(), 1);
    EXPECT_EQ(rollback.behind.at(0).first, kVehicle);
    EXPECT_TRUE(city.custody(kHome).hop_of(kVehicle));
  }
}

TEST_F(CustodyTest, ATakeoverInARegionThatIsAskedDelaysASearchOnlyByRounds) {
  for (int takeover_in_round = 0; takeover_in_round < 16; ++takeover_in_round) {
    city = Regions(4);
    settle_at(1);
    const State old = city[2].state;
    move(1, 2);
    roll_back(2, old);
    city.custody(kHome).search_for(kVehicle, city.now);
    city.run_rounds(takeover_in_round);
    roll_back(3, State(city[3].state));
    city.run_rounds(20 - takeover_in_round);
    EXPECT_TRUE(city.custody(kHome).hop_of(kVehicle)) << takeover_in_round;
  }
}

TEST_F(CustodyTest, ADossierThatMovesUnknownToItsHomeIsNeverTakenForLost) {
  for (int moves_in_round = 0; moves_in_round < 20; ++moves_in_round) {
    city = Regions(4);
    settle_at(1);
    int holder = 2;
    city.release(1, kVehicle, holder);
    city.custody(kHome).search_for(kVehicle, city.now);
    for (int round = 0; round < 80; ++round) {
      if (round >= moves_in_round && round % 3 == 0 && city[holder].held.contains(kVehicle)) {
        city.release(holder, kVehicle, 5 - holder);
        holder = 5 - holder;
      }
      city.tick(100ms);
      for (int region = 0; region < 4; ++region) city.commit(region);
      std::erase_if(city.post, [](const Regions::Posted& posted) { return posted.letter.body.has_notice(); });
      city.deliver_all();
    }
    EXPECT_FALSE(city.custody(kHome).take_rollback()) << moves_in_round;
    EXPECT_TRUE(city.custody(kHome).idle());
  }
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
    EXPECT_TRUE(city.custody(rolled_back).take_rollback());
  }
}

TEST_F(CustodyTest, MalformedLettersChangeNothing) {
  pb::Letter good;
  good.mutable_transfer()->set_sequence(1);
  good.mutable_transfer()->mutable_parcel()->set_vehicle(raw(kVehicle));
  good.mutable_transfer()->mutable_parcel()->set_dossier("d");
  std::vector<pb::Letter> bad(6, good);
  bad[0].mutable_transfer()->mutable_parcel()->set_purpose(pb::Parcel::PARK);
  bad[1].mutable_transfer()->set_acknowledged(~Sequence{0});
  bad[2].mutable_transfer()->mutable_parcel()->clear_dossier();
  bad[3].set_receipt(~Sequence{0});
  bad[4].mutable_notice()->add_claims()->set_vehicle(raw(kVehicle));
  bad[5].Clear();
  for (const pb::Letter& letter : bad)
    EXPECT_FALSE(city.custody(1).receive(Regions::id(2), letter, city.now));
  for (const int from : {1, 4}) EXPECT_FALSE(city.custody(1).receive(Regions::id(from), good, city.now));
  city.commit(1);
  EXPECT_TRUE(city[1].state.empty());
  EXPECT_TRUE(city.post.empty());
}

TEST_F(CustodyTest, AnUnreadableRecordIsAnErrorAndNeverANewcomer) {
  city[kHome].state[{Table::kHome, raw(kVehicle)}] = {0xFF};
  EXPECT_THROW(city.take_over(kHome), Error);
  city[kHome].state[{Table::kHome, raw(kVehicle)}] = {};
  EXPECT_THROW(city.take_over(kHome), Error);
}

TEST(RolledBackHome, LearnsAgainOfAFlaggedDossierThatStaysWhereItIs) {
  for (const bool has_old_copy : {false, true}) {
    const VehicleId at_home_in_0{3};
    Regions regions(3);
    regions.wake(0, at_home_in_0);
    regions[0].held[at_home_in_0] = {1};
    regions.park(0, at_home_in_0);
    regions.run_rounds(3);
    const State old = has_old_copy ? regions[0].state : State{};
    regions.wake(0, at_home_in_0);
    regions.release(0, at_home_in_0, 1);
    regions.run_rounds(5);
    regions.custody(1).note_flagged(at_home_in_0, 7);
    regions.run_rounds(5);
    regions[0].state = old;
    regions.take_over(0);
    regions.tick(kRemindEvery);
    regions.run_rounds(5);
    EXPECT_EQ(regions.custody(0).towards_holder(at_home_in_0), RegionId{1});
  }
}

// Region 0 is the vehicle's home. Flag 1 is in both copies of its dossier, and 2 in the real one alone.
class TwoCopies : public testing::Test {
 protected:
  TwoCopies() {
    regions.wake(0, vehicle);
    regions[0].held[vehicle] = {1};
    move(0, 1);
  }
  void move(int from, int to) {
    regions.release(from, vehicle, to);
    regions.run_rounds(5);
  }
  void put_back(int index, const State& state) {
    regions[index].state = state;
    regions.take_over(index);
  }
  // Each region parks what is superseded. Gives the dossier, of which there must be one.
  Bytes settled() {
    for (int round = 0; round < 50; ++round) {
      for (int index = 0; index < regions.count(); ++index) {
        if (regions.custody(index).is_superseded(vehicle)) regions.park(index, vehicle);
      }
      regions.run_rounds(1);
    }
    regions.wake(0, vehicle);
    const int holder = raw(regions.custody(0).towards_holder(vehicle).value());
    for (int index = 0; index < regions.count(); ++index)
      EXPECT_EQ(regions[index].held.contains(vehicle), index == holder) << index;
    return regions[holder].held[vehicle];
  }

  const VehicleId vehicle{4};
  Regions regions{4};
};

TEST_F(TwoCopies, MergeThoughTheOldOneHasMovedOnToTheHopOfTheParkedOne) {
  const State old = regions[1].state;
  regions[1].held[vehicle] = {1, 2};
  regions.park(1, vehicle);
  regions.run_rounds(5);
  put_back(1, old);
  move(1, 2);
  EXPECT_TRUE(contains(settled(), 2));
}

TEST_F(TwoCopies, MergeThoughTheyHaveGoneToTwoRegionsWithOneHop) {
  const State old = regions[1].state;
  regions[1].held[vehicle] = {1, 2};
  move(1, 3);
  put_back(1, old);
  move(1, 2);
  EXPECT_TRUE(contains(settled(), 2));
}

TEST_F(TwoCopies, TheHomeFindsTheOldOneIfTheRealOneOfThatHopIsLost) {
  const State old = regions[1].state;
  move(1, 3);
  put_back(3, {});
  put_back(1, old);
  move(1, 2);
  EXPECT_TRUE(contains(settled(), 1));
}

TEST_F(TwoCopies, AHomeThatHasGoneBackRecallsTheOldOneThoughLettersAreLost) {
  const std::array old{regions[0].state, regions[1].state};
  regions[1].held[vehicle] = {1, 2};
  move(1, 3);
  for (const int index : {0, 1}) put_back(index, old.at(index));
  regions.custody(0).doubt_pointers();
  regions.custody(0).receive(Regions::id(3), regions.custody(3).claims_for(Regions::id(0)), regions.now);
  regions.tick(100ms);
  regions.post.clear();
  EXPECT_TRUE(contains(settled(), 2));
  regions.tick(kRemindEvery);
  EXPECT_TRUE(regions.post.empty());
}

}  // namespace
}  // namespace harborline::custody
