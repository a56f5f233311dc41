#include "holdout/town.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

namespace harborline::holdout {
namespace {

std::vector<float> draw_stations(int count, Dice& dice) {
  std::vector<float> stations{0};
  while (std::ssize(stations) < count) stations.push_back(stations.back() + dice.between(130, 260));
  return stations;
}

// Lines both sides of a street with buildings, leaving gaps and empty plots.
void build_along(const Street& street, float built_share, Dice& dice, Town& town) {
  constexpr float kCornerM = 17;
  const float length = norm(street.to - street.from);
  const Vec2 along = (street.to - street.from) * (1 / length);
  for (const float side : {-1.0F, 1.0F}) {
    const Vec2 out = right_of(along) * side;
    for (float start = kCornerM; start < length - kCornerM - 10;) {
      const float end = std::min(start + dice.between(25, 80), length - kCornerM);
      const Vec2 front = out * dice.between(15.5F, 20);
      const Vec2 back = front + out * dice.between(10, 18);
      const Vec2 first = street.from + along * start;
      const Vec2 last = street.from + along * end;
      if (dice.chance(built_share))
        town.buildings.push_back({first + front, last + front, last + back, first + back});
      start = end + dice.between(1, 12);
    }
  }
}

nlohmann::json coordinates(const Plane& plane, std::initializer_list<Vec2> points) {
  nlohmann::json list;
  for (const Vec2 point : points) {
    const LatLon place = plane.to_lat_lon(point);
    list.push_back({place.lon, place.lat});
  }
  return list;
}

}  // namespace

Town::Town(Dice dice) : plane(LatLon{dice.between(-45, 64), dice.between(-170, 170)}) {
  ways[0] = direction_of(dice.between(0, 360));
  for (int way = 1; way < kWays; ++way) ways.at(way) = right_of(ways.at(way - 1));

  constexpr int kColumns = 3;
  const int rows = 2 + dice.below(2);
  const std::vector<float> across = draw_stations(kColumns, dice);
  const std::vector<float> up = draw_stations(rows, dice);
  for (int row = 0; row < rows; ++row) {
    for (int column = 0; column < kColumns; ++column) {
      const int index = row * kColumns + column;
      Junction junction{ways[0] * (up[row] - up.back() / 2) + ways[1] * (across[column] - across.back() / 2)};
      if (row + 1 < rows) junction.neighbour[0] = index + kColumns;
      if (column + 1 < kColumns) junction.neighbour[1] = index + 1;
      if (row > 0) junction.neighbour[2] = index - kColumns;
      if (column > 0) junction.neighbour[3] = index - 1;
      junctions.push_back(junction);
    }
  }
  for (const Junction& junction : junctions) {
    for (const std::optional<int> next : {junction.neighbour[0], junction.neighbour[1]})
      if (next) streets.push_back({junction.position, junctions[*next].position});
  }
  const float built_share = dice.between(0.2F, 1);
  for (const Street& street : streets) build_along(street, built_share, dice, *this);
}

float Town::road_km() const {
  float metres = 0;
  for (const Street& street : streets) metres += norm(street.to - street.from);
  return metres / 1000;
}

std::string Town::geojson() const {
  nlohmann::json features;
  for (const Street& street : streets) {
    features.push_back(
        {{"type", "Feature"},
         {"properties", {{"id", fmt::format("street-{}", features.size())}}},
         {"geometry",
          {{"type", "LineString"}, {"coordinates", coordinates(plane, {street.from, street.to})}}}});
  }
  for (const auto& [a, b, c, d] : buildings) {
    const auto rings = nlohmann::json::array({coordinates(plane, {a, b, c, d, a})});
    features.push_back({{"type", "Feature"},
                        {"properties", nlohmann::json::object()},
                        {"geometry", {{"type", "Polygon"}, {"coordinates", rings}}}});
  }
  return nlohmann::json{{"type", "FeatureCollection"}, {"features", features}}.dump();
}

}  // namespace harborline::holdout
