#include "city/structures.h"

#include <fmt/format.h>

#include "base/contains.h"
#include "city/grid.h"

namespace harborline {
namespace {

constexpr float kLaneM = 3.5F;
constexpr float kPathM = 3;
// A sensor on a car's roof sees all that matters over anything lower.
constexpr float kLowestBarrierM = 0.7F;
// Traffic passes under a building that starts this far up.
constexpr float kHeadroomM = 2.5F;
// A street that is inside an outline for less may only be drawn badly.
constexpr float kThroughM = 10;

// For a barrier with no height of its own. Too high costs witnesses and too low accuses the honest, so they
// lean high.
constexpr std::pair<std::string_view, float> kUsualHeightsM[] = {
    {"noise_barrier", 4}, {"sound_barrier", 4}, {"city_wall", 6},         {"wall", 2.5F},
    {"hedge", 2},         {"hedge_bank", 2.5F}, {"retaining_wall", 2.5F}, {"hoarding", 2.5F},
    {"embankment", 3},    {"dyke", 3},          {"jersey_barrier", 1},    {"planter", 1}};
constexpr float kSolidFenceM = 2;

std::optional<float> most(const Tags& tags, const char* key, Quantity quantity, Account& account) {
  const std::vector<float> all = tags.numbers(key, quantity, account);
  return all.empty() ? std::nullopt : std::optional(std::ranges::max(all));
}

float least(const Tags& tags, const char* key, Quantity quantity, Account& account) {
  const std::vector<float> all = tags.numbers(key, quantity, account);
  return all.empty() ? 0 : std::ranges::min(all);
}

// These kinds of tunnel are a roof over a road on the ground.
bool is_gallery(const Tags& tags) {
  return tags.is_only("tunnel", {"building_passage", "passage", "avalanche_protector"});
}

// The levels that its tags name, in their order.
std::vector<float> named_levels(const Tags& tags, Account& account) {
  const bool is_bridge = tags.has("bridge") && !tags.is_only("bridge", {"low_water_crossing"});
  if (is_gallery(tags) && !tags.has("bridge")) return {0};
  std::vector<float> levels = tags.numbers("layer", Quantity::kLayer, account);
  if (std::ranges::any_of(levels, std::identity())) return levels;
  if (tags.is_any("highway", {"service"})) {
    // A car park's aisle may have only its storey. A ramp has two, as in "0;1", and is on the first.
    const std::vector<float> storeys = tags.numbers("level", Quantity::kStorey, account);
    if (!storeys.empty() && std::abs(storeys[0]) >= 1)
      return {std::clamp(storeys[0], -kMostLayers, kMostLayers)};
  }
  levels.clear();
  if ((tags.has("tunnel") && !is_gallery(tags)) || tags.is_any("location", {"underground"}))
    levels.push_back(-1);
  if (is_bridge) levels.push_back(1);
  return levels.empty() ? std::vector<float>{0} : levels;
}

// OSMnx joins ways into one edge, lists their ids, and keeps the tags of any of them. So nothing says which
// part of such an edge is the bridge.
bool is_joined(const Tags& tags) {
  const auto is_mixed = [&](const char* key) { return tags.has(key) && tags.denies(key); };
  return tags.values("osmid").size() > 1 || tags.values("highway").size() > 1 || is_mixed("bridge") ||
         is_mixed("tunnel");
}

std::vector<std::int8_t> levels_of(const Feature& feature, Account& account) {
  std::vector<float> named = named_levels(feature.tags, account);
  if (is_joined(feature.tags)) named.push_back(0);
  std::stable_partition(named.begin(), named.end(), std::identity());
  std::vector<std::int8_t> levels;
  for (const float level : named) {
    if (!contains(levels, static_cast<std::int8_t>(level))) levels.push_back(static_cast<std::int8_t>(level));
  }
  if (levels.size() > 1) {
    account.note(
        "a way that changes level somewhere is put on each of its levels, where fewer lies can be caught. "
        "Split it "
        "(in OSMnx, by simplify=False)",
        feature.label);
  }
  return levels;
}

std::optional<float> usual_height_m(const Tags& tags) {
  for (const auto& [kind, height_m] : kUsualHeightsM) {
    for (const char* key : {"wall", "fence_type", "barrier", "man_made", "natural"}) {
      if (tags.is_any(key, {kind})) return height_m;
    }
  }
  const bool is_solid =
      tags.is_any("fence_type", {"wood", "panel", "concrete", "corrugated_metal", "brick", "stone"});
  return is_solid ? std::optional(kSolidFenceM) : std::nullopt;
}

// `layer` says only what is above what, so a low one may be of a building under a viaduct or under the
// street.
enum class Standing : std::uint8_t { kOnTheStreet, kUnderSomething, kOutOfTheWay };

Standing standing_of(const Tags& tags, Account& account) {
  if (tags.is_only("building", {"no", "false", "roof", "canopy", "carport", "bridge"}) ||
      tags.is_only("wall", {"no"}))
    return Standing::kOutOfTheWay;
  if (least(tags, "min_height", Quantity::kMetres, account) >= kHeadroomM ||
      least(tags, "building:min_level", Quantity::kStorey, account) >= 1)
    return Standing::kOutOfTheWay;
  if (tags.is_only("location", {"underground", "underwater"})) return Standing::kOutOfTheWay;
  const std::optional<float> storeys = most(tags, "building:levels", Quantity::kCount, account);
  if (storeys > 0 || most(tags, "height", Quantity::kMetres, account) > 0 ||
      tags.is_any("location", {"surface", "overground", "outdoor"}))
    return Standing::kOnTheStreet;
  if (storeys == 0 || tags.is_only("parking", {"underground"}) || tags.is_only("underground", {"yes"}))
    return Standing::kOutOfTheWay;
  if (most(tags, "layer", Quantity::kLayer, account).value_or(0) >= 0) return Standing::kOnTheStreet;
  const bool is_a_cellar = most(tags, "level", Quantity::kStorey, account).value_or(0) < 0;
  return is_a_cellar ? Standing::kOutOfTheWay : Standing::kUnderSomething;
}

struct Leg {
  Vec2 from;
  Vec2 to;
};

Grid<Leg> open_streets(std::span<const Way> streets) {
  std::vector<Leg> legs;
  for (const Way& way : streets) {
    if (way.level == 0 && !way.passage)
      each_leg(way.line, [&](Vec2 from, Vec2 to) { legs.push_back({from, to}); });
  }
  return Grid<Leg>(legs);
}

// How much of the streets lies within the building's walls.
float length_inside_m(const Grid<Leg>& streets, const Building& building) {
  Bounds box;
  for (const Vec2 corner : building.rings.front()) box.add(corner);
  float length_m = 0;
  streets.each_in(box, [&](const Leg& leg) {
    const float leg_m = norm(leg.to - leg.from);
    if (leg_m == 0) return;
    // The whole line through the leg enters and leaves in turn.
    const Vec2 along = (leg.to - leg.from) * (1 / leg_m);
    std::vector<float> cuts_m;
    for (const std::vector<Vec2>& ring : building.rings) {
      for (std::size_t corner = 0; corner < ring.size(); ++corner) {
        const Vec2 one = ring[corner] - leg.from;
        const Vec2 next = ring[(corner + 1) % ring.size()] - leg.from;
        if ((cross(along, one) > 0) != (cross(along, next) > 0))
          cuts_m.push_back(std::clamp(cross(one, next) / cross(along, next - one), 0.0F, leg_m));
      }
    }
    std::ranges::sort(cuts_m);
    for (std::size_t cut = 1; cut < cuts_m.size(); cut += 2) length_m += cuts_m[cut] - cuts_m[cut - 1];
  });
  return length_m;
}

Building building_of(const GeoPolygon& polygon, const Plane& plane) {
  Building building;
  for (const GeoLine& line : polygon) {
    std::vector<Vec2> ring = on_plane(line, plane);
    ring.erase(std::unique(ring.begin(), ring.end()), ring.end());
    if (ring.size() > 1 && ring.front() == ring.back()) ring.pop_back();
    if (ring.size() >= 3) building.rings.push_back(std::move(ring));
  }
  return building;
}

}  // namespace

bool is_building(const Feature& feature) {
  return feature.tags.has("building") ||
         feature.tags.is_any("man_made", {"storage_tank", "silo", "gasometer"});
}

bool is_barrier(const Feature& feature) {
  const Tags& tags = feature.tags;
  return !tags.has("highway") && !tags.has("building") && (tags.has("barrier") || usual_height_m(tags));
}

void append_barriers(const Feature& feature, const Plane& plane, std::vector<Barrier>& out,
                     Account& account) {
  if (feature.lines.empty() && feature.polygons.empty()) return;
  const Tags& tags = feature.tags;
  const std::optional<float> usual_m = usual_height_m(tags);
  std::optional<float> given_m = most(tags, "height", Quantity::kMetres, account);
  if (!given_m) given_m = most(tags, "est_height", Quantity::kMetres, account);
  if (!usual_m || given_m.value_or(*usual_m) < kLowestBarrierM)
    return account.note("barriers that a sensor sees through or over are left out", tags.text("barrier"));
  if (!given_m) account.note("barriers with no height are given their kind's", fmt::format("{} m", *usual_m));
  for (const std::int8_t level : levels_of(feature, account)) {
    const auto append = [&](const GeoLine& line) {
      if (line.size() >= 2) out.push_back({on_plane(line, plane), given_m.value_or(*usual_m), level});
    };
    std::ranges::for_each(feature.lines, append);
    for (const GeoPolygon& polygon : feature.polygons) std::ranges::for_each(polygon, append);
  }
}

void append_ways(const Feature& feature, const Plane& plane, std::vector<Way>& out, Account& account) {
  if (feature.lines.empty()) return;
  const Tags& tags = feature.tags;
  const bool is_path = tags.is_only("highway", {"footway", "cycleway", "path", "steps"});
  const float by_lanes_m =
      is_path ? kPathM : most(tags, "lanes", Quantity::kCount, account).value_or(2) * kLaneM;
  const float width_m =
      std::clamp(most(tags, "width", Quantity::kMetres, account).value_or(by_lanes_m), kPathM, kWidestWayM);
  const std::vector<std::int8_t> levels = levels_of(feature, account);
  if (levels[0] != 0 && tags.has("highway") &&
      std::ranges::none_of(std::array{"bridge", "tunnel", "level", "location", "covered"},
                           [&](const char* key) { return !tags.text(key).empty(); }))
    account.note("ways that are no bridge or tunnel are put off the ground by their \"layer\" alone",
                 feature.label);
  for (const std::int8_t level : levels) {
    const bool passage = level == 0 && (is_gallery(tags) || tags.has("covered"));
    for (const GeoLine& line : feature.lines) out.push_back({on_plane(line, plane), width_m, level, passage});
  }
}

std::vector<Building> buildings_of(std::span<const Feature> features, std::span<const Way> streets,
                                   const Plane& plane, Account& account) {
  const Grid<Leg> on_the_ground = open_streets(streets);
  std::vector<Building> buildings;
  for (const Feature& feature : features) {
    if (feature.polygons.empty()) continue;
    const Standing standing = standing_of(feature.tags, account);
    const auto note = [&](const char* cause) { account.note(cause, feature.label); };
    for (const GeoPolygon& polygon : feature.polygons) {
      Building building = building_of(polygon, plane);
      if (building.rings.empty()) {
        note("buildings with under three corners are left out");
      } else if (standing == Standing::kOutOfTheWay) {
        note("buildings that are only a roof, or are above or below the street, block no view");
      } else if (standing == Standing::kUnderSomething &&
                 length_inside_m(on_the_ground, building) > kThroughM) {
        note("buildings of a negative \"layer\" that a street runs over are taken to be underground");
      } else {
        if (standing == Standing::kUnderSomething)
          note("buildings of a negative \"layer\" block views, unless you tag them location=underground");
        buildings.push_back(std::move(building));
      }
    }
  }
  return buildings;
}

}  // namespace harborline
