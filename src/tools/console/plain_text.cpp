#include "console/plain_text.h"

#include <absl/strings/str_replace.h>
#include <fmt/chrono.h>

#include "admin/columns.h"

namespace harborline::console {
namespace {

using admin::columns;
using admin::Row;

constexpr const char* kNoProof =
    "\nA flag says that the vehicle disagreed with its witnesses. A faulty sensor or a blocked view can "
    "cause\n"
    "that, as can a lie.\n";

std::string plain(const Json& value) {
  if (value.is_string()) return value.get<std::string>();
  if (!value.is_array()) return value.is_null() ? "" : text_of(value);
  Row items;
  for (const Json& item : value) items.push_back(plain(item));
  return fmt::to_string(fmt::join(items, " "));
}

std::string utc(const Json& time_s) {
  if (time_s.is_null()) return "no record";
  return iso_time(from_unix_seconds(time_s.get<double>()));
}

std::string standing_of(const Json& flag) {
  if (flag["state"] == kUnknownState) return "unknown, since a silent region may have decided it";
  const std::string state = absl::StrReplaceAll(plain(flag["state"]), {{"_", " "}});
  const auto last = std::find_if(flag["history"].rbegin(), flag["history"].rend(),
                                 [&](const Json& event) { return event["event"] == flag["state"]; });
  if (last != flag["history"].rend() && !(*last)["by"].is_null())
    return fmt::format("{} by {}: {}", state, plain((*last)["by"]), plain((*last)["reason"]));
  return state == "held" ? "held: " + plain(flag["held_because"]) : state;
}

std::string state_of(const Json& flag) {
  return standing_of(flag) + (flag.value("spread", true) ? "" : " (not yet spread)");
}

// It goes with the table, so that a copy in a file is not taken for whole.
std::string note_on_gaps(const Json& answer) {
  const std::string silent = plain(answer.value("silent_regions", Json()));
  return silent.empty() ? "" : fmt::format("Incomplete: no answer from {}.\n", silent);
}

// The objects' values, under their keys.
std::string table_of(const Json& objects) {
  std::vector<Row> rows(1);
  for (const auto& item : objects.front().items()) rows.front().push_back(item.key());
  for (const Json& object : objects) {
    Row row;
    for (const Json& value : object) row.push_back(value.is_null() ? "-" : plain(value));
    rows.push_back(std::move(row));
  }
  return columns(std::move(rows));
}

std::string described(const Json& sighting) {
  if (sighting.is_null()) return "nothing";
  std::string text = fmt::format("{} {:.1f} x {:.1f} m", plain(sighting["class"]),
                                 sighting["length"].get<double>(), sighting["width"].get<double>());
  if (!sighting["speed"].is_null()) text += fmt::format(", {:.1f} m/s", sighting["speed"].get<double>());
  if (!sighting["course"].is_null()) text += fmt::format(" to {:.0f} deg", sighting["course"].get<double>());
  return text;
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
          sample["range"].is_null() ? "-" : std::to_string(sample["occluders"].size()),
          number("sum"),
          number("pair_score"),
          number("trust")};
}

}  // namespace

std::string iso_time(WallTime time) {
  const auto second = std::chrono::floor<std::chrono::seconds>(time);
  return fmt::format("{:%FT%T}.{:03}Z", fmt::gmtime(second.time_since_epoch().count()),
                     (time - second) / 1ms);
}

// A spreadsheet would run a cell that starts like a formula.
std::string csv_cell(const Json& value) {
  std::string text = plain(value);
  if (value.is_number() || text.empty()) return text;
  if (std::string_view("=+-@\t\r").find(text.front()) != std::string_view::npos) text.insert(0, "'");
  return '"' + absl::StrReplaceAll(text, {{"\"", "\"\""}}) + '"';
}

std::string flags_table(const Json& flags) {
  std::vector<Row> rows{{"flag", "time", "kind", "object", "make", "segment", "region", "state"}};
  for (const char* state : kFlagStateNames) {
    for (const Json& flag : flags["flags"]) {
      if (flag.value("last_known", flag["state"]) != state) continue;
      rows.push_back({plain(flag["id"]), utc(flag["t"]), plain(flag["kind"]), plain(flag["class"]),
                      plain(flag["make"]), plain(flag["segment"]), plain(flag["region"]), state_of(flag)});
    }
  }
  return (rows.size() > 1 ? columns(std::move(rows)) : "No flags.\n") + note_on_gaps(flags);
}

std::string vehicles_table(const Json& vehicles) {
  Json rows = Json::array();
  for (const Json& vehicle : vehicles["vehicles"]) {
    Json& row = rows.emplace_back();
    for (const char* key : {"vehicle", "trust", "cause", "make", "group", "segment", "fault", "finding"})
      row[key] = vehicle[key];
  }
  return (rows.empty() ? "" : table_of(rows) + '\n') +
         fmt::format("Vehicles heard: {}. With no weight{}: {}.\n", plain(vehicles["heard"]),
                     vehicles["examined"] == true ? " or a likely fault" : "", rows.size()) +
         note_on_gaps(vehicles);
}

std::string event_line(const Json& event) {
  return admin::printable(
      fmt::format("{}  {}  {}", utc(event["t"]), plain(event["id"]), plain(event["text"])));
}

std::string groups_table(const Json& groups) {
  return (groups["groups"].empty() ? "No flags.\n" : table_of(groups["groups"])) + note_on_gaps(groups);
}

std::string outcomes_table(const Json& outcomes) {
  const std::string decision = plain(outcomes["decision"]);
  std::vector<Row> rows;
  for (const Json& outcome : outcomes["outcomes"]) {
    rows.push_back(
        {plain(outcome["flag"]), outcome["failure"].is_null()
                                     ? decision
                                     : fmt::format("not {}: {}", decision, plain(outcome["failure"]))});
  }
  return (rows.empty() ? "No held or open flags match.\n" : columns(std::move(rows))) +
         note_on_gaps(outcomes);
}

std::string evidence_report(const Json& evidence) {
  const std::string head =
      columns(
          {{"flag", fmt::format("{}: {} {}", plain(evidence["id"]), plain(evidence["kind"]),
                                plain(evidence["class"]))},
           {"time", utc(evidence["t"])},
           {"place", evidence["lat"].is_null()
                         ? "no record"
                         : fmt::format("{}, {} on {} in {}", plain(evidence["lat"]), plain(evidence["lon"]),
                                       plain(evidence["segment"]), plain(evidence["region"]))},
           {"make", plain(evidence["make"])},
           {"witnesses", plain(evidence["witnessed_by"])},
           {"state", state_of(evidence)}}) +
      (evidence["state"] == "confirmed" ? "" : kNoProof);
  if (evidence["evidence"].empty()) return head + "\nNo evidence is kept for this flag.\n";
  std::vector<Row> rows{
      {"s before", "it claimed", "witnesses saw", "seen by", "boxes near", "sum", "pair score", "trust"}};
  for (const Json& sample : evidence["evidence"]) rows.push_back(row_of_sample(sample));
  const std::string factors =
      evidence.contains("factors") ? "\nWhat weighed most:\n" + table_of(evidence["factors"]) : "";
  return head + '\n' + columns(std::move(rows)) + factors +
         "\nEach look that disagrees with the witnesses adds evidence to the sum, which only screens. The "
         "pair is\n"
         "flagged when its score, the mean of its Beta, falls to a half. \"Boxes near\" counts the traffic "
         "on or\n"
         "near the vehicle's line of sight.\n";
}

std::string dossier_report(const Json& dossier) {
  std::vector<Row> rows;
  for (const auto& item : dossier.items()) {
    if (item.value().is_null() || item.value().is_array()) continue;
    rows.push_back({absl::StrReplaceAll(item.key(), {{"_", " "}}), plain(item.value())});
  }
  for (const Json& id : dossier.value("open_flags", Json::array())) rows.push_back({"open flag", plain(id)});
  std::vector<Row> pairs{{"tier", "kind", "class", "sum", "pair_score", "lat", "lon"}};
  for (const Json& pair : dossier["pairs"]) {
    Row row;
    for (const std::string& key : pairs.front()) row.push_back(plain(pair[key]));
    pairs.push_back(std::move(row));
  }
  return columns(std::move(rows)) + (pairs.size() > 1 ? '\n' + columns(std::move(pairs)) : "");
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
  return (faults.size() > 1 ? columns(std::move(faults)) : "No faults found.\n") + '\n' +
         columns(std::move(coverage));
}

std::string audit_csv(const Json& audit) {
  const Row keys{"type",    "id",    "vehicle", "kind",         "class",  "region",
                 "segment", "lat",   "lon",     "witnessed_by", "by",     "reason",
                 "make",    "group", "state",   "subject",      "detail", "cluster_version"};
  Json events = Json::array();
  for (const Json& region : audit["silent_regions"]) {
    events.push_back(
        {{"type", "incomplete"},
         {"t", audit["t"]},
         {"region", region},
         {"reason", "This region did not answer, so its flags and their events may be missing."}});
  }
  events.insert(events.end(), audit["events"].begin(), audit["events"].end());
  std::string text = fmt::format("time,{}\r\n", fmt::join(keys, ","));
  for (const Json& event : events) {
    text += utc(event["t"]);
    for (const std::string& key : keys) text += ',' + csv_cell(event.value(key, Json()));
    text += "\r\n";
  }
  return text;
}

}  // namespace harborline::console
