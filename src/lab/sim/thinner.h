#pragma once

#include <absl/container/flat_hash_map.h>

#include "model/report.h"

namespace harborline::sim {

// What was last said of a body. ETSI has the same rules for when to say it again in a CPM and in a CAM.
struct Said {
  WallTime time;
  Vec2 position;
  Vec2 velocity;

  bool is_outdated_by(const Said& now, Duration longest) const;
};

// Thins one sender's lists by the inclusion rules of ETSI's Collective Perception Message (TS 103 324).
class Thinner {
 public:
  // Drops each object that need not be listed again yet. One with no id is always new.
  void thin(Vec2 sender, Report& report);

 private:
  absl::flat_hash_map<std::uint32_t, Said> listed_;
};

}  // namespace harborline::sim
