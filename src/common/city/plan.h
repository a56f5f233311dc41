// A city as plain data: what the cluster file embeds, and what a City indexes.
#pragma once

#include <string>
#include <vector>

#include "base/geometry.h"
#include "base/ids.h"

namespace harborline {

// A place farther than this from every road belongs to no segment.
inline constexpr float kOffMapM = 1000;

// Every whole scene carries its segment's name.
inline constexpr std::size_t kMaxSegmentNameBytes = 200;

inline constexpr float kWidestWayM = 40;

struct Segment {
  std::string name;
  std::vector<Vec2> line;
  RegionId region{};

  // A new map dropped it. It keeps its id, name and region, so that its frame numbers rise if it returns.
  bool retired() const { return line.empty(); }
  bool operator==(const Segment&) const = default;
};

struct Building {
  std::vector<std::vector<Vec2>> rings;  // The outline, then any courtyards. The first point is not repeated.

  bool operator==(const Building&) const = default;
};

// A wall, a hedge or the like. A sensor may see over it.
struct Barrier {
  std::vector<Vec2> line;
  float height_m = 0;
  std::int8_t level = 0;

  bool operator==(const Barrier&) const = default;
};

// A road or footbridge whose level matters: one off the ground, one on the ground beside such a way, or a
// passage through a building.
struct Way {
  std::vector<Vec2> line;
  float width_m = 0;
  std::int8_t level = 0;  // OpenStreetMap's layer: 0 is the ground, and a tunnel is below it.
  bool passage = false;   // It makes an opening in each wall that it crosses.

  bool operator==(const Way&) const = default;
};

struct CityPlan {
  LatLon origin;
  std::uint16_t region_count = 0;
  std::vector<Segment> segments;
  std::vector<Building> buildings;
  std::vector<Barrier> barriers;
  std::vector<Way> ways;
  // While the roads change, those that other regions may be going by: first the new ones, and then the old.
  std::vector<Segment> other_segments;

  bool operator==(const CityPlan&) const = default;
};

}  // namespace harborline
