// What an operator saw of a vehicle's flags. An order carries it, and the holder checks that it is still so.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "model/records.h"

namespace harborline::trust {

// How firmly an open flag stands. It only rises.
enum class Firmness : std::uint8_t { kOpen, kHeld, kPerhapsConfirmed, kConfirmed, kLast = kConfirmed };

struct SeenFlag {
  FlagKey key;
  Firmness firmness{};

  void fields(auto& io) { io(key, firmness); }
};

// What the regions' archives say of an open flag that its dossier has lost.
struct LostFlag {
  FlagKind kind{};
  bool confirmed = false;

  void fields(auto& io) { io(kind, confirmed); }
};

struct Seen {
  std::uint32_t decisions = 0;  // The dossier's count of them.
  std::vector<SeenFlag>
      flags;  // The one that a hold means, or those that a clear may take unless firmer now.
  std::optional<LostFlag> lost;  // A hold puts it back, unless the dossier knows it to be closed.
  // The dossier has closed these, but no archive says so any more. A clear puts that on record again.
  std::vector<FlagKey> unrecorded;
  // A hold also gives a dossier that is behind its weight again. It travels beside the packed fields.
  bool restores = false;

  void fields(auto& io) { io(decisions, flags, lost, unrecorded); }
};

}  // namespace harborline::trust
