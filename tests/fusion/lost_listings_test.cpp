// Thinned senders whose messages are lost, or seem to be.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <climits>

#include "tests/fusion/junction.h"

namespace harborline::fusion {
namespace {

// If not, it uses up no sequence number, as a gateway's senders have none.
void run_a_round(Junction& junction, bool liar_is_heard) {
  junction.liar().every = liar_is_heard ? 1 : INT_MAX;
  junction.run(100ms);
}

// An honest sender lists the truck at the start of each second, and most other things so many rounds later.
bool is_flagged_for_losses(int later, int rounds, const std::function<bool(int round)>& is_lost) {
  Junction junction;
  Driver& honest = junction.liar();
  honest.identity.thinned = honest.identity.carried = true;
  honest.tamper = [](Report& report, int round) {
    std::erase_if(report.objects, [&](const Detection& one) {
      return (one.kind == ObjectClass::kTruck || one.offset.x < 8) != (round % 10 == 0);
    });
  };
  for (int round = 0; round < rounds; ++round)
    run_a_round(junction, (round % 10 == 0 || round % 10 == later) && !is_lost(round));
  return !junction.flags.empty();
}

TEST(ACarriedSenderOfTwoMessagesASecond, IsNotFlaggedForLosingEachInTurn) {
  for (const int later : {1, 2, 3, 4, 5}) {
    const auto is_lost = [=](int round) {
      return round % 50 == 20 + later || round % 50 == 30 + later || round % 50 == 40;
    };
    EXPECT_FALSE(is_flagged_for_losses(later, 600, is_lost)) << later;
  }
}

TEST(ACarriedSenderOfTwoMessagesASecond, IsNotFlaggedHoweverManyListingsOfATruckAreLost) {
  for (const int later : {1, 3, 5}) {
    for (const int listings : {3, 6, 30}) {
      const auto is_lost = [=](int round) {
        return round >= 300 && round < 300 + 10 * listings && round % 10 == 0;
      };
      EXPECT_FALSE(is_flagged_for_losses(later, 700, is_lost)) << later << ", " << listings;
    }
  }
}

TEST(ACarriedSenderOfTwoMessagesASecond, IsNotFlaggedForTenMinutesOfRandomLoss) {
  for (const int later : {3, 5}) {
    std::mt19937 random(later);
    EXPECT_FALSE(is_flagged_for_losses(later, 6000, [&](int) { return random() % 100 < 40; })) << later;
  }
}

// Expected to fail. Its detector loses the truck just as that is due, and its next listings are lost.
TEST(AThinnedSenderThatSlips, IsNotFlaggedHoweverManyOfItsNextListingsAreLost) {
  int flagged = 0;
  for (const bool is_carried : {false, true}) {
    for (const int slip : {3, 6, 9}) {
      Junction junction;
      Driver& honest = junction.liar();
      honest.identity = {.thinned = true, .carried = is_carried};
      const auto is_due = [=](int round) { return round % 10 == (round < 100 ? 0 : slip); };
      honest.tamper = [&](Report& report, int round) {
        if (!is_due(round)) junction.hide(report, Junction::kTruck);
      };
      for (int round = 0; round < 200; ++round) {
        honest.in_touch = round < 100 || round >= 160 || !is_due(round);
        junction.run(100ms);
      }
      flagged += junction.flags.empty() ? 0 : 1;
    }
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(flagged, 0), "flagged");
}

// Expected to fail: sparing it would leave unflagged every hider that has a slow, steady rate and no numbers.
TEST(ACarriedSenderThatHasLostEveryOtherMessageFromTheStart, SendsAHidersReports) {
  const auto play = [](bool is_honest) {
    Junction junction;
    junction.liar().identity = {.thinned = true, .carried = true};
    std::vector<std::pair<int, std::size_t>> heard;
    junction.liar().tamper = [&](Report& report, int round) {
      if (!is_honest || round % 10 != 5) junction.hide(report, Junction::kTruck);
      heard.emplace_back(round, report.objects.size());
    };
    for (int round = 0; round < 100; ++round) {
      junction.liar().in_touch = round % 10 == 0;
      run_a_round(junction, round % (is_honest ? 5 : 10) == 0);
    }
    return std::pair(heard, junction.flags.size());
  };
  const auto [heard, flags] = play(true);
  ASSERT_EQ(heard, play(false).first);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(flags, 0), "flags");
}

// Its reports have the truck until it has settled in.
void become_a_thinned_hider(Junction& junction, bool is_carried) {
  junction.liar().identity.thinned = true;
  junction.liar().identity.carried = is_carried;
  junction.run(3s);
  junction.liar().tamper = [&junction](Report& report, int) { junction.hide(report, Junction::kTruck); };
}

bool has_weight(const Driver& driver) { return driver.weight && !driver.weight->down_weighted(); }

// An honest sender whose every listing of the truck is lost sends the same.
TEST(ACarriedHiderWhoseMessagesAreLost, LosesItsWeightAsSoonAsAnotherAndIsFlaggedOnceItsListIsWhole) {
  for (unsigned seed = 1; seed <= 20; ++seed) {
    Junction junction;
    become_a_thinned_hider(junction, true);
    std::mt19937 random(seed);
    for (int round = 0; round < 39; ++round) run_a_round(junction, random() % 100 >= 15);
    run_a_round(junction, true);
    EXPECT_FALSE(has_weight(junction.liar())) << seed;
    junction.run(2s);
    EXPECT_EQ(junction.flags.size(), 1) << seed;
  }
}

// Each pauses for one round in five. The honest one lists the truck only there, and its radio loses that.
TEST(AThinnedSenderThatPauses, IsFlaggedForATruckOnlyIfItsNumbersShowThatNothingWasLost) {
  enum class Sender : std::uint8_t { kHider, kHiderThatSkips, kHonest };
  const auto is_flagged = [](Sender sender) {
    Junction junction;
    become_a_thinned_hider(junction, false);
    Driver& driver = junction.liar();
    if (sender == Sender::kHonest) {
      driver.tamper = [&](Report& report, int round) {
        if (round % 5 != 0) junction.hide(report, Junction::kTruck);
      };
    }
    for (int round = 0; round < 200; ++round) {
      const bool pauses = round % 5 == 0;
      driver.sequence += pauses && sender == Sender::kHiderThatSkips ? 1 : 0;
      driver.in_touch = !pauses;
      run_a_round(junction, !pauses || sender == Sender::kHonest);
    }
    EXPECT_FALSE(has_weight(driver));
    return !junction.flags.empty();
  };
  EXPECT_TRUE(is_flagged(Sender::kHider));
  EXPECT_FALSE(is_flagged(Sender::kHiderThatSkips));
  EXPECT_FALSE(is_flagged(Sender::kHonest));
}

}  // namespace
}  // namespace harborline::fusion
