#include "admin/nodes_file.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <utility>

#include "admin/table.h"
#include "admin/zones.h"
#include "base/contains.h"
#include "base/error.h"
#include "base/wide_text.h"

namespace harborline::admin {
namespace {

constexpr std::size_t kMaxFileBytes = 4 << 20;
constexpr std::array<std::string_view, 3> kNameHeadings{"name", "node", "nodename"};
constexpr std::array<std::string_view, 5> kAddressHeadings{"address", "host", "hostname", "ip", "ipaddress"};
constexpr std::array<std::string_view, 4> kZoneHeadings{"zone", "zonename", "availabilityzone",
                                                        "failuredomain"};

using Cells = std::vector<std::string>;

Cells words_in(const std::string& line) {
  return absl::StrSplit(line, absl::ByAnyChar(" \t,;\""), absl::SkipEmpty());
}

// A heading of two words is one, or the columns after it would be misplaced.
Cells headings_among(const Cells& words) {
  Cells headings;
  for (const std::string& word : words) {
    const std::string both = headings.empty() ? "" : plain_heading(headings.back() + word);
    if (both == "metricsport" || both == "ipaddress" || contains(kNameHeadings, both) ||
        contains(kZoneHeadings, both)) {
      headings.back() += word;
    } else {
      headings.push_back(word);
    }
  }
  return headings;
}

// Where each part of a node stands in a line.
struct Columns {
  std::optional<char> delimiter;  // Without one, cells are words.
  std::size_t count = 3;
  std::optional<std::size_t> name = 0;
  std::optional<std::size_t> address = 1;
  std::optional<std::size_t> port;
  std::optional<std::size_t> metrics_port = 2;
  std::optional<std::size_t> zone;
  Cells headings{};

  // Also the second of two that mean the same.
  Cells unknown() const {
    Cells unread = headings;
    for (const auto column : {name, address, port, metrics_port, zone}) {
      if (column && *column < unread.size()) unread[*column].clear();
    }
    for (std::string& heading : unread) absl::StripAsciiWhitespace(&heading);
    return unread;
  }
};

// Below the first line, where it could be taken for a node's, a header must also head the names.
std::optional<Columns> header_in(const std::string& line, bool is_first) {
  Columns columns{.name = {}, .address = {}, .metrics_port = {}};
  if (const std::size_t at = line.find_first_of(",;"); at != std::string::npos) columns.delimiter = line[at];
  if (!columns.delimiter && contains(line, '\t') && line.find("\t\t") == std::string::npos)
    columns.delimiter = '\t';
  const Cells headings =
      columns.delimiter ? absl::StrSplit(line, *columns.delimiter) : headings_among(words_in(line));
  columns.count = headings.size();
  columns.headings = headings;
  for (std::size_t index = headings.size(); index-- > 0;) {
    const std::string heading = plain_heading(headings[index]);
    if (contains(kNameHeadings, heading)) columns.name = index;
    if (contains(kAddressHeadings, heading)) columns.address = index;
    if (contains(kZoneHeadings, heading)) columns.zone = index;
    if (heading == "port") columns.port = index;
    if (heading.starts_with("metrics")) columns.metrics_port = index;
  }
  if (is_first && !columns.name && columns.address == 1) columns.name = 0;
  return columns.address && (columns.name || is_first) ? std::optional(columns) : std::nullopt;
}

Cells cells_in(const std::string& line, const Columns& columns, std::string_view source, std::size_t number) {
  // A line with more tabs than its columns need has been lined up by hand.
  const std::size_t tabs = std::ranges::count(line, '\t');
  if (!columns.delimiter || (columns.delimiter == '\t' && (tabs == 0 || tabs >= columns.count)))
    return words_in(line);
  std::vector<TableRow> rows = split_table(line, *columns.delimiter, source, number);
  return rows.empty() ? Cells{} : std::move(rows.front().cells);
}

cluster::Node node_in(const Cells& cells, const Columns& columns, std::span<const cluster::Node> above) {
  if (cells.size() > columns.count && !cells.back().empty())
    throw Error("expected up to {} columns, and found {}", columns.count, cells.size());
  const std::string numbered = fmt::format("n{}", above.size());
  if (cells.size() == 1 && !columns.delimiter) return node_at(numbered, cells[0]);
  const auto cell = [&](std::optional<std::size_t> column) {
    return column && *column < cells.size() ? cells[*column] : "";
  };
  const auto port = [&](std::optional<std::size_t> column) {
    return cell(column).empty() ? std::nullopt : std::optional(port_in(cell(column)));
  };
  cluster::Node node = node_at(columns.name ? cell(columns.name) : numbered, cell(columns.address),
                               port(columns.metrics_port), port(columns.port).value_or(kDefaultPort));
  node.zone = zone_named(cell(columns.zone), above);
  return node;
}

// Returns the comment. None begins between quotes.
std::string cut_comment(std::string& line) {
  std::size_t end = 0;
  for (bool quoted = false; end < line.size() && (quoted || line[end] != '#'); ++end)
    quoted ^= line[end] == '"';
  std::string comment = line.substr(end);
  line.resize(end);
  return comment;
}

// The columns, and the first line that may be a node's. A title above a header does no harm.
std::pair<Columns, std::size_t> layout_of(const std::vector<std::string>& lines) {
  bool is_first = true;
  for (std::size_t index = 0; index < lines.size(); ++index) {
    if (words_in(lines[index]).empty()) continue;
    if (const auto header = header_in(lines[index], std::exchange(is_first, false)))
      return {*header, index + 1};
  }
  return {};
}

}  // namespace

std::vector<cluster::Node> read_nodes_file(const std::filesystem::path& path) {
  InputFile file(path);
  std::vector<std::string> lines = absl::StrSplit(plain_lines(read_text(file, kMaxFileBytes)), '\n');
  std::vector<std::string> comments;
  std::ranges::transform(lines, std::back_inserter(comments), cut_comment);
  const auto [columns, first] = layout_of(lines);
  name_unknown_columns(file.name(), columns.unknown());
  std::vector<cluster::Node> nodes;
  for (std::size_t index = first; index < lines.size(); ++index) {
    const Cells cells = cells_in(lines[index], columns, file.name(), index + 1);
    if (cells.empty()) continue;
    try {
      if (nodes.size() == kMaxNodes) throw Error("over the limit of {} nodes", kMaxNodes);
      // As comments, "Hall #1" and "Hall #2" would be one zone.
      if (columns.zone == cells.size() - 1 && comments[index].size() > 1 &&
          absl::ascii_isdigit(comments[index][1]))
        throw Error(
            "# begins a comment: put a zone's name in quotes if it has one, or else a space after the #");
      cluster::Node node = node_in(cells, columns, nodes);
      require_distinct(node, nodes);
      nodes.push_back(std::move(node));
    } catch (const Error& error) {
      throw Error("{}:{}: {}", file.name(), index + 1, error.what());
    }
  }
  if (nodes.empty()) throw Error("{}: it lists no node", file.name());
  return nodes;
}

}  // namespace harborline::admin
