#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace harborline::admin {

struct TableRow {
  std::size_t line = 0;            // Where it begins.
  std::vector<std::string> cells;  // Without the spaces around them.
};

// With no byte-order mark or no-break space, and one kind of line ending.
std::string plain_lines(std::string_view text);

// "Min range (m)" and "min_range_m" are one heading.
std::string plain_heading(std::string heading);

// Says on standard error which of a file's columns no command will read, since one may be a misspelling.
void name_unknown_columns(std::string_view source, std::vector<std::string> headings);

// CSV's rows, without those whose cells are all empty. Throws Error, naming the line, for a quote out of
// place.
std::vector<TableRow> split_table(std::string_view text, char delimiter, std::string_view source,
                                  std::size_t first_line = 1);

}  // namespace harborline::admin
