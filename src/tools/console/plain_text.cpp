#include "console/plain_text.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>
#include <fmt/chrono.h>

namespace harborline::console {
namespace {

using Row = std::vector<std::string>;

std::string plain(const Json& value) {
  if (value.is_string()) return value.get<std::string>();
  if (!value.is_array()) return value.is_null() ? "" : text_of(value);
  Row items;
  for (const Json& item : value) items.push_back(plain(item));
  return fmt::to_string(fmt::join(items, " "));
}

// Control characters would be commands to a terminal.
std::string printable(const std::string& text) {
  return absl::StrReplaceAll(absl::Utf8SafeCHexEscape(text), {{"\\'", "'"}, {"\\\"", "\""}, {"\\\\", "\\"}});
}

std::string utc(const Json& time_s) {
  const auto time = std::chrono::floor<std::chrono::milliseconds>(from_unix_seconds(time_s.get<double>()));
  const auto second = std::chrono::floor<std::chrono::seconds>(time);
  return fmt::format("{:%FT%T}.{:03}Z", fmt::gmtime(second.time_since_epoch().count()),
                     (time - second).count());
}

std::string table(std::vector<Row> rows) {
  std::vector<std::size_t> widths(rows.front().size());
  for (Row& row : rows) {
    for (std::size_t column = 0; column < row.size(); ++column) {
      row[column] = printable(row[column]);
      widths[column] = std::max(widths[column], row[column].size());
    }
  }
  std::string text;
  for (const Row& row : rows) {
    for (std::size_t column = 0; column + 1 < row.size(); ++column)
      text += fmt::format("{:{}}  ", row[column], widths[column]);
    text += row.back() + '\n';
  }
  return text;
}

std::string state_of(const Json& flag) {
  const Json& cleared = flag["cleared"];
  return cleared.is_null() ? "open"
                           : fmt::format("cleared by {}: {}", plain(cleared["by"]), plain(cleared["reason"]));
}

std::string described(const Json& sighting) {
  if (sighting.is_null()) return "nothing";
  return fmt::format("{} {:.1f} x {:.1f} m", plain(sighting["class"]), sighting["length"].get<double>(),
                     sighting["width"].get<double>());
}

Row row_of_sample(const Json& sample) {
  const Json& witnesses = sample["witnesses"];
  const auto saw =
      std::ranges::count_if(witnesses, [](const Json& witness) { return witness["saw"].get<bool>(); });
  const auto number = [&](const char* key) { return fmt::format("{:.2f}", sample[key].get<double>()); };
  return {number("before_flag"),
          described(sample["claimed"]),
          described(sample["reference"]),
          fmt::format("{} of {}", saw, witnesses.size()),
          number("sum"),
          number("pair_score"),
          number("trust")};
}

// A spreadsheet would run a cell that starts like a formula.
std::string csv_cell(const Json& value) {
  std::string text = plain(value);
  if (value.is_number() || text.empty()) return text;
  if (std::string_view("=+-@\t\r").find(text.front()) != std::string_view::npos) text.insert(0, "'");
  return '"' + absl::StrReplaceAll(text, {{"\"", "\"\""}}) + '"';
}

}  // namespace

std::string flags_table(const Json& flags) {
  if (flags["flags"].empty()) return "No flags.\n";
  std::vector<Row> rows{{"flag", "time", "kind", "object", "segment", "region", "state"}};
  for (const Json& flag : flags["flags"]) {
    rows.push_back({plain(flag["id"]), utc(flag["t"]), plain(flag["kind"]), plain(flag["class"]),
                    plain(flag["segment"]), plain(flag["region"]), state_of(flag)});
  }
  return table(std::move(rows));
}

std::string evidence_report(const Json& evidence) {
  const std::string head =
      table({{"flag", fmt::format("{}: {} {}", plain(evidence["id"]), plain(evidence["kind"]),
                                  plain(evidence["class"]))},
             {"time", utc(evidence["t"])},
             {"place", fmt::format("{}, {} on {} in {}", plain(evidence["lat"]), plain(evidence["lon"]),
                                   plain(evidence["segment"]), plain(evidence["region"]))},
             {"witnesses", plain(evidence["witnessed_by"])},
             {"state", state_of(evidence)}});
  if (evidence["evidence"].empty()) return head + "\nNo clip is kept for this flag.\n";
  std::vector<Row> rows{{"s before", "it claimed", "witnesses saw", "seen by", "sum", "pair score", "trust"}};
  for (const Json& sample : evidence["evidence"]) rows.push_back(row_of_sample(sample));
  return head + '\n' + table(std::move(rows));
}

std::string dossier_report(const Json& dossier) {
  std::vector<Row> rows;
  for (const auto& item : dossier.items()) {
    if (item.value().is_null() || item.value().is_array()) continue;
    rows.push_back({absl::StrReplaceAll(item.key(), {{"_", " "}}), plain(item.value())});
  }
  std::vector<Row> pairs{{"tier", "kind", "class", "sum", "pair_score", "lat", "lon"}};
  for (const Json& pair : dossier["pairs"]) {
    Row row;
    for (const std::string& key : pairs.front()) row.push_back(plain(pair[key]));
    pairs.push_back(std::move(row));
  }
  return table(std::move(rows)) + (pairs.size() > 1 ? '\n' + table(std::move(pairs)) : "");
}

std::string diagnosis_report(const Json& diagnosis) {
  std::vector<Row> faults{{"vehicle", "check", "fault"}};
  for (const Json& fault : diagnosis["faults"])
    faults.push_back({plain(fault["vehicle"]), plain(fault["check"]), plain(fault["fault"])});
  std::vector<Row> coverage;
  for (const auto& item : diagnosis["checked"].items()) {
    coverage.push_back({item.key(), fmt::format("checked in {} of {} vehicles", plain(item.value()),
                                                plain(diagnosis["vehicles"]))});
  }
  coverage.push_back({"broken lines", plain(diagnosis["broken_lines"])});
  return (faults.size() > 1 ? table(std::move(faults)) : "No faults found.\n") + '\n' +
         table(std::move(coverage));
}

std::string audit_csv(const Json& audit) {
  const Row keys{"type",    "id",  "vehicle", "kind",         "class", "region",
                 "segment", "lat", "lon",     "witnessed_by", "by",    "reason"};
  std::string text = fmt::format("time,{}\r\n", fmt::join(keys, ","));
  for (const Json& event : audit["events"]) {
    text += utc(event["t"]);
    for (const std::string& key : keys) text += ',' + csv_cell(event.value(key, Json()));
    text += "\r\n";
  }
  return text;
}

}  // namespace harborline::console
