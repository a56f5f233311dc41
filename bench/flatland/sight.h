// What can be seen from one vehicle's centre: bodies cast shadows on a ring of bearings, nearest first.
#pragma once

#include "flatland/body.h"
#include "flatland/make.h"
#include "flatland/town.h"

namespace harborline::flatland {

inline constexpr int kNothing = -1;
inline constexpr int kBuilding = -2;
inline constexpr int kOutOfView = -3;

struct Sighting {
  int body = 0;
  float distance_m = 0;
  float share = 0;          // Visible.
  int occluder = kNothing;  // A body, or one of the constants above.
};

class Sight {
 public:
  Sight(const Town& town, const Make& make);

  // Replaces `out` with every body in range, nearest first.
  void look(std::span<const Body> bodies, int viewer, float fov_deg, std::vector<Sighting>& out);

 private:
  static constexpr int kBearings = 1024;
  // Bearings of a body's centre and then its outline, unwrapped about the centre's.
  using Outline = std::array<int, 5>;

  void shade_buildings(Vec2 eye);
  Outline outline_of(const Body& body, Vec2 offset, float distance_m) const;
  void measure_and_shade(const Body& body, Vec2 offset, Sighting& sighting);

  std::vector<Block> buildings_;
  Optics optics_;
  float range_m_;
  std::array<Vec2, kBearings> inverse_rays_{};
  std::array<float, kBearings> wall_m_{};
  std::array<float, kBearings> shadow_height_m_{};
  std::array<int, kBearings> shadow_of_{};
  std::vector<std::uint32_t> order_;
};

}  // namespace harborline::flatland
