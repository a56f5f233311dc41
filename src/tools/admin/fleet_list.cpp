#include "admin/fleet_list.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include <map>
#include <set>

#include "admin/table.h"
#include "base/contains.h"
#include "base/error.h"
#include "base/names.h"
#include "base/wide_text.h"

namespace harborline::admin {
namespace {

// About a million vehicles.
constexpr std::size_t kMaxFileBytes = 64 << 20;
constexpr std::string_view kDelimiters = ",;\t";
constexpr std::array<std::string_view, 5> kWordsForTotal{"total", "totals", "subtotal", "grand total", "sum"};

bool heads_names(const std::string& heading) {
  const std::string word = plain_heading(heading);
  return word == "name" || word == "vehicle";
}

struct Columns {
  std::size_t count = 0;
  std::optional<std::size_t> name;
  std::optional<std::size_t> group;
  std::optional<std::size_t> make;
  std::optional<std::size_t> station;
  std::optional<std::size_t> thinned;
  std::array<std::optional<std::size_t>, kProfileFields.size()> profile;
  std::vector<std::pair<FurtherColumn, std::optional<std::size_t>>> further;
  std::vector<std::string> ignored;

  Columns() = default;
  Columns(const TableRow& header, std::string_view source, std::span<const FurtherColumn> wanted)
      : count(header.cells.size()) {
    for (const FurtherColumn& column : wanted) further.emplace_back(column, std::nullopt);
    for (std::size_t index = 0; index < count; ++index) {
      const std::string& heading = header.cells[index];
      std::optional<std::size_t>* column = headed(heading);
      if (column == nullptr && !heading.empty()) ignored.push_back(heading);
      if (column == nullptr) continue;
      if (*column) {
        throw Error("{}:{}: the columns \"{}\" and \"{}\" mean the same: remove or rename one", source,
                    header.line, header.cells[**column], heading);
      }
      *column = index;
    }
    if (!name) throw Error("{}:{}: the header mixes commas, semicolons and tabs", source, header.line);
  }

  std::optional<std::size_t>* headed(const std::string& heading) {
    if (heads_names(heading)) return &name;
    if (plain_heading(heading) == "group") return &group;
    if (plain_heading(heading) == "make") return &make;
    if (plain_heading(heading) == "station") return &station;
    if (plain_heading(heading) == "thinned") return &thinned;
    for (std::size_t field = 0; field < profile.size(); ++field) {
      if (plain_heading(heading) == plain_heading(kProfileFields[field].name)) return &profile[field];
    }
    for (auto& [column, index] : further) {
      const std::string word = plain_heading(heading);
      if (word == column.name || word == fmt::format("{}{}", column.name, column.unit)) return &index;
    }
    return nullptr;
  }
};

bool truth_in(const std::string& cell, std::string_view field, const std::string& origin) {
  bool value = false;
  if (!absl::SimpleAtob(cell, &value))
    throw Error("{}{} is \"{}\", and must be true or false", origin, field, cell);
  return value;
}

Application application_in(TableRow row, const Columns& columns, std::string_view source) {
  const std::string origin = fmt::format("{}:{}: ", source, row.line);
  while (row.cells.back().empty()) row.cells.pop_back();
  if (row.cells.size() > columns.count)
    throw Error("{}the row has {} cells, and the header {}", origin, row.cells.size(), columns.count);
  row.cells.resize(columns.count);
  Application application{.name = row.cells[*columns.name], .origin = origin};
  // A blank cell says nothing, so an enrolled vehicle keeps what it has.
  const auto cell = [&](std::optional<std::size_t> column) {
    return column && !row.cells[*column].empty() ? std::optional(row.cells[*column]) : std::nullopt;
  };
  application.group = cell(columns.group);
  application.make = cell(columns.make);
  if (const auto station = cell(columns.station)) application.station = station_in(*station, origin);
  if (const auto thinned = cell(columns.thinned)) application.thinned = truth_in(*thinned, "thinned", origin);
  for (std::size_t field = 0; field < kProfileFields.size(); ++field) {
    if (const auto number = cell(columns.profile[field]))
      application.profile[field] = number_in(*number, kProfileFields[field].name, origin);
  }
  return application;
}

OtherCells other_cells_in(const TableRow& row, const Columns& columns) {
  OtherCells cells;
  for (const auto& [column, index] : columns.further) {
    if (index && *index < row.cells.size() && !row.cells[*index].empty())
      cells.emplace(column.name, row.cells[*index]);
  }
  return cells;
}

// A spreadsheet labels its sums in the first column, which may not be the names'.
bool is_total(const TableRow& row, const Columns& columns) {
  const auto says_total = [](const std::string& cell) {
    return contains(kWordsForTotal, absl::AsciiStrToLower(absl::StripSuffix(cell, ":")));
  };
  const std::string name = *columns.name < row.cells.size() ? row.cells[*columns.name] : "";
  return says_total(name) || (says_total(row.cells.front()) && name.empty());
}

// A line, as far as it takes to tell a header from a title or a vehicle's row.
struct Heads {
  std::size_t number = 0;
  std::string_view line;
  std::vector<std::string> headings;  // Plain.
  std::optional<std::size_t> name;    // The index of the heading for the names.
  std::ptrdiff_t known = 0;           // How many of the headings mean something.
  bool is_label = false;              // As in "Name:,Spring pilot" or "Date:,1 May".

  Heads(std::string_view text, std::size_t line_number) : number(line_number), line(text) {
    std::vector<std::string> cells(1);
    bool quoted = false;
    for (const char letter : line) {
      quoted ^= letter == '"';
      if (!quoted && contains(kDelimiters, letter)) {
        cells.emplace_back();
      } else if (letter != '"' && letter != ' ') {
        cells.back() += letter;
      }
    }
    Columns columns;
    std::set<const void*> meanings{nullptr};
    for (const std::string& cell : cells) {
      if (!name && heads_names(cell)) name = headings.size();
      headings.push_back(plain_heading(cell));
      meanings.insert(columns.headed(cell));
    }
    known = std::ssize(meanings) - 1;
    std::erase(cells, "");
    const auto has_colon = [](const std::string& cell) { return cell.ends_with(':'); };
    is_label =
        known < 2 && !cells.empty() && has_colon(cells.front()) && !std::ranges::all_of(cells, has_colon);
  }

  // A vehicle's row may have the word "vehicle" too, as its station or in a note.
  bool rivals(const Heads& first) const {
    if (headings == first.headings) return false;
    if (first.known > 1) return known > 1 && name.has_value();
    return known > 1 || (name && (name == first.name || headings[*name] == "name"));
  }
};

// A title above the header may say "Name" or "Vehicle" too. Only what can't be a vehicle's row is passed
// over.
Heads header_in(const std::string& text, std::string_view source) {
  std::optional<Heads> header;
  std::size_t number = 0;
  bool has_rows = false;
  for (const absl::string_view line : absl::StrSplit(text, '\n')) {
    if (header && absl::StartsWith(line, "```")) break;
    Heads next({line.data(), line.size()}, ++number);
    if (next.is_label || !(header ? next.rivals(*header) : next.name.has_value())) {
      has_rows |= header && std::ranges::any_of(line, absl::ascii_isalnum);
      continue;
    }
    if (header && (has_rows || header->known > 1 || next.known == 1)) {
      throw Error("{}:{}: this row and line {} both look like the header: remove the one that is not", source,
                  number, header->number);
    }
    header = std::move(next);
  }
  if (!header || !header->name) throw Error("{}: no row has a column headed \"name\" or \"vehicle\"", source);
  return std::move(*header);
}

// From the header on, so that a title above it does no harm, and up to any fence of a Markdown block.
std::vector<TableRow> rows_of(const std::string& text, std::string_view source) {
  const Heads header = header_in(text, source);
  const char delimiter =
      std::ranges::max(kDelimiters, {}, [&](char each) { return std::ranges::count(header.line, each); });
  const std::string_view table = std::string_view(text).substr(header.line.data() - text.data());
  return split_table(table.substr(0, table.find("\n```")), delimiter, source, header.number);
}

void require_no_repeats(const std::vector<Application>& vehicles) {
  std::map<std::string, const Application*> by_name;
  for (const Application& vehicle : vehicles) {
    const auto [first, is_new] = by_name.emplace(composed(vehicle.name), &vehicle);
    if (!is_new && !vehicle.name.empty())
      throw Error("{}\"{}\" is listed twice. {}it is listed first", vehicle.origin, vehicle.name,
                  first->second->origin);
  }
}

}  // namespace

// No figure in the list reaches a thousand, so a comma in one can only be a decimal mark.
float number_in(const std::string& cell, std::string_view field, const std::string& origin) {
  float value = 0;
  if (!absl::SimpleAtof(absl::StrReplaceAll(cell, {{",", "."}}), &value))
    throw Error("{}{} is \"{}\", which is not a number", origin, field, cell);
  return value;
}

FleetList parse_fleet_list(std::string_view text, std::string_view source,
                           std::span<const FurtherColumn> further) {
  if (text.find('\0') != std::string_view::npos)
    throw Error("{}: not UTF-8 text: save it as CSV UTF-8", source);
  const std::vector<TableRow> rows = rows_of(plain_lines(text), source);
  const Columns columns(rows.front(), source, further);
  FleetList list{.ignored_columns = columns.ignored};
  for (const TableRow& row : std::span(rows).subspan(1)) {
    if (is_total(row, columns)) {
      list.lines_of_totals.push_back(row.line);
    } else if (!std::ranges::equal(row.cells, rows.front().cells, {}, plain_heading, plain_heading)) {
      list.vehicles.push_back(application_in(row, columns, source));
      list.other_cells.push_back(other_cells_in(row, columns));
    }
  }
  if (list.vehicles.empty()) throw Error("{}: it lists no vehicle", source);
  require_no_repeats(list.vehicles);
  return list;
}

FleetList read_fleet_list(const std::filesystem::path& path, std::span<const FurtherColumn> further) {
  InputFile file(path);
  FleetList list = parse_fleet_list(read_text(file, kMaxFileBytes), file.name(), further);
  name_unknown_columns(file.name(), list.ignored_columns);
  for (const std::size_t line : list.lines_of_totals)
    fmt::print(stderr, "{}: ignoring line {}, which is a total.\n", file.name(), line);
  return list;
}

}  // namespace harborline::admin
