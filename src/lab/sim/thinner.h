#pragma once

#include <absl/container/flat_hash_map.h>

#include "model/report.h"

namespace harborline::sim {

// Thins one sender's lists by the inclusion rules of ETSI's Collective Perception Message (TS 103 324).
class Thinner {
 public:
  // Drops each object that need not be listed again yet. One with no id is always new.
  void thin(Vec2 sender, Report& report);

 private:
  struct Listed {
    WallTime time;
    Vec2 position;
    Vec2 velocity;
  };

  absl::flat_hash_map<std::uint32_t, Listed> listed_;
};

}  // namespace harborline::sim
