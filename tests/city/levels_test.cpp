#include <fmt/format.h>
#include <gmock/gmock.h>

#include "city/city_file.h"

namespace harborline {
namespace {

constexpr Vec2 kEast{1, 0};
constexpr Vec2 kNorth{0, 1};
constexpr Levels kBelow = Levels::only(-1);
constexpr Levels kAbove = Levels::only(1);

// A city file with a street along the x axis, and whatever a test adds. It is read as `city import` would
// leave it: written and read back.
class Map {
 public:
  Map() { line("", {{-200, 0}, {200, 0}}); }

  Map& line(std::string_view tags, const std::vector<Vec2>& points) {
    return add(tags, "LineString", positions(points));
  }
  Map& block(std::string_view tags, Vec2 low, Vec2 high) {
    return add(tags, "Polygon", "[" + positions({low, {high.x, low.y}, high, {low.x, high.y}, low}) + "]");
  }
  City city() const {
    const std::string text =
        fmt::format(R"({{"harborline_origin":[9.97,53.54],"features":[{}]}})", fmt::join(features_, ","));
    return parse_city(to_geojson(parse_city(text, "map")), "copy");
  }

 private:
  Map& add(std::string_view tags, std::string_view type, std::string_view coordinates) {
    features_.push_back(fmt::format(R"({{"properties":{{{}}},"geometry":{{"type":"{}","coordinates":{}}}}})",
                                    tags, type, coordinates));
    return *this;
  }
  std::string positions(const std::vector<Vec2>& points) const {
    std::vector<std::string> all;
    all.reserve(points.size());
    for (const Vec2 point : points)
      all.push_back(fmt::format("[{},{}]", plane_.to_lat_lon(point).lon, plane_.to_lat_lon(point).lat));
    return fmt::format("[{}]", fmt::join(all, ","));
  }

  Plane plane_{{53.54, 9.97}};
  std::vector<std::string> features_;
};

// Of the highest wall between the two places, or zero.
float height_between(const City& city, Vec2 from, Vec2 to, Levels on = kGround) {
  std::vector<Wall> walls;
  city.walls_near(from, norm(to - from), walls, on);
  float height_m = 0;
  for (const Wall& wall : walls) {
    if (crossing(from, to, wall.from, wall.to)) height_m = std::max(height_m, wall.height_m);
  }
  return height_m;
}

TEST(Levels, ADirectionSettlesWhoIsOnTheBridgeAndWhoIsUnderIt) {
  const City city = Map().line(R"("bridge":"viaduct")", {{0, -100}, {0, 100}}).city();
  EXPECT_EQ(city.levels().at({1, 2}, kNorth * -12), kAbove);
  EXPECT_EQ(city.levels().at({1, 2}, kEast), kGround);
  EXPECT_EQ(city.levels().at({1, 2}), kGround | kAbove);
  EXPECT_EQ(city.levels().at({1, 2}, Vec2{}), kGround | kAbove);
  EXPECT_EQ(city.levels().at({1, 2}, kEast + kNorth), kGround | kAbove);
  EXPECT_EQ(city.levels().at({30, 2}, kNorth), kGround);
  EXPECT_TRUE(city.levels().any_near({60, 0}, 80));
  EXPECT_FALSE(city.levels().any_near({100, 0}, 80));
}

TEST(Levels, NoDirectionSettlesATunnelAlongAStreet) {
  const City city = Map().line(R"("tunnel":"yes","layer":"-2")", {{-100, 1}, {100, 1}}).city();
  EXPECT_EQ(city.levels().at({0, 0}, kEast), kGround | Levels::only(-2));
}

TEST(Levels, AShortBridgeCountsOnlyOverARoad) {
  EXPECT_EQ(Map().line(R"("bridge":"yes")", {{200, 0}, {220, 0}}).city().levels().at({210, 0}), kGround);
  EXPECT_EQ(Map().line(R"("bridge":"yes")", {{0, -10}, {0, 10}}).city().levels().at({0, 0}, kNorth), kAbove);
}

TEST(Levels, WhatIsNoBridgeOrTunnelStaysOnTheGround) {
  for (const char* tags : {R"("bridge":"no")", R"("tunnel":"F","layer":0)", R"("layer":"2024_roads")",
                           R"("tunnel":"building_passage","layer":"-1")", R"("covered":"yes")"})
    EXPECT_EQ(Map().line(tags, {{0, -100}, {0, 100}}).city().levels().at({0, 0}), kGround) << tags;
}

TEST(Walls, ATunnelHasItsOwnSidesAndNoneOfTheBuildingsAboveIt) {
  const City city =
      Map().line(R"("tunnel":"yes")", {{0, -100}, {0, 100}}).block("", {-20, 20}, {20, 40}).city();
  EXPECT_EQ(height_between(city, {0, 0}, {0, 60}, kBelow), 0);
  EXPECT_GT(height_between(city, {0, 0}, {0, 60}), 100);
  EXPECT_GT(height_between(city, {0, 0}, {14, 5}, kBelow), 100);
  EXPECT_EQ(height_between(city, {0, 0}, {14, 5}), 0);
}

TEST(Walls, ABarrierHasItsHeightHoweverItIsWrittenAndIsNoSegment) {
  const std::pair<const char*, float> barriers[] = {
      {R"("barrier":"wall","height":"3,5 m")", 3.5F},  {R"("barrier":"wall","wall":"noise_barrier")", 4},
      {R"("Barrier":"Hedge","height":"10'")", 3.048F}, {R"("barrier":"fence","fence_type":"wood")", 2},
      {R"("barrier":"fence","height":3)", 0},          {R"("barrier":"kerb")", 0},
      {R"("barrier":"wall","height":0.4)", 0},         {R"("barrier":"wall","layer":1)", 0}};
  for (const auto& [tags, height_m] : barriers) {
    const City city = Map().line(tags, {{-50, 9}, {50, 9}}).city();
    EXPECT_FLOAT_EQ(height_between(city, {0, 0}, {0, 20}), height_m) << tags;
    EXPECT_EQ(city.segments().size(), 1) << tags;
  }
  EXPECT_EQ(height_between(Map().block(R"("barrier":"hedge")", {-5, 9}, {5, 12}).city(), {0, 0}, {0, 20}), 2);
}

TEST(Walls, RoofsAndWhatIsAboveOrBelowTheStreetBlockNothing) {
  for (const char* tags : {R"("building":"roof")", R"("building":"yes","location":"underground")",
                           R"("building":"parking","layer":-1)", R"("building":"yes","min_height":"6")",
                           R"("building":"yes","building:min_level":2)"})
    EXPECT_EQ(height_between(Map().block(tags, {-9, -9}, {9, 9}).city(), {-30, 0}, {30, 0}), 0) << tags;
  const City under_a_bridge = Map().block(R"("layer":-1,"building:levels":2)", {-9, -9}, {9, 9}).city();
  EXPECT_GT(height_between(under_a_bridge, {-30, 0}, {30, 0}), 100);
}

TEST(Walls, APassageOpensABuildingOnlyWhereItGoesThrough) {
  const City city =
      Map().line(R"("tunnel":"building_passage")", {{0, 20}, {0, 40}}).block("", {-30, 20}, {30, 40}).city();
  EXPECT_EQ(height_between(city, {2, 0}, {-2, 60}), 0);
  EXPECT_GT(height_between(city, {6, 0}, {6, 60}), 100);
  EXPECT_GT(height_between(city, {-6, 0}, {-6, 60}), 100);
}

TEST(Walls, ANewMapBringsItsBarriersAndTunnels) {
  const City next = Map()
                        .line(R"("barrier":"wall")", {{-50, 9}, {50, 9}})
                        .line(R"("tunnel":"yes")", {{0, -99}, {0, 99}})
                        .city();
  const City city = remap(Map().city(), next);
  EXPECT_EQ(height_between(city, {20, 0}, {20, 20}), 2.5F);
  EXPECT_EQ(city.levels().at({0, 50}, kNorth), kBelow);
}

}  // namespace
}  // namespace harborline
