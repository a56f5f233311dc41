#include <gtest/gtest.h>

#include "tests/judge/bench.h"

namespace harborline::judge {
namespace {

using enum PairState;

// Witnesses that a fault keeps away, and that could side with anybody.
class Absentees : public Unheard {
 public:
  bool could_see(Vec2 /*place*/, float /*within_m*/, int /*needed*/) const override { return true; }
  bool could_deny(Vec2 /*place*/, float /*within_m*/, int /*needed*/) const override { return true; }
};

class PairStates : public testing::Test {
 protected:
  // The states that the first pair goes through, each given once.
  std::vector<PairState> play(int reports, const Look& look, const Unheard& unheard = kNobody,
                              Absence absence = {}) {
    std::vector<PairState> states;
    for (int report = 0; report < reports; ++report) {
      std::vector looks{look};
      for (std::uint32_t car = 0; car < bench.cars; ++car) looks.push_back(Bench::parked(car));
      bench.try_report({.sender = bench.sender,
                        .report = {},
                        .ahead = {1, 0},
                        .elapsed_s = kReportS,
                        .looks = looks,
                        .unheard = unheard,
                        .absence = absence});
      if (bench.dossier.pairs.empty()) continue;
      const PairState state = bench.dossier.pairs.front().state();
      if (states.empty() || states.back() != state) states.push_back(state);
    }
    return states;
  }

  Bench bench;
  Absentees absentees;
};

TEST_F(PairStates, ALieRunsUntilItIsFlagged) {
  EXPECT_EQ(play(40, hidden()), std::vector({kRunning, kFlagged}));
}

TEST_F(PairStates, ARunThatEndsLeavesItsPairResting) {
  play(10, hidden());
  EXPECT_EQ(play(1, truck()), std::vector{kResting});
}

TEST_F(PairStates, ARunThatAbsenteesCouldOverturnIsFlaggedOnlyOnceThereWereNone) {
  EXPECT_EQ(play(60, hidden(), absentees, Absence::kLasts), std::vector({kWaiting, kPending}));
  EXPECT_EQ(play(1, hidden(), absentees, Absence::kOfNobody), std::vector{kFlagged});
}

TEST_F(PairStates, APendingRunIsReleasedIfTheAbsenceIsNeverExplained) {
  play(60, hidden(), absentees, Absence::kLasts);
  ASSERT_EQ(bench.dossier.pairs.at(0).state(), kPending);
  play(1, truck(), kNobody, Absence::kUnexplained);
  EXPECT_TRUE(bench.dossier.pairs.empty());
  EXPECT_TRUE(bench.dossier.open_flags.empty());
}

TEST(PairTransitions, NoPairIsConvictedBetweenRunsOrTwice) {
  const auto convict = [](Pair pair) { pair.undergo(PairEvent::kConvicted, [&] { pair.serial = 2; }); };
  EXPECT_DEATH(convict({}), "table");
  EXPECT_DEATH(convict({.length_s = 3, .serial = 1}), "table");
}

}  // namespace
}  // namespace harborline::judge
