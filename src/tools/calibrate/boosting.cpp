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

Handle matrix_of(std::span<const Sample> samples, const sight::Forest& start, const Boosting& boosting) {
  std::vector<float> views;
  std::vector<float> labels;
  std::vector<float> weights;
  std::vector<float> margins;
  for (const Sample& sample : samples) {
    views.insert(views.end(), sample.view.begin(), sample.view.begin() + boosting.features);
    labels.push_back(sample.blind ? 0 : 1);
    weights.push_back(sample.weight);
    margins.push_back(sight::odds_of_seeing_nats(start, sample.view));
  }
  DMatrixHandle matrix = nullptr;
  check(XGDMatrixCreateFromMat_omp(views.data(), samples.size(), boosting.features, std::nanf(""), &matrix,
                                   boosting.threads));
  Handle handle(matrix, XGDMatrixFree);
  check(XGDMatrixSetFloatInfo(matrix, "label", labels.data(), samples.size()));
  check(XGDMatrixSetFloatInfo(matrix, "weight", weights.data(), samples.size()));
  check(XGDMatrixSetFloatInfo(matrix, "base_margin", margins.data(), samples.size()));
  return handle;
}

}  // namespace

sight::Forest boost(sight::Forest start, std::span<const Sample> samples, const Boosting& boosting) {
  if (samples.empty()) return start;
  const Handle matrix = matrix_of(samples, start, boosting);
  DMatrixHandle data = matrix.get();
  BoosterHandle booster = nullptr;
  check(XGBoosterCreate(&data, 1, &booster));
  const Handle owner(booster, XGBoosterFree);

  std::vector<int> slopes;
  for (const sight::FeatureTraits& feature : std::span(sight::kFeatures).first(boosting.features))
    slopes.push_back(-feature.slope);
  const auto set = [&](const char* name, const auto& value) {
    check(XGBoosterSetParam(booster, name, fmt::format("{}", value).c_str()));
  };
  set("objective", "binary:logistic");
  set("tree_method", "hist");
  set("max_bin", 64);
  set("max_depth", Tree::kDepth);
  set("max_delta_step", 3);
  set("eta", boosting.rate);
  set("lambda", boosting.least_blind);
  set("min_child_weight", boosting.least_blind / 4);
  set("monotone_constraints", fmt::format("({})", fmt::join(slopes, ",")));
  set("nthread", boosting.threads);
  set("verbosity", 0);
  for (int tree = 0; tree < boosting.trees; ++tree) check(XGBoosterUpdateOneIter(booster, tree, data));

  bst_ulong size = 0;
  const char* text = nullptr;
  check(XGBoosterSaveModelToBuffer(booster, R"({"format": "json"})", &size, &text));
  const auto saved = nlohmann::json::parse(text, text + size);
  for (const auto& fitted : saved["learner"]["gradient_booster"]["model"]["trees"])
    copy_tree(fitted, 0, 0, start.emplace_back());
  return start;
}

}  // namespace harborline::calibrate
