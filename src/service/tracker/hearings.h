// A vehicle can deny an object only in a report that is judged after its region knows of the track. Until
// then, three quick witnesses could pass for a majority.
#pragma once

#include "tracker/voters.h"

namespace harborline::tracker {

class Hearings {
 public:
  // The track is new, or is listed again after the judge had stopped looking for it.
  void open(Slot slot, Track& track, Instant now);
  // A neighbour may have lost what it knew of the tracks, and its vehicles deny none until it is told again.
  void reopen(const Voters& voters, const Tracks& tracks, Instant known_from);
  // Sets each such track's count of the witnesses near it that have yet to have their say.
  void end_round(const Voters& voters, Tracks& tracks, Instant now);
  // How often the vehicle reported before the whole region fell silent. Zero if it was no witness then.
  Duration interval_before_silence(VehicleId vehicle) const;
  void clear() { open_.clear(); }

 private:
  struct Hearing {
    std::uint16_t generation = 0;
    Instant opened;
  };
  struct Listener {
    Instant knew_until;  // Its votes answer the tracks that were here by then.
    const Voter* voter = nullptr;
  };
  // A witness that was being heard when the whole region fell silent.
  struct Silenced {
    Vec2 standpoint;
    Duration interval{};  // Between its reports.
    Instant awaited_until;
    Duration unheard{};        // While others were heard.
    bool is_listener = false;  // It is then counted as one.
  };

  void find_listeners(const Voters& voters, Instant now);
  void find_silenced(const Voters& voters, Instant now);

  absl::flat_hash_map<Slot, Hearing> open_;
  std::vector<Listener> listeners_;
  absl::flat_hash_map<VehicleId, Silenced> silenced_;
};

}  // namespace harborline::tracker
