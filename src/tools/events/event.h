#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/time.h"

namespace harborline::events {

enum class EventId : std::uint64_t {};

struct Event {
  EventId id{};
  VehicleId vehicle{};  // That it names, if any.
  WallTime time;
  std::string body;  // One line of JSON.
};

// All that keeps an event from being made twice. It names no vehicle.
struct Memory {
  std::set<EventId> told;  // Flags and decisions.
  // The alarms and losses of weight that have begun and not ended, each with the event that said so.
  std::map<std::string, EventId> lasting;
};

// New events, and what they change in the memory.
struct News {
  std::vector<Event> events;
  std::vector<EventId> told;
  std::map<std::string, std::optional<EventId>> lasting;  // Nothing for one that has ended.
};

}  // namespace harborline::events
