#include "ratio/model.h"

#include <gmock/gmock.h>

#include <random>

#include "tests/base/error_of.h"

namespace harborline::ratio {
namespace {

using testing::HasSubstr;

// The thresholds that a head's trees use for each feature, between which its ratio is flat.
std::vector<std::vector<float>> thresholds_of(std::size_t head) {
  std::vector<std::vector<float>> thresholds(traits_of(lie_of(head)).size(), {-1.0F});
  for (const sight::Tree& tree : built_in_model().trees_of(head)) {
    for (std::size_t split = 0; split < sight::Tree::kSplits; ++split)
      thresholds.at(tree.features[split]).push_back(tree.thresholds[split].value());
  }
  return thresholds;
}

// So no liar gains by ageing a run, or by a better view, and no make is judged more harshly for erring more.
TEST(BuiltInModel, NoFeatureWorksAgainstItsSlope) {
  std::mt19937 random(1);
  for (std::size_t head = 0; head < kHeadNames.size(); ++head) {
    const auto traits = traits_of(lie_of(head));
    const auto thresholds = thresholds_of(head);
    const auto draw = [&](std::size_t feature) {
      return thresholds[feature][random() % thresholds[feature].size()];
    };
    int rises = 0;
    for (int run = 0; run < 100; ++run) {
      Features features{};
      for (std::size_t feature = 0; feature < traits.size(); ++feature) features[feature] = draw(feature);
      const float nats = built_in_model().excess_nats(head, features);
      for (std::size_t feature = 0; feature < traits.size(); ++feature) {
        Features more = features;
        more[feature] = std::max(features[feature], draw(feature));
        const float gain =
            (built_in_model().excess_nats(head, more) - nats) * static_cast<float>(traits[feature].slope);
        ASSERT_GE(gain, -1e-3F) << kHeadNames[head] << ", " << traits[feature].name;
        rises += gain > 0 ? 1 : 0;
      }
    }
    EXPECT_GT(rises, 0) << kHeadNames[head];
  }
}

TEST(Model, NamesWhatIsWrongWithAFile) {
  EXPECT_THAT(error_of([] { Model("{"); }), HasSubstr("not a model of the judge"));
  EXPECT_THAT(
      error_of([] { Model(R"({"heads": {"hidden": {"bar_nats": 0, "trees": [["luck", 1, 0, 1]]}}})"); }),
      HasSubstr("luck"));
}

}  // namespace
}  // namespace harborline::ratio
