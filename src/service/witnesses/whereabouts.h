#pragma once

#include <array>
#include <limits>
#include <vector>

#include "base/time.h"
#include "city/area.h"
#include "model/report.h"

namespace harborline::witnesses {

// How far the vehicles of a region that see farthest do so, in falling order. The last stands for all the
// rest. More bounds the doubt round a silent region more closely, and lengthens each batch.
using Ranges = std::array<float, 4>;

// Where some unheard vehicles may be, and how far they see: within a disc, on a region's ground.
struct Whereabouts {
  static constexpr float kAnywhere = 1e9F;
  static constexpr int kAnyNumber = std::numeric_limits<int>::max();

  // Of a vehicle that has been silent for so long.
  static Whereabouts after(Duration silent, Vec2 last_place, float speed_mps, float range_m);
  bool reaches(Vec2 place) const { return norm(place - centre) <= radius_m + range_m; }

  Vec2 centre;
  float radius_m = 0;
  float range_m = 0;
  int vehicles = 1;
  const Area* ground = nullptr;
  // Nobody has heard of it, but one may have set out. All such discs stand for the same vehicle, or a finer
  // map would make more doubt.
  bool is_supposed = false;
  // It lacks only its dossier. Wherever its report is at hand, it can say no more than that does.
  std::optional<VehicleId> reporting{};
};

// What the members of a region that has no leader know of the vehicles that try to reach one.
struct Unserved {
  float range_m = 0;  // The longest.
};

// At most `most` discs, which must be over three, that cover these. Only those in one cell of a grid are
// joined. All must be on one ground.
std::vector<Whereabouts> gathered(std::vector<Whereabouts> discs, std::size_t most);

}  // namespace harborline::witnesses
