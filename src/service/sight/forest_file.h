// Trees as JSON.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>

#include "sight/forest.h"

namespace harborline::sight {

// Both throw Error, naming the cause.
Forest read_forest(const nlohmann::json& json, std::span<const FeatureTraits> features);
Forest parse_forest(std::string_view text, std::span<const FeatureTraits> features);

std::string to_json(const Forest& forest, std::span<const FeatureTraits> features);

}  // namespace harborline::sight
