#include "trust/sensor_model_file.h"

#include <nlohmann/json.hpp>

#include "base/error.h"
#include "base/wide_text.h"
#include "sight/view.h"

namespace harborline::trust {
namespace {

using Json = nlohmann::json;
using sight::Tree;
using Features = std::span<const sight::FeatureTraits>;

constexpr int kFormat = 2;
constexpr std::size_t kMaxFileBytes = 32 << 20;
constexpr int kMaxNesting = 16;
constexpr std::size_t kMaxTrees = 400;  // Each costs every missed look some nanoseconds.

struct Bounds {
  float low;
  float high;
};
constexpr Bounds kRate{1e-5F, 100};
constexpr Bounds kSeconds{0.3F, 600};
constexpr Bounds kNats{-50, 50};

// One JSON object, every key of which must be used.
class Fields {
 public:
  Fields(const Json& object, std::string path) : object_(object), path_(std::move(path)) {
    if (!object.is_object()) throw Error("{} must be an object", path_.empty() ? "the model" : path_);
  }

  const Json* find(std::string_view key) {
    known_.emplace_back(key);
    const auto found = object_.find(key);
    return found == object_.end() ? nullptr : &*found;
  }
  std::string path(std::string_view key) const { return fmt::format("{}/{}", path_, key); }

  void number(std::string_view key, Bounds bounds, float& value) {
    if (const Json* given = find(key)) value = number_of(*given, path(key), bounds);
  }
  void object(std::string_view key, auto read) {
    const Json* given = find(key);
    if (given == nullptr) return;
    Fields inner(*given, path(key));
    read(inner);
    inner.finish();
  }
  void numbers(std::string_view key, const auto& names, Bounds bounds, auto& values) {
    object(key, [&](Fields& inner) {
      for (std::size_t index = 0; index < names.size(); ++index)
        inner.number(names[index], bounds, values[index]);
    });
  }
  void finish() const {
    for (const auto& item : object_.items()) {
      if (std::ranges::find(known_, item.key()) == known_.end())
        throw Error("{} is not a field of a sensor model. Those allowed there are {}", path(item.key()),
                    fmt::join(known_, ", "));
    }
  }

  static float number_of(const Json& given, std::string_view path, Bounds bounds) {
    if (!given.is_number() || given.get<float>() < bounds.low || given.get<float>() > bounds.high)
      throw Error("{} must be a number from {} to {}", path, bounds.low, bounds.high);
    return given.get<float>();
  }

 private:
  const Json& object_;
  std::string path_;
  std::vector<std::string> known_;
};

// A tree is a leaf's value, or [feature, threshold, the tree below it, the tree from it up].
void read_tree(const Json& json, Features features, std::size_t node, Tree& tree) {
  constexpr Bounds kAny{-1e6F, 1e6F};
  if (node >= Tree::kSplits) {
    if (json.is_array()) throw Error("a tree is over {} levels deep", Tree::kDepth);
    tree.leaves[node - Tree::kSplits] = Fields::number_of(json, "a leaf", kAny);
    return;
  }
  const bool splits = json.is_array();
  if (splits) {
    if (json.size() != 4 || !json[0].is_string())
      throw Error("a split must be [feature, threshold, tree, tree]");
    const auto feature = std::ranges::find(features, json[0].get<std::string>(), &sight::FeatureTraits::name);
    if (feature == features.end()) throw Error("there is no feature {}", json[0].dump());
    tree.features[node] = static_cast<std::uint8_t>(feature - features.begin());
    tree.thresholds[node] = Fields::number_of(json[1], "a threshold", kAny);
  }
  read_tree(splits ? json[2] : json, features, 2 * node + 1, tree);
  read_tree(splits ? json[3] : json, features, 2 * node + 2, tree);
}

sight::Forest read_forest(const Json& json, Features features) {
  if (!json.is_array() || json.size() > kMaxTrees)
    throw Error("\"trees\" must be a list of at most {}", kMaxTrees);
  sight::Forest forest(json.size());
  for (std::size_t index = 0; index < forest.size(); ++index)
    read_tree(json[index], features, 0, forest[index]);
  return forest;
}

std::string subtree_text(const Tree& tree, Features features, std::size_t node) {
  if (node >= Tree::kSplits) return fmt::format("{}", tree.leaves[node - Tree::kSplits]);
  std::string below = subtree_text(tree, features, 2 * node + 1);
  const std::string above = subtree_text(tree, features, 2 * node + 2);
  if (below == above) return below;
  return fmt::format(R"(["{}",{},{},{}])", features[tree.features[node]].name, tree.thresholds[node].value(),
                     below, above);
}

std::string text_of(const auto& names, const auto& values) {
  std::vector<std::string> fields;
  for (std::size_t index = 0; index < names.size(); ++index)
    fields.push_back(fmt::format(R"("{}": {})", names[index], values[index]));
  return fmt::format("{{{}}}", fmt::join(fields, ", "));
}

std::string text_of(const MakeModel& model) {
  std::vector<std::string> limits;
  for (std::size_t lie = 0; lie < kLieCount; ++lie)
    limits.push_back(fmt::format(R"("{}": {})", kLieNames[lie], text_of(kFamilyNames, model.limits_s[lie])));
  return fmt::format(
      "{{\n\"make\": {},{}\n\"limits_s\": {{\n  {}}},\n\"bar_nats\": {},\n\"usual\": {},\n\"least\": "
      "{},\n\"trees\": {}}}",
      Json(model.name).dump(), model.has_passed ? "\n\"passed\": true," : "", fmt::join(limits, ",\n  "),
      text_of(kFamilyNames, model.bar_nats), text_of(kRateNames, model.usual),
      text_of(kRateNames, model.least), to_json(model.forest, sight::kFeatures));
}

MakeModel read_make(Fields fields, MakeModel model) {
  if (const Json* name = fields.find("make")) {
    if (!name->is_string()) throw Error("{} must be text", fields.path("make"));
    model.name = name->get<std::string>();
  }
  if (const Json* passed = fields.find("passed")) {
    if (!passed->is_boolean()) throw Error("{} must be true or false", fields.path("passed"));
    model.has_passed = passed->get<bool>();
  }
  fields.object("limits_s", [&](Fields& limits) {
    for (std::size_t lie = 0; lie < kLieCount; ++lie)
      limits.numbers(kLieNames[lie], kFamilyNames, kSeconds, model.limits_s[lie]);
  });
  fields.numbers("bar_nats", kFamilyNames, kNats, model.bar_nats);
  fields.numbers("usual", kRateNames, kRate, model.usual);
  fields.numbers("least", kRateNames, kRate, model.least);
  if (const Json* trees = fields.find("trees")) model.forest = read_forest(*trees, sight::kFeatures);
  fields.finish();
  return model;
}

// Format 1 has one model for every make. Each of its values scales today's by as much as it did its own
// default.
MakeModel read_format_1(Fields& fields, MakeModel model) {
  constexpr ByFamily<float> kMissLimitsS{2.75F, 6, 2.7F, 2};
  constexpr ByFamily<float> kGhostLimitsS{2.4F, 2.6F, 2.8F, 2.8F};
  const auto ratio = [](Fields& from, std::string_view key, Bounds bounds, float usual) {
    float value = usual;
    from.number(key, bounds, value);
    return value / usual;
  };
  const auto nearest_band = [](Fields& from, std::string_view key, Bounds bounds) -> std::optional<float> {
    const Json* list = from.find(key);
    if (list == nullptr || (list->is_array() && list->empty())) return std::nullopt;
    if (!list->is_array()) throw Error("{} must be a list", from.path(key));
    for (const Json& value : *list) Fields::number_of(value, from.path(key), bounds);
    return list->front().get<float>();
  };
  const auto scale = [&](Lie lie, std::size_t family, float by) {
    float& limit_s = model.limits_s[raw(lie)][family];
    limit_s = std::clamp(limit_s * by, kSeconds.low, kSeconds.high);
  };
  const float moved = ratio(fields, "moved_limit_s", kSeconds, 1.8F);
  const float mislabelled = ratio(fields, "mislabel_limit_s", kSeconds, 2.5F);
  for (const auto& [rate, key, usual] : {std::tuple(kPlaceVariance, "position_sigma_m", 0.33F),
                                         std::tuple(kSizeVariance, "size_sigma", 0.075F)}) {
    const float sigmas = ratio(fields, key, {0.01F, 10}, usual);
    for (Rates* rates : {&model.usual, &model.least})
      (*rates)[rate] = std::clamp((*rates)[rate] * sigmas * sigmas, kRate.low, kRate.high);
  }
  ratio(fields, "ghost_recurrence", kRate, 1);
  for (std::size_t family = 0; family < kFamilyCount; ++family) {
    scale(Lie::kMoved, family, moved);
    scale(Lie::kResized, family, mislabelled);
    scale(Lie::kReclassified, family, mislabelled);
    fields.object(kFamilyNames[family], [&](Fields& inner) {
      nearest_band(inner, "miss_rate", kRate);
      scale(Lie::kHidden, family,
            nearest_band(inner, "miss_limit_s", kSeconds).value_or(kMissLimitsS[family]) /
                kMissLimitsS[family]);
      scale(Lie::kPhantom, family, ratio(inner, "ghost_limit_s", kSeconds, kGhostLimitsS[family]));
    });
  }
  return model;
}

SensorModel read_model(const Json& json, const MakeModel& defaults) {
  Fields fields(json, "");
  const Json* format = fields.find("format");
  if (format == nullptr || (*format != 1 && *format != kFormat))
    throw Error("not a sensor model: \"format\" must be 1 or {}", kFormat);
  std::vector<MakeModel> makes;
  if (*format == 1) {
    if (MakeModel make = read_format_1(fields, defaults); make != defaults) makes.push_back(std::move(make));
  } else if (const Json* list = fields.find("makes")) {
    if (!list->is_array()) throw Error("/makes must be a list");
    for (const Json& make : *list)
      makes.push_back(read_make({make, fmt::format("/makes/{}", makes.size())}, defaults));
  }
  fields.finish();
  SensorModel model;
  for (MakeModel& make : makes) {
    const std::size_t before = model.makes.size();
    const std::string name = make.name;
    make.version = fmt::format("{:08x}", static_cast<std::uint32_t>(make_id(text_of(make))));
    model.put(std::move(make));
    if (model.makes.size() == before) throw Error("the make \"{}\" has two models", name);
  }
  return model;
}

}  // namespace

SensorModel parse_sensor_model(std::string_view text, std::string_view source, const MakeModel& defaults) {
  const auto bound_nesting = [](int depth, Json::parse_event_t, Json&) {
    if (depth > kMaxNesting) throw Error("it nests over {} deep", kMaxNesting);
    return true;
  };
  try {
    return read_model(Json::parse(text, bound_nesting), defaults);
  } catch (const Json::exception& fault) {
    throw Error("{}: {}", source, fault.what());
  } catch (const Error& fault) {
    throw Error("{}: {}", source, fault.what());
  }
}

SensorModel read_sensor_model(const std::filesystem::path& path, const MakeModel& defaults) {
  InputFile file(path);
  return parse_sensor_model(read_text(file, kMaxFileBytes), file.name(), defaults);
}

std::string to_json(const SensorModel& model) {
  std::vector<std::string> makes;
  makes.reserve(model.makes.size());
  for (const auto& [id, make] : model.makes) makes.push_back(text_of(make));
  return fmt::format("{{\"format\": {}, \"makes\": [{}]}}\n", kFormat, fmt::join(makes, ",\n"));
}

sight::Forest parse_forest(std::string_view text, Features features) {
  return read_forest(Json::parse(text), features);
}

std::string to_json(const sight::Forest& forest, Features features) {
  std::vector<std::string> trees;
  trees.reserve(forest.size());
  for (const Tree& tree : forest) trees.push_back(subtree_text(tree, features, 0));
  return fmt::format("[\n{}\n]\n", fmt::join(trees, ",\n"));
}

}  // namespace harborline::trust
