// Text for a terminal.
#pragma once

#include <string>
#include <vector>

namespace harborline::admin {

using Row = std::vector<std::string>;

// Control characters would be commands to a terminal.
std::string printable(const std::string& text);

// The rows, printable and aligned. There is at least one, and none is longer than the first.
std::string columns(std::vector<Row> rows);

}  // namespace harborline::admin
