#pragma once

#include <set>
#include <tuple>

#include "model/records.h"

namespace harborline::drive {

// A region's stored flags and events, those of earlier runs too, come again with each new leader or link.
// This picks out those of one run, once each.
class FlagNews {
 public:
  // Any other kind of record is new if it comes after `start`.
  bool is_new(const Record& record, WallTime start) {
    if (const auto* flag = std::get_if<FlagRecord>(&record)) {
      const bool is_new = flags_.emplace(flag->vehicle, flag->key()).second && flag->time >= start;
      new_flags_ += is_new ? 1 : 0;
      return is_new;
    }
    if (const auto* event = std::get_if<FlagEvent>(&record))
      return events_.emplace(event->vehicle, event->serial, event->kind, event->time).second &&
             event->time >= start;
    return read_clocks().wall >= start;
  }

  std::size_t flags() const { return new_flags_; }

 private:
  std::set<std::pair<VehicleId, FlagKey>> flags_;
  std::set<std::tuple<VehicleId, std::uint32_t, FlagEventKind, WallTime>> events_;
  std::size_t new_flags_ = 0;
};

}  // namespace harborline::drive
