#include <gtest/gtest.h>

#include "sight/horizon.h"
#include "tests/judge/bench.h"

namespace harborline::judge {
namespace {

constexpr float kOpenViewNats = 6;

class VisibilityTest : public testing::Test {
 protected:
  // One report, which lacks those of the looks that it doesn't list, in an open view.
  void report(std::uint64_t vehicle, Dossier& own, std::span<Look> looks) {
    const Identity sender{.vehicle = VehicleId{vehicle}, .group = GroupId{vehicle}, .make = make};
    const Report sent;
    const Examination examination{sender, sent, {}, {1, 0}, kReportS, {}, looks};
    horizon.open(examination, kNoOthers, visibility);
    sight = {.glances = std::vector<Glance>(looks.size()), .precedent = own.precedent};
    for (std::size_t index = 0; index < looks.size(); ++index) {
      if (looks[index].listing != Listing::kNone) continue;
      sight.glances[index].vote = {.nats = kOpenViewNats, .plain = plain};
      horizon.note_lack(looks[index], examination.looks);
    }
    const MakeModel& model = built_in_model();
    horizon.close(examination,
                  {model.forest, model.truck_forest, nullptr, model.usual, own.make_rates, own.precedent},
                  sight);
    horizon.weigh_votes(examination.looks, sight.glances);
    own.precedent = sight.precedent;
    visibility.learn(horizon.lesson());
  }
  // Against a person 15 m to the north whom one other vehicle lists.
  float vote_beside(std::vector<Look> looks) {
    looks.push_back(lone);
    report(1, dossier, looks);
    return sight.glances.back().vote.nats;
  }
  void others_lack_a_person(std::uint64_t count) {
    std::vector<Dossier> dossiers(count);
    for (int round = 0; round < 10; ++round, visibility.end_round()) {
      for (std::uint64_t other = 0; other < count; ++other) {
        std::array looks{known};
        report(10 + other, dossiers[other], looks);
      }
    }
  }

  Visibility visibility;
  Horizon horizon;
  Sight sight;
  Dossier dossier;
  MakeId make = kDefaultMake;
  bool plain = true;
  Look known = hidden(agreed(ObjectClass::kPedestrian, {0, -18}, 2));
  std::span<Look> alone{&known, 1};
  Look lone = [] {
    Look look = hidden(agreed(ObjectClass::kPedestrian, {0, 15}, 1));
    look.others = {.seen = 1, .sure = 1};
    return look;
  }();
};

TEST_F(VisibilityTest, ASightingBeyondOnTheSameLineStrengthensAMiss) {
  EXPECT_EQ(vote_beside({agreed(ObjectClass::kPedestrian, {5, 8}, 2)}), kOpenViewNats);
  EXPECT_GT(vote_beside({agreed(ObjectClass::kCar, {1, 30}, 2)}), kOpenViewNats);
}

TEST_F(VisibilityTest, AViewThatIsNotPlainWeakensAMiss) {
  plain = false;
  EXPECT_LT(vote_beside({}), kOpenViewNats);
  EXPECT_GT(vote_beside({}), kCoveredNats);
}

TEST_F(VisibilityTest, ALapseOnOneBearingOutlastsItsObjectThoughOtherSidesAreSeen) {
  for (int round = 0; round < 5; ++round)
    vote_beside({hidden(agreed(ObjectClass::kCar, {-1, 10}, 3)), Bench::parked(4)});
  lone.reference.position = {-2, 15};
  EXPECT_LE(vote_beside({Bench::parked(4)}), kSharedNats);
  lone.reference.position = {15, 2};
  EXPECT_EQ(vote_beside({Bench::parked(4)}), kOpenViewNats);
}

TEST_F(VisibilityTest, AVehicleThatLacksWhatWitnessesSeeOnThatSideRefutesNothing) {
  EXPECT_LE(vote_beside({hidden(agreed(ObjectClass::kCar, {6, 25}, 3)), Bench::parked(4)}), kSharedNats);
}

TEST_F(VisibilityTest, ItsOwnLapseTakesItsSayAndExcusesNothing) {
  for (int round = 0; round < 30; ++round, visibility.end_round())
    EXPECT_LE(vote_beside({known}), kSharedNats);
  EXPECT_FALSE(horizon.excuses(known, alone));
}

TEST_F(VisibilityTest, ANewLeaderKnowsOfALapseUntilAFartherPersonIsListed) {
  for (int round = 0; round < 10; ++round) vote_beside({known});
  dossier = read_dossier(stored(dossier)).value_or(Dossier{});
  visibility = {};
  EXPECT_LE(vote_beside({}), kSharedNats);
  EXPECT_EQ(vote_beside({agreed(ObjectClass::kPedestrian, {25, 0}, 3)}), kOpenViewNats);
}

TEST_F(VisibilityTest, ItTakesThreeOthersToTakeItsSay) {
  others_lack_a_person(2);
  EXPECT_EQ(vote_beside({}), kOpenViewNats);
  others_lack_a_person(3);
  EXPECT_LE(vote_beside({}), kSharedNats);
  EXPECT_TRUE(horizon.excuses(known, alone));
}

class SunTest : public VisibilityTest {
 protected:
  // All see far to the east. Cameras lack a car to the west, and ten radars list it.
  void face_west(std::uint64_t cameras, int rounds = 20) {
    std::vector<Dossier> dossiers(cameras + 10);
    for (int round = 0; round < rounds; ++round, visibility.end_round()) {
      for (std::uint64_t other = 0; other < dossiers.size(); ++other) {
        const Look car = agreed(ObjectClass::kCar, {-45, 1}, 3);
        std::array looks{east, other < cameras ? hidden(car) : car};
        make = MakeId{other < cameras ? 1U : 2U};
        report(10 + other, dossiers[other], looks);
      }
    }
  }
  // Of a vehicle of a third make.
  bool excuses_a_truck(Vec2 place, std::vector<Look> looks = {}) {
    looks.insert(looks.end(), {east, hidden(agreed(ObjectClass::kTruck, place, 3))});
    make = MakeId{3};
    for (int round = 0; round < 4; ++round, visibility.end_round()) report(1, dossier, looks);
    return horizon.excuses(looks.back(), looks);
  }
  void change_judge() {
    dossier = read_dossier(stored(dossier)).value_or(Dossier{});
    visibility = {};
  }

  Look east = agreed(ObjectClass::kCar, {70, 0}, 3);
};

TEST_F(SunTest, ThreeOfOneMakeShowItForAllThoughRadarsSeeThroughIt) {
  face_west(2);
  EXPECT_FALSE(excuses_a_truck({-30, 0}));
  face_west(3);
  EXPECT_TRUE(excuses_a_truck({-30, 0}));
  EXPECT_FALSE(excuses_a_truck({0, 30}));
}

TEST_F(SunTest, ItExcusesNoMissBetweenTwoFartherSightings) {
  face_west(3);
  EXPECT_FALSE(excuses_a_truck(
      {-20, 0}, {agreed(ObjectClass::kCar, {-40, 9}, 3), agreed(ObjectClass::kCar, {-40, -9}, 3)}));
}

TEST_F(SunTest, ADossierCarriesItToTheNextJudgeButCannotKeepItUp) {
  face_west(3);
  excuses_a_truck({-30, 0});
  change_judge();
  EXPECT_TRUE(excuses_a_truck({-30, 0}));
  for (int judge = 0; judge < 150; ++judge, change_judge()) excuses_a_truck({-30, 0});
  EXPECT_FALSE(excuses_a_truck({-30, 0}));
}

TEST_F(SunTest, ItOutlastsThoseThatShowedItByAMinute) {
  face_west(3);
  face_west(0, 500);
  EXPECT_TRUE(excuses_a_truck({-30, 0}));
  face_west(0, 150);
  dossier = {};
  EXPECT_FALSE(excuses_a_truck({-30, 0}));
}

}  // namespace
}  // namespace harborline::judge
