#include "console/earlier_export.h"

#include <unistd.h>

#include "admin/last_copy.h"
#include "admin/table.h"
#include "admin/time_text.h"
#include "base/contains.h"
#include "base/whole_number.h"
#include "base/whole_output.h"
#include "records/line_reader.h"

namespace harborline::console {
namespace {

using admin::RecordMark;
using Marks = std::vector<RecordMark>;

constexpr std::string_view kCsvHead = "time,type,";

std::string text_in(const Json& row, const char* key) {
  const Json value = row.value(key, Json());
  return value.is_string() ? value.get<std::string>() : value.is_null() ? "" : text_of(value);
}

// Notes of reading are left out, and so are flags that had lost their records already.
void add_mark(const Json& row, const char* time_key, Marks& marks) {
  constexpr auto kDecisions =
      std::to_array<std::string_view>({"clearance", "worked_off", "hold", "confirmation"});
  const std::string type = text_in(row, "type");
  const std::string region = text_in(row, "region");
  RecordMark mark{RecordMark::Kind::kAct};
  if (text_in(row, "cluster_version").empty()) {
    if (region.empty() || (type != "flag" && !contains(kDecisions, type))) return;
    mark = {type == "flag" ? RecordMark::Kind::kFlag : RecordMark::Kind::kDecision,
            static_cast<RegionId>(whole_number<std::uint16_t>(region.substr(1)).value_or(raw(kNoRegion)))};
  }
  mark.time = admin::time_in(text_in(row, time_key), "a time");
  const std::string name = text_in(row, "vehicle");
  mark.vehicles = {vehicle_id(name)};
  if (name.starts_with('\'')) mark.vehicles.push_back(vehicle_id(name.substr(1)));
  if (const auto id = whole_number<std::uint64_t>(name, 16)) mark.vehicles.push_back(VehicleId{*id});
  marks.push_back(std::move(mark));
}

Marks marks_in_audit(const Json& audit) {
  Marks marks;
  for (const Json& row : audit.at("events")) add_mark(row, "t", marks);
  return marks;
}

Marks marks_in_csv(const std::string& text) {
  const std::vector<admin::TableRow> rows = admin::split_table(admin::plain_lines(text), ',', "");
  const std::vector<std::string>& keys = rows.front().cells;
  Marks marks;
  for (const admin::TableRow& line : std::span(rows).subspan(1)) {
    Json row = Json::object();
    for (std::size_t index = 0; index < std::min(keys.size(), line.cells.size()); ++index)
      row[keys[index]] = line.cells[index];
    add_mark(row, "time", marks);
  }
  return marks;
}

// Nothing for a file of another kind. Throws if it begins as an export does, and can't be read.
Marks marks_in(const std::filesystem::path& file) {
  records::LineReader reader(file);
  std::optional<records::Line> line = reader.next();
  if (!line) return {};
  if (line->text.starts_with(kCsvHead)) return marks_in_csv(InputFile(file).read_all(SIZE_MAX / 2));
  if (line->text == "{") {
    line = reader.next();
    const bool is_audit = line && line->text.find("\"events\"") != std::string_view::npos;
    return is_audit ? marks_in_audit(Json::parse(InputFile(file).read_all(SIZE_MAX / 2))) : Marks{};
  }
  Marks marks;
  if (!Json::parse(line->text, nullptr, false).contains("evidence")) return marks;
  for (; line; line = reader.next()) add_mark(Json::parse(line->text), "t", marks);
  return marks;
}

}  // namespace

void keep_if_last_copy(const std::filesystem::path& file, const Json& audit,
                       const cluster::Cluster& cluster) {
  if (!has_content(file) || is_one_file(file, "/dev/stdout") || access(file.c_str(), R_OK) != 0) return;
  const Marks present = marks_in_audit(audit);
  std::optional<Marks> earlier;
  try {
    earlier = marks_in(file);
  } catch (const std::exception& error) {
    fmt::print(stderr, "harborline: the earlier {} is damaged: {}\n", file.string(), error.what());
  }
  if (!earlier || admin::has_lost_any(*earlier, present, cluster)) admin::keep_aside(file);
}

}  // namespace harborline::console
