#include "admin/table.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <csv.h>

#include <algorithm>
#include <memory>
#include <utility>

#include "admin/columns.h"
#include "base/error.h"

namespace harborline::admin {
namespace {

struct Gathered {
  std::vector<TableRow> rows;
  TableRow row;
  std::size_t line = 0;

  static void end_cell(void* text, std::size_t size, void* self) {
    const absl::string_view cell(static_cast<const char*>(text), size);
    static_cast<Gathered*>(self)->row.cells.emplace_back(absl::StripAsciiWhitespace(cell));
  }

  static void end_row(int, void* self) {
    auto& [rows, row, line] = *static_cast<Gathered*>(self);
    if (!std::ranges::all_of(row.cells, &std::string::empty)) rows.push_back(std::move(row));
    row = {line + 1};
  }
};

}  // namespace

std::string plain_lines(std::string_view text) {
  return absl::StrReplaceAll({text.data(), text.size()},
                             {{"\xEF\xBB\xBF", ""}, {"\r\n", "\n"}, {"\r", "\n"}, {"\xC2\xA0", " "}});
}

std::string plain_heading(std::string heading) {
  std::erase_if(heading, [](char letter) { return !absl::ascii_isalnum(letter); });
  return absl::AsciiStrToLower(heading);
}

void name_unknown_columns(std::string_view source, std::vector<std::string> headings) {
  constexpr std::size_t kMostNamed = 50;
  std::erase(headings, "");
  if (headings.empty()) return;
  if (headings.size() > kMostNamed) {
    headings[kMostNamed] = fmt::format("and {} more", headings.size() - kMostNamed);
    headings.resize(kMostNamed + 1);
  }
  fmt::print(stderr, "{}: ignoring the columns {}.\n", source,
             printable(fmt::format("{}", fmt::join(headings, ", "))));
}

std::vector<TableRow> split_table(std::string_view text, char delimiter, std::string_view source,
                                  std::size_t first_line) {
  csv_parser parser{};
  csv_init(&parser, CSV_STRICT | CSV_STRICT_FINI | CSV_REPALL_NL);
  const std::unique_ptr<csv_parser, decltype(&csv_free)> freed(&parser, csv_free);
  csv_set_delim(&parser, delimiter);
  Gathered gathered{.row = {first_line}, .line = first_line};
  for (; !text.empty(); ++gathered.line) {
    const std::string_view line = text.substr(0, std::min(text.find('\n'), text.size() - 1) + 1);
    if (csv_parse(&parser, line.data(), line.size(), Gathered::end_cell, Gathered::end_row, &gathered) <
        line.size())
      throw Error("{}:{}: a quote is out of place", source, gathered.line);
    text.remove_prefix(line.size());
  }
  if (csv_fini(&parser, Gathered::end_cell, Gathered::end_row, &gathered) != 0)
    throw Error("{}:{}: a quote is never closed", source, gathered.row.line);
  return std::move(gathered.rows);
}

}  // namespace harborline::admin
