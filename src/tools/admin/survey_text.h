#pragma once

#include <nlohmann/json_fwd.hpp>
#include <span>

#include "admin/survey.h"

namespace harborline::admin {

// The first few, and how many more there are.
std::string some_of(const std::vector<std::string>& names);

// A summary, a table of the nodes, and then troubles_text.
std::string status_text(const Survey& survey);
std::string status_json(const Survey& survey);

// Parts of status_json that the console shares. The first two may be null.
nlohmann::ordered_json advice_json(const Survey& survey, const NodeView& view);
// The share of the nodes' reports that had null trust, in about the last minute.
nlohmann::ordered_json null_trust_json(std::span<const NodeView> nodes);
nlohmann::ordered_json makes_json(const Survey& survey);

// One paragraph for each thing that is wrong, with the regions that it affects. Empty if nothing is.
std::string troubles_text(const Survey& survey);

}  // namespace harborline::admin
