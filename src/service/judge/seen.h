// What an operator saw of a vehicle's flags. An order carries it, and the holder checks that it is still so.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "model/records.h"

namespace harborline::judge {

// How firmly an open flag stands. It only rises.
enum class Firmness : std::uint8_t { kOpen, kHeld, kPerhapsConfirmed, kConfirmed, kLast = kConfirmed };

struct SeenFlag {
  FlagKey key;
  Firmness firmness{};

  void fields(auto& io) { io(key, firmness); }
};

struct Seen {
  std::uint32_t decisions = 0;  // The dossier's count of them.
  std::vector<SeenFlag>
      flags;  // The one that a hold means, or those that a clear may take unless firmer now.
  // The dossier has closed these, but no archive says so any more. A clear puts that on record again.
  std::vector<FlagKey> unrecorded;

  void fields(auto& io) {
    std::optional<std::array<std::uint8_t, 2>> unused;  // 0.7.0 names a lost flag here.
    io(decisions, flags, unused, unrecorded);
  }
};

}  // namespace harborline::judge
