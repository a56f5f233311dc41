#include "sight/forest_file.h"

#include <nlohmann/json.hpp>

#include "base/error.h"

namespace harborline::sight {
namespace {

using Json = nlohmann::json;
using Features = std::span<const FeatureTraits>;

constexpr std::size_t kMaxTrees = 400;  // Each costs every missed look some nanoseconds.
constexpr float kLargest = 1e6F;

float number_of(const Json& json, std::string_view what) {
  if (!json.is_number() || std::abs(json.get<double>()) > kLargest)
    throw Error("{} must be a number from {} to {}", what, -kLargest, kLargest);
  return json.get<float>();
}

// A tree is a leaf's value, or [feature, threshold, the tree below it, the tree from it up].
void read_tree(const Json& json, Features features, std::size_t node, Tree& tree) {
  if (node >= Tree::kSplits) {
    if (json.is_array()) throw Error("a tree is over {} levels deep", Tree::kDepth);
    tree.leaves[node - Tree::kSplits] = number_of(json, "a leaf");
    return;
  }
  const bool splits = json.is_array();
  if (splits) {
    if (json.size() != 4 || !json[0].is_string())
      throw Error("a split must be [feature, threshold, tree, tree]");
    const auto feature = std::ranges::find(features, json[0].get<std::string>(), &FeatureTraits::name);
    if (feature == features.end()) throw Error("there is no feature {}", json[0].dump());
    tree.features[node] = static_cast<std::uint8_t>(feature - features.begin());
    tree.thresholds[node] = number_of(json[1], "a threshold");
  }
  read_tree(splits ? json[2] : json, features, 2 * node + 1, tree);
  read_tree(splits ? json[3] : json, features, 2 * node + 2, tree);
}

std::string subtree_text(const Tree& tree, Features features, std::size_t node) {
  if (node >= Tree::kSplits) return fmt::format("{}", tree.leaves[node - Tree::kSplits]);
  std::string below = subtree_text(tree, features, 2 * node + 1);
  const std::string above = subtree_text(tree, features, 2 * node + 2);
  if (below == above) return below;
  return fmt::format(R"(["{}",{},{},{}])", features[tree.features[node]].name, tree.thresholds[node].value(),
                     below, above);
}

}  // namespace

Forest read_forest(const Json& json, Features features) {
  if (!json.is_array() || json.size() > kMaxTrees)
    throw Error("\"trees\" must be a list of at most {}", kMaxTrees);
  Forest forest(json.size());
  for (std::size_t index = 0; index < forest.size(); ++index)
    read_tree(json[index], features, 0, forest[index]);
  return forest;
}

Forest parse_forest(std::string_view text, Features features) {
  return read_forest(Json::parse(text), features);
}

std::string to_json(const Forest& forest, Features features) {
  std::vector<std::string> trees;
  trees.reserve(forest.size());
  for (const Tree& tree : forest) trees.push_back(subtree_text(tree, features, 0));
  return fmt::format("[\n{}\n]\n", fmt::join(trees, ",\n"));
}

}  // namespace harborline::sight
