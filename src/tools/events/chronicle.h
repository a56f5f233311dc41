#pragma once

#include "console/presenter.h"
#include "events/event.h"

namespace harborline::events {

using console::Json;

// Makes events of the difference between the cluster as it is and what has been told. So what happens while
// nobody looks is told at the next look, if it still shows. No I/O.
class Chronicle {
 public:
  // An alarm or a loss of weight counts once it has lasted this long, and so does its end. Shorter tells
  // of failovers too.
  static constexpr Duration kSettling = 3s;

  explicit Chronicle(Memory memory) : memory_(std::move(memory)) {}

  // With no `present`, they only count as told.
  void note_flags(const console::Ledger& ledger,
                  const std::function<Json(const console::LedgerFlag&)>& present);
  // A vehicle that is not among them stays as it was.
  void note_weights(std::span<const console::Standing> standings,
                    const std::function<Json(const console::Standing&)>& present, Now now);
  void note_alarms(const Json& overview, Now now);

  News take() { return std::exchange(news_, {}); }

 private:
  bool is_new(EventId id);
  bool has_changed(const std::string& key, bool holds, Instant now);
  // Begins it, or ends it if it has begun.
  void turn(const std::string& key, VehicleId vehicle, WallTime time, Json fields);

  Memory memory_;
  News news_;
  std::map<std::string, Instant> differing_since_;
};

}  // namespace harborline::events
