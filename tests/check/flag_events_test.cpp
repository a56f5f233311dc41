#include <gmock/gmock.h>

#include "tests/check/clean_run.h"

namespace harborline::check {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;

class FlagEvents : public testing::Test {
 protected:
  void restamp(int from_step, float trust, std::uint32_t flags) {
    for (int step = from_step; step < CleanRun::kSteps; ++step)
      run.stamp(step, CleanRun::kLiar) = Stamp{static_cast<std::uint64_t>(step) + 1, trust, flags};
  }
  void pause_for_ten_minutes() {
    for (int step = kPauseAt; step < CleanRun::kSteps; ++step) run.scenes[step].scene.time += 10min;
    run.truth.clear();
    run.reports.clear();
    pause = 10min;
  }
  void log_event(int step, FlagEventKind kind) {
    run.events.push_back(
        {.vehicle = vehicle_id("liar"), .serial = 1, .time = CleanRun::time_at(step) + pause, .kind = kind});
  }
  void flag_again(int step) { run.flags.push_back({vehicle_id("liar"), 2, CleanRun::time_at(step)}); }

  static constexpr int kPauseAt = 40;
  CleanRun run;
  Duration pause{};
};

TEST_F(FlagEvents, AFlagMayGoOnceTheLogSaysThatItWasWorkedOffOrCleared) {
  for (const FlagEventKind kind : {FlagEventKind::kWorkedOff, FlagEventKind::kCleared}) {
    run = {};
    pause_for_ten_minutes();
    restamp(50, 0.875F, 0);
    log_event(50, kind);
    EXPECT_THAT(run.breaches(), IsEmpty());
  }
}

TEST_F(FlagEvents, WorkingOffTakesTenMinutes) {
  restamp(50, 0.875F, 0);
  log_event(50, FlagEventKind::kWorkedOff);
  EXPECT_THAT(run.breaches(), ElementsAre("flags_fell"));
}

TEST_F(FlagEvents, ItMayNotGoBeforeThat) {
  pause_for_ten_minutes();
  restamp(40, 0.875F, 0);
  log_event(50, FlagEventKind::kWorkedOff);
  EXPECT_THAT(run.breaches(), ElementsAre("flags_fell"));
}

TEST_F(FlagEvents, WorkingOffOneFlagExcusesNoOther) {
  pause_for_ten_minutes();
  flag_again(35);
  restamp(35, 0.25F, 2);
  restamp(45, 0.25F, 1);
  log_event(45, FlagEventKind::kWorkedOff);
  EXPECT_THAT(run.breaches(), IsEmpty());
  restamp(55, 0.875F, 0);
  EXPECT_THAT(run.breaches(), ElementsAre("flags_fell"));
}

TEST_F(FlagEvents, AHeldFlagMayNotBeWorkedOff) {
  pause_for_ten_minutes();
  log_event(40, FlagEventKind::kHeld);
  log_event(50, FlagEventKind::kWorkedOff);
  restamp(50, 0.875F, 0);
  EXPECT_THAT(run.breaches(), Contains("flags_fell"));
}

TEST_F(FlagEvents, AnHonestVehiclesFlagIsFalseEvenIfWorkedOffAndHeldOnlyIfItSaysSo) {
  run.flags.push_back({vehicle_id("a"), 1, CleanRun::time_at(59)});
  run.flags.push_back(
      {.vehicle = vehicle_id("b"), .serial = 1, .time = CleanRun::time_at(59), .hold = HoldCause::kDuration});
  run.events.push_back({.vehicle = vehicle_id("a"),
                        .serial = 1,
                        .time = CleanRun::time_at(60),
                        .kind = FlagEventKind::kWorkedOff});
  const Score score = score_of(run.summary());
  EXPECT_EQ(score.falsely_flagged.hits, 2);
  EXPECT_EQ(score.honest_held, 1);
}

}  // namespace
}  // namespace harborline::check
