#pragma once

#include "admin/survey.h"

namespace harborline::admin {

// The first few, and how many more there are.
std::string some_of(const std::vector<std::string>& names);

// A summary, a table of the nodes, and then troubles_text.
std::string status_text(const Survey& survey);
std::string status_json(const Survey& survey);

// One paragraph for each thing that is wrong, with the regions that it affects. Empty if nothing is.
std::string troubles_text(const Survey& survey);

}  // namespace harborline::admin
