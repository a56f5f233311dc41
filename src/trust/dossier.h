#pragma once

#include "model/records.h"

namespace harborline::trust {

// All that is known of a vehicle. A default one is a newcomer's. Its size is bounded.
struct Dossier {
  std::uint64_t version = 0;       // Rises whenever stamp() would change.
  std::uint32_t flags_raised = 0;  // Ever, so also the serial of the latest.

  Stamp stamp() const;
  // An operator's act: drops the flags, their cap and the evidence behind them, and raises the version.
  void clear_flags();

  void fields(auto& io) { io(version, flags_raised); }
};

}  // namespace harborline::trust
