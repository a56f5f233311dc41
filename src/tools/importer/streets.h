// Turns a source map's streets, of any length, into segments of a useful one.
#pragma once

#include "base/account.h"
#include "city/plan.h"

namespace harborline::importer {

// Shorter segments make smaller scenes and rounder regions, and repeat more objects in their margins.
inline constexpr float kDefaultSegmentM = 300;
// A shorter scrap that continues no other street is left out. Its places belong to the roads around it.
inline constexpr float kShortestSegmentM = 20;

struct Street {
  std::string id;
  std::vector<Vec2> line;  // Two points or more.
  std::string from;        // Streets meet where they name the same junction.
  std::string to;
};

struct StreetMap {
  CityPlan plan;  // With no segments yet, and with all the ways.
  std::vector<Street> streets;
};

// Keeps one direction of each two-way street, cuts long streets into equal parts ("id/1", "id/2"), and joins
// short ones that continue each other. A segment takes the id of its longest part, so the order of the source
// doesn't matter, and an edit renames only segments near it.
std::vector<Segment> segments_from(std::vector<Street> streets, float longest_m, Account& account);

}  // namespace harborline::importer
