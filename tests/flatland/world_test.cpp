#include "flatland/world.h"

#include <gmock/gmock.h>

#include <set>

namespace harborline::flatland {
namespace {

using testing::AllOf;
using testing::Ge;
using testing::Le;

// Plays the world out, checking that reports are well formed and in order, and returns a trace of them.
std::vector<float> play(World& world) {
  std::vector<float> trace;
  TruthFrame truth;
  std::vector<RecordedReport> reports;
  while (world.advance(truth, reports)) {
    EXPECT_TRUE(std::ranges::is_sorted(reports, {}, &RecordedReport::arrives));
    for (const RecordedReport& recorded : reports) {
      EXPECT_EQ(fault_in(recorded.report), std::nullopt);
      if (!recorded.report.objects.empty()) trace.push_back(recorded.report.objects.back().offset.x);
    }
  }
  return trace;
}

TEST(Flatland, TheSameSeedsGiveTheSameReports) {
  World first({.seed = 1, .make_seed = 2, .duration_s = 2});
  World again({.seed = 1, .make_seed = 2, .duration_s = 2});
  World other({.seed = 2, .make_seed = 2, .duration_s = 2});
  const std::vector<float> trace = play(first);
  EXPECT_EQ(trace, play(again));
  EXPECT_NE(trace, play(other));
}

TEST(Flatland, ProductionSensorsErrAsTheGradeSays) {
  World world({.seed = 1, .make_seed = 1, .duration_s = 30});
  play(world);
  const auto sum = [tallies = world.tallies()](auto of) {
    double total = 0;
    for (const Tally& tally : tallies) total += of(tally);
    return total;
  };
  const auto miss_share = [&](int kind) {
    return sum([&](const Tally& tally) { return tally.misses[kind]; }) /
           sum([&](const Tally& tally) { return tally.frames[kind]; });
  };
  EXPECT_THAT(miss_share(0), AllOf(Ge(0.009), Le(0.05)));
  EXPECT_THAT(miss_share(1), AllOf(Ge(0.027), Le(0.15)));
  EXPECT_THAT(std::sqrt(sum(std::mem_fn(&Tally::object_error_m2)) / sum(std::mem_fn(&Tally::listed))),
              AllOf(Ge(0.29), Le(0.7)));
  EXPECT_THAT(std::sqrt(sum(std::mem_fn(&Tally::pose_error_m2)) / sum(std::mem_fn(&Tally::reports))),
              AllOf(Ge(0.35), Le(0.65)));
}

TEST(Flatland, EveryScriptIsToldBeforeWitnesses) {
  World world({.seed = 1,
               .make_seed = 1,
               .duration_s = 25,
               .scripts = {kScriptNames.begin(), kScriptNames.end()},
               .liar_share = 0.6F});
  std::set<std::string> told;
  TruthFrame truth;
  std::vector<RecordedReport> reports;
  while (world.advance(truth, reports)) {
    for (const Lie& lie : truth.lies) {
      if (lie.active && lie.witnessed) told.insert(lie.script);
    }
  }
  EXPECT_THAT(told, testing::UnorderedElementsAreArray(kScriptNames));
}

}  // namespace
}  // namespace harborline::flatland
