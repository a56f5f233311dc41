#include <gmock/gmock.h>

#include <set>

#include "corpus/harvest.h"
#include "sim/scenario.h"
#include "tests/base/error_of.h"

namespace harborline::corpus {
namespace {

using evaluate::Source;
using testing::HasSubstr;

constexpr std::uint64_t kDraws = 3000;

TEST(Corpus, NothingIsFittedToTheValidationGeneratorOrToARealDetectorsLog) {
  for (const Split split : {Split::kTraining, Split::kTrial, Split::kTest}) {
    for (std::uint64_t number = 0; number < kDraws; ++number) {
      const evaluate::Order order = draw(split, number).order;
      ASSERT_NE(order.source, Source::kValidation);
      if (order.source != Source::kSimulator || number > 100) continue;
      const sim::Scenario scenario = sim::load_scenario(
          std::filesystem::path(HARBORLINE_SOURCE_DIR) / "scenarios" / (order.scenario + ".toml"),
          order.settings);
      ASSERT_FALSE(scenario.sensors.log);
      ASSERT_TRUE(
          std::ranges::none_of(scenario.makes, [](const auto& make) { return make.log.has_value(); }));
    }
  }
  EXPECT_EQ(draw(Split::kValidation, 7).order.source, Source::kValidation);
}

TEST(Corpus, RealErrorsNeedTheirLog) {
  EXPECT_THAT(error_of([] { draw(Split::kReal, 0); }), HasSubstr("--kitti"));
  EXPECT_THAT(draw(Split::kReal, 0, "AB3DMOT").order.settings.back(), HasSubstr("AB3DMOT/scripts"));
}

TEST(Corpus, NoTwoSplitsShareTrafficOrAMake) {
  std::uint64_t above = 100'000'000;  // The other benchmarks' seeds.
  for (const Split split : {Split::kTraining, Split::kTrial, Split::kTest, Split::kValidation}) {
    const evaluate::Order first = draw(split, 0).order;
    const evaluate::Order last = draw(split, kSeedsOfASplit - 1).order;
    EXPECT_GT(std::min(first.seed, first.make_seed), above);
    above = std::max(last.seed, last.make_seed);
    EXPECT_THAT(error_of([&] { draw(split, kSeedsOfASplit); }), HasSubstr("only"));
  }
}

TEST(Corpus, TrainingMeetsEveryGradeFleetAndWeatherOnMoreThanOneGenerator) {
  std::map<std::string, std::set<Source>> met;
  for (std::uint64_t number = 0; number < 1600; ++number) {
    const Draw drawn = draw(Split::kTraining, number);
    for (const auto& [key, tag] : drawn.tags) met[tag].insert(drawn.order.source);
  }
  for (const char* tag :
       {"exact", "production", "research", "lasting ghosts", "mixed", "unnamed", "one make", "rain", "fog",
        "fog_banks", "night", "low_sun", "canyon", "lossy", "jam", "ten minutes"})
    EXPECT_GE(met[tag].size(), 2U) << tag;
  EXPECT_EQ(met["yard"].size(), 1U);
}

class Generators : public testing::TestWithParam<Source> {
 protected:
  Draw drawn(double duration_s) const {
    const bool simulated = GetParam() == Source::kSimulator;
    return {{.source = GetParam(),
             .seed = 5,
             .make_seed = 6,
             .duration_s = duration_s,
             .scripts = {simulated ? "phantom-pedestrian" : "phantom_pedestrian"},
             .liar_share = 0.2F,
             .settings = {"city.spacing_m = 300\ntraffic = {connected = 40, unconnected = 10}"},
             .restless = true}};
  }
};

TEST_P(Generators, ARestlessLiarLiesAgain) {
  const auto recording = open(drawn(30));
  Story story;
  std::map<VehicleId, std::set<std::size_t>> told;
  TruthFrame truth;
  for (std::vector<RecordedReport> reports; recording->advance(truth, reports);) {
    story.add(truth);
    for (const Lie& lie : truth.lies) {
      if (const auto episode = story.lie_about(lie.liar, lie.place)) told[lie.liar].insert(*episode);
      ASSERT_FALSE(story.lie_about(lie.liar, lie.place + Vec2{10, 0}));
    }
  }
  EXPECT_TRUE(std::ranges::any_of(told, [](const auto& liar) { return liar.second.size() >= 2; }));
}

TEST_P(Generators, AnExactSensorHasNoGhostsAndAFaultyOneSlips) {
  const auto slips_with = [&](float errors) {
    Draw honest = drawn(3);
    honest.order.scripts.clear();
    honest.order.errors = errors;
    honest.order.slips = true;
    const auto recording = open(honest);
    std::array<int, 2> slips{};
    TruthFrame truth;
    for (std::vector<RecordedReport> reports; recording->advance(truth, reports);)
      for (const Lie& slip : recording->slips()) ++slips.at(raw(slip.kind));
    return slips;
  };
  const auto [exact_misses, exact_ghosts] = slips_with(0);
  EXPECT_EQ(exact_ghosts, 0);
  EXPECT_GT(slips_with(8)[raw(LieKind::kHidden)], exact_misses);
}

INSTANTIATE_TEST_SUITE_P(Corpus, Generators,
                         testing::Values(Source::kSimulator, Source::kFlatland, Source::kRaycast));

// The checker's counts, over the first exact squares.
std::array<int, 3> lies_caught_and_accused() {
  std::array<int, 3> counts{};
  for (std::uint64_t number = 0; number < 200; ++number) {
    const Draw drawn = draw(Split::kTrial, number);
    if (!drawn.in_a_square || drawn.tags.at("grade") != "exact") continue;
    const Harvest gathered = harvest(drawn);
    counts[0] += gathered.verdicts.at("plain_lies").get<int>();
    counts[1] += gathered.verdicts.at("plain_lies_caught").get<int>();
    const nlohmann::json story = gathered.story.to_json();
    for (const nlohmann::json& vehicle : story.at("vehicles"))
      counts[2] +=
          !vehicle.at("liar").get<bool>() && gathered.verdicts.at("blamed_s").contains(vehicle.at("name"));
  }
  return counts;
}

TEST(Corpus, AnExactSquareHasWitnessedLiesAndNothingElseToAccuse) {
  const auto [lies, caught, accused] = lies_caught_and_accused();
  EXPECT_GE(lies, 8);
  EXPECT_GE(caught, lies * 3 / 4);
  EXPECT_EQ(accused, 0);
}

TEST(Corpus, OneDrawGivesTheSameRowsAndOnlyLiarsRunsAreLabelled) {
  const Draw drawn{{.seed = 9,
                    .make_seed = 9,
                    .duration_s = 12,
                    .scripts = {"hidden-truck", "phantom-pedestrian"},
                    .liar_share = 0.3F,
                    .settings = {"city.spacing_m = 300\ntraffic = {connected = 25, unconnected = 15}"},
                    .true_objects = false}};
  const Harvest first = harvest(drawn);
  const Harvest second = harvest(drawn);
  ASSERT_EQ(first.rows.size(), second.rows.size());
  int labelled = 0;
  for (std::size_t index = 0; const Row& row : first.rows) {
    ASSERT_EQ(row.features, second.rows[index++].features);
    if (row.lie < 0) continue;
    ++labelled;
    EXPECT_EQ(first.story.episode(static_cast<std::size_t>(row.lie)).vehicle, row.vehicle);
  }
  EXPECT_GT(labelled, 0);
}

}  // namespace
}  // namespace harborline::corpus
