#include "city/tags.h"

#include <absl/strings/ascii.h>
#include <absl/strings/charconv.h>
#include <absl/strings/match.h>
#include <fmt/format.h>

#include "base/contains.h"

namespace harborline {
namespace {

constexpr float kMetresAFoot = 0.3048F;
constexpr float kLaneM = 3.5F;
constexpr float kPathM = 3;
// OpenStreetMap has no more each way. Map editors also put the name of a file in "layer".
constexpr float kMostLayers = 5;
// A sensor on a car's roof sees all that matters over anything lower.
constexpr float kLowestBarrierM = 0.7F;
// Traffic passes under a building that starts this far up.
constexpr float kHeadroomM = 2.5F;

// For a barrier with no height of its own. Too high costs witnesses and too low accuses the honest, so they
// lean high.
constexpr std::pair<std::string_view, float> kUsualHeightsM[] = {
    {"noise_barrier", 4}, {"sound_barrier", 4}, {"city_wall", 6},         {"wall", 2.5F},
    {"hedge", 2},         {"hedge_bank", 2.5F}, {"retaining_wall", 2.5F}, {"hoarding", 2.5F},
    {"embankment", 3},    {"dyke", 3},          {"jersey_barrier", 1},    {"planter", 1}};
constexpr float kSolidFenceM = 2;

// The number that a value starts with, as in "2", "2,5 m" or "1;2".
std::optional<float> number(const Feature& feature, const char* key) {
  std::string text = tag(feature, key);
  std::ranges::replace(text, ',', '.');
  const std::size_t sign = text.starts_with('+') || text.starts_with('~') ? 1 : 0;
  float value = 0;
  const bool parsed =
      absl::from_chars(text.data() + sign, text.data() + text.size(), value).ec == std::errc{};
  return parsed && std::isfinite(value) ? std::optional(value) : std::nullopt;
}

std::optional<float> metres(const Feature& feature, const char* key) {
  const std::optional<float> value = number(feature, key);
  if (!value || *value < 0) return std::nullopt;
  const std::string text = tag(feature, key);
  if (absl::StrContains(text, "'") || text.ends_with("ft") || text.ends_with("feet"))
    return *value * kMetresAFoot;
  return text.ends_with("cm") ? *value / 100 : *value;
}

// These kinds of tunnel are a roof over a road on the ground.
bool is_gallery(const Feature& feature) {
  return tag_is(feature, "tunnel", {"building_passage", "passage", "avalanche_protector"});
}

std::int8_t level_of(const Feature& feature) {
  if (is_gallery(feature) && !has_tag(feature, "bridge")) return 0;
  const float layer = number(feature, "layer").value_or(0);
  if (std::abs(layer) >= 1 && std::abs(layer) <= kMostLayers) return static_cast<std::int8_t>(layer);
  // A car park's aisle may have only its storey. A ramp has two, as in "0;1", and is on the first.
  const float storey = tag_is(feature, "highway", {"service"}) ? number(feature, "level").value_or(0) : 0;
  if (std::abs(storey) >= 1) return static_cast<std::int8_t>(std::clamp(storey, -kMostLayers, kMostLayers));
  if (has_tag(feature, "tunnel") || tag_is(feature, "location", {"underground"})) return -1;
  return has_tag(feature, "bridge") && !tag_is(feature, "bridge", {"low_water_crossing"}) ? 1 : 0;
}

std::optional<float> usual_height_m(const Feature& feature) {
  for (const auto& [kind, height_m] : kUsualHeightsM) {
    for (const char* key : {"wall", "fence_type", "barrier", "man_made", "natural"}) {
      if (tag_is(feature, key, {kind})) return height_m;
    }
  }
  const bool is_solid =
      tag_is(feature, "fence_type", {"wood", "panel", "concrete", "corrugated_metal", "brick", "stone"});
  return is_solid ? std::optional(kSolidFenceM) : std::nullopt;
}

bool stands_on_the_street(const Feature& feature) {
  const bool rises =
      number(feature, "building:levels").value_or(0) > 0 || metres(feature, "height").value_or(0) > 0;
  const bool is_below =
      tag_is(feature, "location", {"underground", "underwater"}) ||
      (!rises && (number(feature, "layer").value_or(0) < 0 || number(feature, "building:levels") == 0 ||
                  tag_is(feature, "parking", {"underground"})));
  const bool is_above = metres(feature, "min_height").value_or(0) >= kHeadroomM ||
                        number(feature, "building:min_level").value_or(0) >= 1;
  const bool is_open = tag_is(feature, "building", {"no", "false", "roof", "canopy", "carport", "bridge"}) ||
                       tag_is(feature, "wall", {"no"});
  return !is_below && !is_above && !is_open;
}

}  // namespace

// ogr2ogr packs most tags into one property, as "key"=>"value" pairs.
std::string tag(const Feature& feature, const char* key) {
  const auto own = feature.properties.find(key);
  if (own != feature.properties.end() && !own->second.empty())
    return std::string(absl::StripAsciiWhitespace(own->second));
  const auto others = feature.properties.find("other_tags");
  if (others == feature.properties.end()) return "";
  const std::string& packed = others->second;
  const std::string opening = fmt::format(R"("{}"=>")", key);
  const std::size_t found = packed.find(opening);
  if (found == std::string::npos) return "";
  const std::size_t start = found + opening.size();
  return packed.substr(start, packed.find('"', start) - start);
}

bool tag_is(const Feature& feature, const char* key, std::initializer_list<std::string_view> values) {
  return contains(values, absl::AsciiStrToLower(tag(feature, key)));
}

bool has_tag(const Feature& feature, const char* key) {
  return !tag_is(feature, key, {"", "no", "none", "false", "f", "0"});
}

bool is_barrier(const Feature& feature) {
  return !has_tag(feature, "highway") && !has_tag(feature, "building") &&
         (has_tag(feature, "barrier") || usual_height_m(feature));
}

void append_barriers(const Feature& feature, const Plane& plane, std::vector<Barrier>& out) {
  const std::optional<float> usual_m = usual_height_m(feature);
  if (!usual_m) return;
  const float height_m = metres(feature, "height").value_or(metres(feature, "est_height").value_or(*usual_m));
  if (height_m < kLowestBarrierM) return;
  const auto append = [&](const GeoLine& line) {
    out.push_back({on_plane(line, plane), height_m, level_of(feature)});
  };
  std::ranges::for_each(feature.lines, append);
  for (const GeoPolygon& polygon : feature.polygons) {
    for (const GeoLine& ring : polygon) {
      if (ring.size() >= 2) append(ring);
    }
  }
}

void append_buildings(const Feature& feature, const Plane& plane, std::vector<Building>& out) {
  if (feature.polygons.empty() || !stands_on_the_street(feature)) return;
  for (const GeoPolygon& polygon : feature.polygons) {
    Building building;
    for (const GeoLine& line : polygon) {
      std::vector<Vec2> ring = on_plane(line, plane);
      ring.erase(std::unique(ring.begin(), ring.end()), ring.end());
      if (ring.size() > 1 && ring.front() == ring.back()) ring.pop_back();
      if (ring.size() >= 3) building.rings.push_back(std::move(ring));
    }
    if (!building.rings.empty()) out.push_back(std::move(building));
  }
}

void append_ways(const Feature& feature, const Plane& plane, std::vector<Way>& out) {
  const bool is_path = tag_is(feature, "highway", {"footway", "cycleway", "path", "steps"});
  const float by_lanes_m = is_path ? kPathM : number(feature, "lanes").value_or(2) * kLaneM;
  const float width_m = std::clamp(metres(feature, "width").value_or(by_lanes_m), kPathM, kWidestWayM);
  const std::int8_t level = level_of(feature);
  const bool passage = level == 0 && (is_gallery(feature) || has_tag(feature, "covered"));
  for (const GeoLine& line : feature.lines) out.push_back({on_plane(line, plane), width_m, level, passage});
}

}  // namespace harborline
