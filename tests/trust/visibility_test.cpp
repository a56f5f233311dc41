#include "trust/visibility.h"

#include <gtest/gtest.h>

#include "tests/trust/bench.h"

namespace harborline::trust {
namespace {

constexpr float kOpenViewNats = 6;

class VisibilityTest : public testing::Test {
 protected:
  // One report, which lacks those of the looks that it doesn't list, in an open view.
  void report(std::uint64_t vehicle, Dossier& own, std::span<Look> looks) {
    const Identity sender{VehicleId{vehicle}, GroupId{vehicle}};
    const Report sent;
    const Examination examination{sender, sent, {}, {1, 0}, kReportS, {}, looks};
    visibility.open(examination);
    for (Look& look : looks) {
      if (look.listing != Listing::kNone) continue;
      look.miss_nats = kOpenViewNats;
      look.plain = plain;
      visibility.note_lack(examination, look);
    }
    visibility.close(examination, own);
    visibility.weigh_votes(looks);
  }
  // Against a person 15 m to the north whom one other vehicle lists.
  float vote_beside(std::vector<Look> looks) {
    looks.push_back(lone);
    report(1, dossier, looks);
    return looks.back().miss_nats;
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
  Dossier dossier;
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
  EXPECT_FALSE(visibility.excuses(known, alone));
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
  EXPECT_TRUE(visibility.excuses(known, alone));
}

}  // namespace
}  // namespace harborline::trust
