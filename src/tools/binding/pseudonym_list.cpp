#include "binding/pseudonym_list.h"

#include <algorithm>

#include "admin/table.h"
#include "admin/time_text.h"
#include "base/contains.h"
#include "base/whole_number.h"
#include "base/wide_text.h"

namespace harborline::binding {
namespace {

// About two million pseudonyms.
constexpr std::size_t kMaxFileBytes = 128 << 20;
constexpr std::size_t kIdDigits = 16;

geonet::CertificateId pseudonym_in(std::string_view cell) {
  const std::string_view digits = cell.substr(cell.starts_with("0x") ? 2 : 0);
  const auto id = whole_number<std::uint64_t>(digits, 16);
  if (!id || digits.size() != kIdDigits)
    throw Error("the pseudonym \"{}\" is not 16 hexadecimal digits", cell);
  return geonet::CertificateId{*id};
}

}  // namespace

PseudonymList read_pseudonym_list(const std::filesystem::path& path, Purpose purpose) {
  InputFile file(path);
  PseudonymList list{file.name(), {}, purpose};
  const std::string text = admin::plain_lines(read_text(file, kMaxFileBytes));
  const char delimiter = text[std::min(text.find_first_of(",;\t"), text.size())];
  std::vector<admin::TableRow> rows = admin::split_table(text, delimiter, list.source);
  if (rows.empty()) throw Error("{}: it is empty", list.source);
  const admin::TableRow& header = rows.front();
  std::vector<std::string> unread = header.cells;
  const auto column = [&](std::string_view name) {
    if (std::ranges::count(header.cells, name, admin::plain_heading) != 1)
      throw Error("{}:{}: the header needs one column \"{}\"", list.source, header.line, name);
    const auto index = std::ranges::find(header.cells, name, admin::plain_heading) - header.cells.begin();
    unread[index].clear();
    return index;
  };
  const auto vehicle = column("vehicle");
  const auto pseudonym = column("pseudonym");
  // The list that bound them may be given as it is, and its expiries are no ends.
  const char* const heading = purpose == Purpose::kBind ? "expires" : "ends";
  const bool has_times = purpose == Purpose::kBind || contains(header.cells, heading, admin::plain_heading);
  const auto times = has_times ? column(heading) : 0;
  admin::name_unknown_columns(list.source, unread);
  for (auto& [line, cells] : std::span(rows).subspan(1)) {
    cells.resize(header.cells.size());
    try {
      const bool is_at_once = purpose == Purpose::kWithdraw && (!has_times || cells[times].empty());
      list.rows.push_back({cells[vehicle], pseudonym_in(cells[pseudonym]),
                           is_at_once ? WallTime{} : admin::time_in(cells[times], heading), line});
    } catch (const Error& error) {
      throw Error("{}:{}: {}", list.source, line, error.what());
    }
  }
  return list;
}

}  // namespace harborline::binding
