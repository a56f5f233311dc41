#include "judge/sensor_model_file.h"

#include <nlohmann/json.hpp>

#include "base/error.h"
#include "base/wide_text.h"
#include "judge/model_fields.h"
#include "released/sensor_model.h"
#include "sight/forest_file.h"
#include "sight/skyline.h"

namespace harborline::judge {
namespace {

using namespace model_fields;

constexpr int kFormat = 2;
constexpr std::size_t kMaxFileBytes = 32 << 20;
constexpr int kMaxNesting = 16;

std::string text_of(const auto& names, const auto& values) {
  std::vector<std::string> fields;
  fields.reserve(names.size());
  for (std::size_t index = 0; index < names.size(); ++index)
    fields.push_back(fmt::format(R"("{}": {})", names[index], values[index]));
  return fmt::format("{{{}}}", fmt::join(fields, ", "));
}

std::string text_of(const MakeModel& model) {
  std::vector<std::string> limits;
  limits.reserve(kLieCount);
  for (std::size_t lie = 0; lie < kLieCount; ++lie)
    limits.push_back(fmt::format(R"("{}": {})", kLieNames[lie], text_of(kFamilyNames, model.limits_s[lie])));
  std::string optional = model.has_passed ? "\n\"passed\": true," : "";
  if (model.plain_truck_limit_s > 0)
    optional += fmt::format("\n\"plain_truck_limit_s\": {},", model.plain_truck_limit_s);
  if (!model.truck_forest.empty())
    optional +=
        fmt::format("\n\"truck_trees\": {},", sight::to_json(model.truck_forest, sight::kCloseFeatures));
  return fmt::format(
      "{{\n\"make\": {},{}\n\"limits_s\": {{\n  {}}},\n\"bar_nats\": {},\n\"usual\": {},\n\"least\": "
      "{},\n\"trees\": {}}}",
      Json(model.name).dump(), optional, fmt::join(limits, ",\n  "), text_of(kFamilyNames, model.bar_nats),
      text_of(kRateNames, model.usual), text_of(kRateNames, model.least),
      sight::to_json(model.forest, sight::kFeatures));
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
  if (const Json* trees = fields.find("truck_trees"))
    model.truck_forest = read_forest(*trees, sight::kCloseFeatures);
  if (const Json* limit = fields.find("plain_truck_limit_s"))
    model.plain_truck_limit_s = Fields::number_of(*limit, fields.path("plain_truck_limit_s"), kSeconds);
  fields.finish();
  return model;
}

SensorModel read_model(const Json& json, const MakeModel& defaults) {
  Fields fields(json, "");
  const Json* format = fields.find("format");
  if (format == nullptr || (*format != 1 && *format != kFormat))
    throw Error("not a sensor model: \"format\" must be 1 or {}", kFormat);
  std::vector<MakeModel> makes;
  if (*format == 1) {
    if (MakeModel make = released::read_model_of_format_1(fields, defaults); make != defaults)
      makes.push_back(std::move(make));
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

}  // namespace harborline::judge
