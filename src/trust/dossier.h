#pragma once

#include "model/records.h"

namespace harborline::trust {

inline constexpr float kNewcomerTrust = 0.9F;
inline constexpr float kFlaggedTrust = 0.25F;

// All that is known of a vehicle. A default one is a newcomer's. Its size is bounded.
struct Dossier {
  std::uint64_t version = 0;       // Rises whenever stamp() would change.
  std::uint32_t flags_raised = 0;  // Ever, so also the serial of the latest.
  std::uint32_t flags = 0;         // Those that no operator has cleared.
  float trust = kNewcomerTrust;

  Stamp stamp() const { return {version, trust, flags}; }
  // An operator's act: drops the flags, their cap and the evidence behind them, and raises the version.
  void clear_flags() { *this = {.version = version + 1, .flags_raised = flags_raised}; }

  void fields(auto& io) { io(version, flags_raised, flags, trust); }
};

}  // namespace harborline::trust
