// The ground that a sender of standard messages says it perceives, where one sector can't tell it.
#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "base/geometry.h"

namespace harborline {

struct Ground {
  // It is told along so many rays from its sender's centre, clockwise from its heading or else from north,
  // and this far.
  static constexpr int kRays = 72;
  static constexpr float kRayDeg = 360.0F / kRays;
  static constexpr int kFarthestM = 64;
  // With these, the longest report still fits a request.
  static constexpr std::size_t kMostSwaths = 216;
  static constexpr std::size_t kMostCrowds = 64;

  // Sensors sit at a vehicle's ends, so a gap this near to its centre does not end its sector.
  static constexpr float beside_m(float length_m) { return std::max(length_m, 4.5F) / 2 + 5.75F; }

  // The same stretch of some neighbouring rays.
  struct Swath {
    std::uint8_t first_ray = 0;
    std::uint8_t rays = 0;
    std::uint8_t from_m = 0;
    std::uint8_t to_m = 0;

    bool operator==(const Swath&) const = default;
    void fields(auto& io) { io(first_ray, rays, from_m, to_m); }
  };
  // People or riders whom the sender lists as one object, and none of them alone.
  struct Crowd {
    Vec2 offset;
    float radius_m = 0;

    bool operator==(const Crowd&) const = default;
    void fields(auto& io) { io(offset, radius_m); }
  };

  std::vector<Swath> swaths;
  std::vector<Crowd> crowds;

  bool is_given() const { return !swaths.empty(); }
  bool operator==(const Ground&) const = default;
  void fields(auto& io) { io(swaths, crowds); }
};

}  // namespace harborline
