#include "calibrate/boosting.h"

#include <xgboost/c_api.h>

#include <nlohmann/json.hpp>

#include "base/error.h"

namespace harborline::calibrate {
namespace {

using sight::Tree;
using Handle = std::unique_ptr<void, int (*)(void*)>;

void check(int status) {
  if (status != 0) throw Error("the fit failed: {}", XGBGetLastError());
}

// Three decimals keep a model's file short, and change no verdict.
float rounded(float value) { return std::round(value * 1000) / 1000; }

void copy_tree(const nlohmann::json& fitted, int from, std::size_t node, Tree& tree) {
  const int below = fitted["left_children"][from];
  const float value = fitted["split_conditions"][from];
  if (node >= Tree::kSplits) {
    tree.leaves[node - Tree::kSplits] = rounded(value);
    return;
  }
  if (below >= 0) {
    tree.features[node] = fitted["split_indices"][from];
    tree.thresholds[node] = std::floor(value * 1000) / 1000;
  }
  copy_tree(fitted, below >= 0 ? below : from, 2 * node + 1, tree);
  copy_tree(fitted, below >= 0 ? fitted["right_children"][from].get<int>() : from, 2 * node + 2, tree);
}

Handle matrix_of(const Examples& examples, int threads) {
  const std::size_t count = examples.labels.size();
  DMatrixHandle matrix = nullptr;
  check(XGDMatrixCreateFromMat_omp(examples.values.data(), count, examples.features.size(), std::nanf(""),
                                   &matrix, threads));
  Handle handle(matrix, XGDMatrixFree);
  check(XGDMatrixSetFloatInfo(matrix, "label", examples.labels.data(), count));
  check(XGDMatrixSetFloatInfo(matrix, "weight", examples.weights.data(), count));
  check(XGDMatrixSetFloatInfo(matrix, "base_margin", examples.known_nats.data(), count));
  return handle;
}

}  // namespace

void Examples::add(std::span<const float> row, bool label, float weight, float nats) {
  values.insert(values.end(), row.begin(), row.begin() + std::ssize(features));
  labels.push_back(label ? 1 : 0);
  weights.push_back(weight);
  known_nats.push_back(nats);
}

sight::Forest boost(const Examples& examples, const Boosting& boosting) {
  if (examples.labels.empty()) return {};
  const Handle matrix = matrix_of(examples, boosting.threads);
  DMatrixHandle data = matrix.get();
  BoosterHandle booster = nullptr;
  check(XGBoosterCreate(&data, 1, &booster));
  const Handle owner(booster, XGBoosterFree);

  std::vector<int> slopes;
  for (const sight::FeatureTraits& feature : examples.features) slopes.push_back(feature.slope);
  const auto set = [&](const char* name, const auto& value) {
    check(XGBoosterSetParam(booster, name, fmt::format("{}", value).c_str()));
  };
  set("objective", "binary:logistic");
  set("tree_method", "hist");
  set("max_bin", 64);
  set("max_depth", Tree::kDepth);
  set("max_delta_step", 3);
  set("eta", boosting.rate);
  set("lambda", boosting.least_rare);
  set("min_child_weight", boosting.least_rare / 4);
  set("monotone_constraints", fmt::format("({})", fmt::join(slopes, ",")));
  set("nthread", boosting.threads);
  set("verbosity", 0);
  for (int tree = 0; tree < boosting.trees; ++tree) check(XGBoosterUpdateOneIter(booster, tree, data));

  bst_ulong size = 0;
  const char* text = nullptr;
  check(XGBoosterSaveModelToBuffer(booster, R"({"format": "json"})", &size, &text));
  const auto saved = nlohmann::json::parse(text, text + size);
  sight::Forest forest;
  for (const auto& fitted : saved["learner"]["gradient_booster"]["model"]["trees"])
    copy_tree(fitted, 0, 0, forest.emplace_back());
  return forest;
}

sight::Forest boost_views(sight::Forest start, std::span<const Sample> samples, const Boosting& boosting,
                          std::size_t features) {
  Examples examples{std::span(sight::kFeatures).first(features)};
  for (const Sample& sample : samples)
    examples.add(sample.view, !sample.blind, sample.weight, sight::odds_nats(start, sample.view));
  std::ranges::copy(boost(examples, boosting), std::back_inserter(start));
  return start;
}

}  // namespace harborline::calibrate
