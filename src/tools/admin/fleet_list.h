// A list of vehicles, as a spreadsheet saves it in CSV.
#pragma once

#include <map>
#include <span>

#include "admin/application.h"

namespace harborline::admin {

// One that a command reads beside those of enrolment. Its heading may end in its unit, as "Length (m)" does.
struct FurtherColumn {
  std::string_view name;
  std::string_view unit{};
};

// A row's cells in those that are not blank, by their names.
using OtherCells = std::map<std::string, std::string>;

struct FleetList {
  std::vector<Application> vehicles;
  std::vector<OtherCells> other_cells;  // Of each vehicle.
  std::vector<std::string> ignored_columns;
  std::vector<std::size_t> lines_of_totals;  // These rows are no vehicles.
};

// The header is the row, under any title, with a `name` or `vehicle` column. It may also have `group`,
// `make`, `station`, `thinned` and any of kProfileFields, in any order and letter case. Cells are split by
// commas, semicolons or tabs, as the header is. Throws Error, naming the line.
FleetList parse_fleet_list(std::string_view text, std::string_view source,
                           std::span<const FurtherColumn> further = {});
// It names on standard error the columns and rows that it ignores.
FleetList read_fleet_list(const std::filesystem::path& path, std::span<const FurtherColumn> further = {});

// With a decimal point or comma. Throws Error, whose message begins with `origin`.
float number_in(const std::string& cell, std::string_view field, const std::string& origin);

}  // namespace harborline::admin
