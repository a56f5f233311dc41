#include "sight/ground.h"

#include <algorithm>
#include <array>

namespace harborline::sight {

Depth depth_in(const Ground& ground, Vec2 ahead, Vec2 offset) {
  constexpr int kRays = Ground::kRays;
  const float range_m = norm(offset);
  std::array<float, kRays> along_m{};
  for (const Ground::Swath& swath : ground.swaths) {
    const float inside_m = std::min(swath.from_m > 0 ? range_m - static_cast<float>(swath.from_m) : INFINITY,
                                    static_cast<float>(swath.to_m) - range_m);
    for (int ray = 0; inside_m > 0 && ray < swath.rays; ++ray)
      along_m[(swath.first_ray + ray) % kRays] = inside_m;
  }
  const float place = (heading_of(offset) - heading_of(ahead) + 1080) / Ground::kRayDeg;
  int left = static_cast<int>(place);
  int right = left + 1;
  const float least_m = std::min(along_m[left % kRays], along_m[right % kRays]);
  if (least_m == 0) return {};
  for (int step = 1; step < kRays / 2; ++step) {
    left -= along_m[(left - 1) % kRays] > 0 ? 1 : 0;
    right += along_m[(right + 1) % kRays] > 0 ? 1 : 0;
  }
  return {least_m,
          Ground::kRayDeg * std::min(place - static_cast<float>(left), static_cast<float>(right) - place)};
}

bool is_in_a_crowd(const Ground& ground, Vec2 offset) {
  return std::ranges::any_of(ground.crowds, [=](const Ground::Crowd& crowd) {
    return norm(offset - crowd.offset) <= crowd.radius_m;
  });
}

float farthest_m(const Ground& ground) {
  std::uint8_t most_m = 0;
  for (const Ground::Swath& swath : ground.swaths) most_m = std::max(most_m, swath.to_m);
  return most_m;
}

}  // namespace harborline::sight
