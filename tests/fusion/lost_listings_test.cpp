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

// Expected to fail: the cost of VB1's fix.
TEST(ACarriedSenderOfTwoMessagesASecond, IsNotFlaggedForSixLostListingsOfATruck) {
  const auto is_flagged = [](int first_lost) {
    return is_flagged_for_losses(3, 400, [=](int round) {
      return round == first_lost || (round >= 300 && round < 360 && round % 10 == 0);
    });
  };
  ASSERT_FALSE(is_flagged(200)) << "an earlier loss shows that its path loses messages";
  const bool flagged = is_flagged(300);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(flagged), "flagged");
}

// Its reports have the truck until it has settled in.
void become_a_thinned_hider(Junction& junction, bool is_carried) {
  junction.liar().identity.thinned = true;
  junction.liar().identity.carried = is_carried;
  junction.run(3s);
  junction.liar().tamper = [&junction](Report& report, int) { junction.hide(report, Junction::kTruck); };
}

bool has_weight(const Driver& driver) { return driver.weight && !driver.weight->down_weighted(); }

// Expected to fail: what is left of GW2.
TEST(ACarriedHiderWhoseMessagesAreLost, IsFlaggedAsSoonAsAnother) {
  constexpr unsigned kHiders = 20;
  const auto flagged_in_time = [](unsigned loss_percent) {
    unsigned count = 0;
    for (unsigned seed = 1; seed <= kHiders; ++seed) {
      Junction junction;
      become_a_thinned_hider(junction, true);
      std::mt19937 random(seed);
      for (int round = 0; round < 40; ++round) run_a_round(junction, random() % 100 >= loss_percent);
      count += junction.flags.empty() ? 0 : 1;
    }
    return count;
  };
  ASSERT_EQ(flagged_in_time(0), kHiders);
  const unsigned flagged = flagged_in_time(15);
  ASSERT_GT(flagged, 0);
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(flagged, kHiders - 2), "flagged");
}

// Expected to fail: the cost of RA5's fix. Both hiders pause for one round in five.
TEST(AThinnedHiderThatSkipsSequenceNumbers, IsFlagged) {
  const auto is_flagged = [](bool skips) {
    Junction junction;
    become_a_thinned_hider(junction, false);
    for (int round = 0; round < 200; ++round) {
      const bool pauses = round % 5 == 0;
      junction.liar().sequence += pauses && skips ? 1 : 0;
      run_a_round(junction, !pauses);
    }
    EXPECT_FALSE(has_weight(junction.liar())) << skips;
    return !junction.flags.empty();
  };
  ASSERT_TRUE(is_flagged(false));
  const bool flagged = is_flagged(true);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(flagged), "flagged");
}

}  // namespace
}  // namespace harborline::fusion
