// What an operator saw of a vehicle's flags. An order carries it, and the holder checks that it is still so.
#pragma once

#include <cstdint>
#include <vector>

namespace harborline::trust {

// How firmly an open flag stands. It only rises.
enum class Firmness : std::uint8_t { kOpen, kHeld, kPerhapsConfirmed, kConfirmed, kLast = kConfirmed };

struct SeenFlag {
  std::uint32_t serial = 0;
  Firmness firmness{};

  void fields(auto& io) { io(serial, firmness); }
};

struct Seen {
  std::uint32_t decisions = 0;  // The dossier's count of them.
  std::vector<SeenFlag> flags;  // Those that a clear may take, unless they have grown firmer.

  void fields(auto& io) { io(decisions, flags); }
};

}  // namespace harborline::trust
