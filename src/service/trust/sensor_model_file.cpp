#include "trust/sensor_model_file.h"

#include <nlohmann/json.hpp>

#include "base/error.h"
#include "base/file.h"

namespace harborline::trust {
namespace {

using Json = nlohmann::ordered_json;

constexpr std::size_t kMaxFileBytes = 1 << 20;
constexpr std::array<const char*, fusion::kFamilyCount> kFamilyNames{"pedestrian", "two_wheeler", "car",
                                                                     "large"};

struct Limits {
  float low;
  float high;
};
constexpr Limits kRate{0.0001F, 0.99F};
constexpr Limits kSeconds{0.3F, 600};
constexpr Limits kSigma{0.01F, 10};

// Visits each number with its JSON pointer, so that reading and writing share one layout.
void each_number(auto& model, auto&& visit) {
  visit("/position_sigma_m", model.position_sigma_m, kSigma);
  visit("/size_sigma", model.size_sigma, kSigma);
  visit("/moved_limit_s", model.moved_limit_s, kSeconds);
  visit("/mislabel_limit_s", model.mislabel_limit_s, kSeconds);
  visit("/ghost_recurrence", model.ghost_recurrence, kRate);
  for (std::size_t index = 0; index < fusion::kFamilyCount; ++index) {
    auto& family = model.families[index];
    const std::string at = fmt::format("/{}/", kFamilyNames[index]);
    for (std::size_t band = 0; band < fusion::kBandCount; ++band) {
      visit(fmt::format("{}miss_rate/{}", at, band), family.miss_rate[band], kRate);
      visit(fmt::format("{}miss_limit_s/{}", at, band), family.miss_limit_s[band], kSeconds);
    }
    visit(at + "ghost_limit_s", family.ghost_limit_s, kSeconds);
  }
}

}  // namespace

SensorModel read_sensor_model(const std::filesystem::path& path) {
  InputFile file(path);
  return parse_sensor_model(file.read_all(kMaxFileBytes), file.name());
}

SensorModel parse_sensor_model(std::string_view text, std::string_view source) {
  Json json;
  try {
    json = Json::parse(text);
  } catch (const Json::exception& fault) {
    throw Error("{}: {}", source, fault.what());
  }
  if (!json.contains("format") || json["format"] != kSensorModelFormat) {
    throw Error("{}: not a sensor model: \"format\" must be {}", source, kSensorModelFormat);
  }
  SensorModel model;
  each_number(model, [&](const std::string& name, float& value, Limits limits) {
    const Json::json_pointer pointer(name);
    if (!json.contains(pointer)) return;
    const Json& given = json[pointer];
    if (!given.is_number() || given.get<float>() < limits.low || given.get<float>() > limits.high) {
      throw Error("{}: {} must be a number from {} to {}", source, name, limits.low, limits.high);
    }
    value = given.get<float>();
  });
  return model;
}

std::string to_json(const SensorModel& model) {
  Json json{{"format", model.format}};
  each_number(model, [&](const std::string& name, float value, Limits) {
    json[Json::json_pointer(name)] = std::round(static_cast<double>(value) * 1e4) / 1e4;
  });
  return json.dump(2) + "\n";
}

}  // namespace harborline::trust
