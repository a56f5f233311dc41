// Plays every script in scenarios/liars through the service's own code, on a short busy street, and holds
// the lies of promise 5 to its 3 s. The evaluation measures the same on far more traffic.
#include <gtest/gtest.h>

#include <set>

#include "check/checker.h"
#include "check/verdict.h"
#include "replay/replay.h"
#include "sim/world.h"

namespace harborline {
namespace {

// These are not reliably caught within so short a run. The object that they lie about must stay verified.
constexpr std::array<std::string_view, 5> kTooFaint{"hidden-a-quarter", "hidden-once-a-second",
                                                    "on-off-slowly", "reclassified-truck", "slow-drift"};

constexpr double kOtherLiesWithinS = 10;

// A lone liar, or one group, steadily hides a truck or invents a pedestrian, whatever its excuse. Of a flood
// the service refuses half, false reports too, so that lie is not told steadily.
bool is_promised(const sim::LiarSpec& liar) {
  return ((liar.lie == LieKind::kHidden && liar.target == ObjectClass::kTruck) ||
          (liar.lie == LieKind::kPhantom && liar.target == ObjectClass::kPedestrian)) &&
         liar.excuse != sim::Excuse::kFlood && liar.off_s == 0 && liar.hop_s == 0 &&
         (liar.accomplices == 0 || liar.one_group);
}

std::filesystem::path scripts_folder() { return HARBORLINE_SOURCE_DIR "/scenarios/liars"; }

std::set<std::string> script_names() {
  std::set<std::string> names;
  for (const auto& entry : std::filesystem::directory_iterator(scripts_folder()))
    names.insert(entry.path().stem());
  return names;
}

sim::Scenario shortened(const std::string& script) {
  const sim::Scenario full = sim::load_scenario(scripts_folder() / (script + ".toml"));
  sim::Scenario scenario{
      .duration_s = 18,
      .grid = {.spacing_m = 520, .segment_m = 130, .lanes = 3},
      .traffic = {.connected = 70, .unconnected = 25, .truck_share = 0.25F, .parked_per_km = 40},
      .radio = full.radio,
      .liars = full.liars};
  sim::LiarSpec& liar = scenario.liars.at(0);
  scenario.traffic.weavers = liar.cast == sim::Cast::kWeavers ? 1 : 0;
  liar.count = liar.cast == sim::Cast::kWeavers ? 1 : liar.accomplices + liar.clones > 0 ? 2 : 6;
  if (liar.cue != sim::Cue::kAny && liar.accomplices == 0) {  // Few liars meet their cue.
    liar.count = 18;
    scenario.duration_s = 40;
  }
  if (liar.lie == LieKind::kHidden && liar.target == ObjectClass::kPedestrian)
    liar.count = 20;  // Few find one.
  liar.start_s = 2;
  liar.spread_s = 0;
  liar.silence_s = std::min(liar.silence_s, 4.0F);
  return scenario;
}

check::Summary replayed(const sim::Scenario& scenario) {
  sim::World world(scenario);
  const judge::SensorModel model;
  replay::Replay service(world.city(), model);
  check::Checker checker(world.city());
  const auto pass_on_records = [&] {
    for (Record& record : service.take_records()) checker.add(std::move(record));
  };
  for (sim::Step step; world.advance(step); pass_on_records()) {
    checker.add(step.truth);
    for (RecordedReport& report : step.reports) {
      checker.add(report);
      service.feed(std::move(report));
    }
  }
  service.finish();
  pass_on_records();
  return checker.finish();
}

class ScriptedLiar : public testing::TestWithParam<std::string> {};

TEST_P(ScriptedLiar, IsCaughtOrHarmlessAndHonestVehiclesAreNotBlamed) {
  const sim::Scenario scenario = shortened(GetParam());
  const check::Summary summary = replayed(scenario);
  SCOPED_TRACE(check::verdict_text(summary));
  const check::Score score = check::score_of(summary);
  const check::Breaches breaches = check::breaches_in(summary);
  for (const int promise : {1, 2, 3}) EXPECT_EQ(breaches.of_promise(promise), 0) << promise;
  EXPECT_LE(score.falsely_flagged.hits, 1);

  ASSERT_TRUE(score.by_script.contains(GetParam()));
  const check::Catches& catches = score.by_script.at(GetParam());
  ASSERT_FALSE(catches.times_s.empty());
  if (is_promised(scenario.liars.at(0))) {
    // Of so few, one may be late. The test below has enough to ask for a share.
    const check::Share in_time = catches.within(check::kCatchWithinS);
    EXPECT_GE(in_time.hits, std::max<std::uint64_t>(in_time.total - 1, 1));
  } else if (std::ranges::count(kTooFaint, GetParam()) == 0) {
    EXPECT_GE(catches.within(kOtherLiesWithinS).value(), 0.5);
  } else {
    EXPECT_GE(catches.verified.value(), 0.8);
  }
}

class PlainLiars : public testing::TestWithParam<std::string> {};

TEST_P(PlainLiars, AreNearlyAllCaughtWithinThreeSeconds) {
  constexpr std::size_t kLies = 150;
  constexpr std::uint64_t kMostRuns = 40;
  sim::Scenario scenario = shortened(GetParam());
  scenario.liars.at(0).count = 10;
  scenario.liars.at(0).spread_s = 8;
  check::Score score;
  for (; score.by_script[GetParam()].times_s.size() < kLies && scenario.seed <= kMostRuns; ++scenario.seed)
    score.merge(check::score_of(replayed(scenario)));
  const check::Share in_time = score.by_script[GetParam()].within(check::kCatchWithinS);
  EXPECT_GE(in_time.total, kLies);
  EXPECT_GE(in_time.value(), 0.95) << testing::PrintToString(score.by_script[GetParam()].times_s);
  EXPECT_LT(score.falsely_flagged.value(), 0.02);
}

std::string test_name(const testing::TestParamInfo<std::string>& test) {
  std::string name = test.param;
  std::ranges::replace(name, '-', '_');
  return name;
}

INSTANTIATE_TEST_SUITE_P(, ScriptedLiar, testing::ValuesIn(script_names()), test_name);
INSTANTIATE_TEST_SUITE_P(, PlainLiars, testing::Values("hidden-truck", "phantom-pedestrian", "moved-car"),
                         test_name);

}  // namespace
}  // namespace harborline
