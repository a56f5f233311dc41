#include "events/chronicle.h"

#include <algorithm>
#include <ranges>

#include "base/text_hash.h"

namespace harborline::events {
namespace {

constexpr std::string_view kWeight = "weight ";
// Matches the example alert for a wrong clock.
constexpr double kWrongClockMs = 100;

EventId id_of(std::string_view what) { return EventId{text_hash("event", what)}; }
std::string text_of(EventId id) { return fmt::format("{:016x}", raw(id)); }
std::string plain(const Json& text) { return text.is_string() ? text.get<std::string>() : ""; }

Event event_of(EventId id, VehicleId vehicle, WallTime time, const Json& fields) {
  Json body{{"id", text_of(id)}, {"t", unix_seconds(time)}};
  body.update(fields);
  return {id, vehicle, time, console::text_of(body)};
}

// Each as its kind, a space and its subject.
struct Alarms {
  std::set<std::string> raised;
  std::set<std::string> unknown;  // Not raised, but a node that would tell of it is silent.
};

Alarms alarms_in(const Json& overview) {
  Alarms alarms;
  const auto raise = [&](bool holds, const char* kind, const Json& subject, bool is_known = true) {
    if (holds || !is_known)
      (holds ? alarms.raised : alarms.unknown).insert(fmt::format("{} {}", kind, plain(subject)));
  };
  for (const Json& node : overview["nodes"]) {
    const bool answers = node["state"] != "silent";
    raise(!answers, "node_silent", node["node"]);
    raise(node["state"] == "out", "disk_failed", node["node"], answers);
    raise(std::abs(node["clock_offset_ms"].get<double>()) > kWrongClockMs, "wrong_clock", node["node"],
          answers);
  }
  bool all_are_led = true;
  for (const Json& region : overview["regions"]) {
    const bool is_led = !region["leader"].is_null();
    all_are_led &= is_led;
    raise(region["health"] == "down", "region_down", region["region"]);
    raise(!region["alarms"].empty(), "records_lost", region["region"], is_led);
  }
  for (const Json& make : overview["makes"])
    raise(make["alarm"] == true, "too_many_flags", make["make"], all_are_led);
  return alarms;
}

}  // namespace

bool Chronicle::is_new(EventId id) {
  if (!memory_.told.insert(id).second) return false;
  news_.told.push_back(id);
  return true;
}

void Chronicle::note_flags(const console::Ledger& ledger,
                           const std::function<Json(const console::LedgerFlag&)>& present) {
  for (const console::LedgerFlag& flag : ledger.flags | std::views::reverse) {
    // A silent region may have the record.
    if (!flag.has_record && !ledger.silent.empty()) continue;
    const FlagRecord& record = flag.record;
    const std::string key = fmt::format("{} {} {}", raw(record.vehicle), record.serial, raw(record.tag));
    const auto tell = [&](const std::string& what, WallTime time, const auto& fields_for) {
      const EventId id = id_of(key + what);
      if (!is_new(id) || !present) return;
      Json shown = present(flag);
      shown.erase("witnessed_by");
      Json fields = fields_for(shown);
      fields.update({{"vehicle", shown["vehicle"]}, {"flag", shown}});
      news_.events.push_back(event_of(id, record.vehicle, time, fields));
    };
    const auto decide = [&](const char* decision, const FlagEvent& event) {
      tell(fmt::format(" {} {}", decision, event.time.time_since_epoch().count()), event.time,
           [&](const Json& shown) {
             const bool is_operators = !event.by.empty();
             return Json{{"type", "decision"},
                         {"text", fmt::format("Flag {}: {}{}", plain(shown["id"]), decision,
                                              is_operators ? " by " + event.by : "")},
                         {"decision", decision},
                         {"by", is_operators ? Json(event.by) : Json()},
                         {"reason", is_operators ? Json(event.reason) : Json()}};
           });
    };
    tell("", record.time, [&](const Json& shown) {
      const std::string what = flag.has_record ? fmt::format("{} {} on {}", plain(shown["kind"]),
                                                             plain(shown["class"]), plain(shown["segment"]))
                                               : "no record";
      return Json{{"type", "flag"},
                  {"t", shown["t"]},
                  {"text", fmt::format("Flag {}: {}", plain(shown["id"]), what)}};
    });
    for (const FlagEvent& event : flag.history) decide(name_of(event.kind).data(), event);
    // A hold that a clear did not see undoes it.
    if (flag.is_sure && !flag.is_closed() && flag.closing() != nullptr)
      decide("reopened", {.time = flag.closing()->time});
  }
}

bool Chronicle::has_changed(const std::string& key, bool holds, Instant now) {
  if (holds != memory_.lasting.contains(key) &&
      now - differing_since_.emplace(key, now).first->second < kSettling)
    return false;
  differing_since_.erase(key);
  return holds != memory_.lasting.contains(key);
}

void Chronicle::turn(const std::string& key, VehicleId vehicle, WallTime time, Json fields) {
  const EventId id =
      id_of(fmt::format("{} {} {}", key, memory_.lasting.contains(key), time.time_since_epoch().count()));
  if (const auto begun = memory_.lasting.extract(key)) {
    fields["ends"] = text_of(begun.mapped());
    news_.lasting[key] = std::nullopt;
  } else {
    news_.lasting[key] = memory_.lasting[key] = id;
  }
  news_.events.push_back(event_of(id, vehicle, time, fields));
}

void Chronicle::note_weights(std::span<const console::Standing> standings,
                             const std::function<Json(const console::Standing&)>& present, Now now) {
  for (const console::Standing& standing : standings) {
    const std::string key = fmt::format("{}{:016x}", kWeight, raw(standing.vehicle));
    if (!has_changed(key, standing.cause.has_value(), now.mono)) continue;
    Json shown = present(standing);
    shown.erase("t");
    const std::string what =
        standing.cause ? fmt::format("has no weight: {}", name_of(*standing.cause)) : "has weight again";
    Json fields{{"type", standing.cause ? "weight_lost" : "weight_regained"},
                {"text", fmt::format("Vehicle {} {}", plain(shown["vehicle"]), what)}};
    fields.update(shown);
    turn(key, standing.vehicle, standing.time, std::move(fields));
  }
}

void Chronicle::note_alarms(const Json& overview, Now now) {
  const auto [raised, unknown] = alarms_in(overview);
  std::set<std::string> keys = raised;
  for (const auto& [key, id] : memory_.lasting) keys.insert(key);
  for (const auto& [key, since] : differing_since_) keys.insert(key);
  for (const std::string& key : keys) {
    const bool holds = raised.contains(key) || (unknown.contains(key) && memory_.lasting.contains(key));
    if (key.starts_with(kWeight) || !has_changed(key, holds, now.mono)) continue;
    const std::size_t space = key.find(' ');
    turn(key, {}, now.wall,
         {{"type", holds ? "alarm" : "alarm_ended"},
          {"text", fmt::format("Alarm{}: {}", holds ? "" : " ended", key)},
          {"alarm", key.substr(0, space)},
          {"subject", key.substr(space + 1)}});
  }
}

}  // namespace harborline::events
