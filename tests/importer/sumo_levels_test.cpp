// The levels of a SUMO network's ways, with lanes laid as netconvert lays them.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "tests/importer/imported.h"

namespace harborline::importer {
namespace {

constexpr LatLon kOrigin{53.54, 9.97};
constexpr Vec2 kNorth{0, 1};
constexpr Vec2 kEast{1, 0};
constexpr float kLaneM = 3.2F;

// It runs north along x = 0, with its lanes to one side.
struct Northward {
  int lanes = 1;
  float height_m = 8;
  float side = 1;
  float from_y = -200;
  float to_y = 200;
  std::string allow = "all";
  std::string tags;

  float lane_x(int lane) const { return side * (static_cast<float>(lane) + 0.5F) * kLaneM; }

  std::string xml() const {
    const auto shape = [&](float x) {
      return fmt::format("{0},{1},{3} {0},{2},{3}", x, from_y, to_y, height_m);
    };
    std::string text = fmt::format("<edge id='{0}' from='{0}' to='{1}' shape='{2}'>", from_y, to_y, shape(0));
    for (int lane = 0; lane < lanes; ++lane)
      text += fmt::format("<lane allow='{}' shape='{}'/>", allow, shape(lane_x(lane)));
    return text + tags + "</edge>";
  }
};

constexpr std::string_view kStreet = "<edge id='street' from='w' to='e' shape='-200,0 200,0'><lane/></edge>";

City city_of(std::string_view edges, std::string_view street = kStreet) {
  return imported({fmt::format("<net>{}{}</net>", street, edges), "net.xml"}, {.sumo_origin = kOrigin});
}

Levels levels_at(const City& city, Vec2 place, Vec2 direction = kNorth) {
  return LevelIndex(city.plan().ways).at(place + city.plane().to_plane(kOrigin), direction);
}

TEST(SumoLevels, EveryLaneOfAFlyoverOrTunnelIsOnItsLevelAndNothingBesideIt) {
  for (const int lanes : {1, 3, 4, 8}) {
    for (const int level : {1, -1}) {
      for (const float side : {1.0F, -1.0F}) {
        const Northward way{lanes, 8.0F * static_cast<float>(level), side};
        const City city = city_of(way.xml());
        for (int lane = 0; lane < lanes; ++lane) {
          EXPECT_EQ(levels_at(city, {way.lane_x(lane), 0}), Levels::only(level)) << lane << " of " << lanes;
          EXPECT_EQ(levels_at(city, {way.lane_x(lane), 0}, kEast), kGround);
        }
        EXPECT_EQ(levels_at(city, {way.lane_x(-2), 50}), kGround);
        EXPECT_EQ(levels_at(city, {way.lane_x(lanes + 1), 50}), kGround);
      }
    }
  }
}

TEST(SumoLevels, LanesFollowABend) {
  const City city = city_of(R"(<edge id="bend" from="s" to="n" shape="0,-99,8 0,99,8 0,99,8 99,99,8">
    <lane width="20" shape="10,-90,8 10,89,8 90,89,8"/></edge>)");
  EXPECT_EQ(levels_at(city, {19, 50}), Levels::only(1));
  EXPECT_EQ(levels_at(city, {60, 80}, kEast), Levels::only(1));
  EXPECT_EQ(levels_at(city, {60, 104}, kEast), kGround);
}

TEST(SumoLevels, AStreetAlongUnderTheOuterLanesLiftsAViaduct) {
  const City city = city_of(Northward{.lanes = 4}.xml(), "<edge id='a' shape='12,-99 12,99'><lane/></edge>");
  EXPECT_EQ(levels_at(city, {12, 0}), kGround | Levels::only(1));
}

TEST(SumoLevels, WideRoadsThatMeetOnASteepHillAreOnTheGround) {
  const City city =
      city_of("<edge id='b' shape='0,0,0 0,99,25'><lane width='20' shape='0,0 0,99'/></edge>",
              "<edge id='a' shape='0,-99,-25 0,0,0'><lane width='20' shape='0,-99 0,0'/></edge>");
  EXPECT_THAT(city.plan().ways, testing::IsEmpty());
}

constexpr const char* kBridge = "<param key='bridge' value='yes'/>";

TEST(SumoLevels, AShortSpanWithMoreLanesStillContinuesItsBridge) {
  const City city = city_of(Northward{.height_m = 0, .to_y = 50, .tags = kBridge}.xml() +
                            Northward{4, 0, 1, 50, 80, "all", kBridge}.xml());
  EXPECT_EQ(levels_at(city, {11, 70}), Levels::only(1));
}

TEST(SumoLevels, TramwaysAndFootbridgesHaveALevelAndAreNoSegments) {
  for (const char* allow : {"tram", "pedestrian", "bicycle", "emergency"}) {
    for (const Northward& way :
         {Northward{.allow = allow}, {.height_m = 0, .allow = allow, .tags = kBridge}}) {
      const City city = city_of(way.xml());
      EXPECT_EQ(levels_at(city, {way.lane_x(0), 0}), Levels::only(1)) << allow;
      EXPECT_EQ(city.plan().segments, city_of("").plan().segments);
    }
  }
  EXPECT_EQ(levels_at(city_of(Northward{.height_m = -8, .allow = "tram"}.xml()), {2, 0}), Levels::only(-1));
}

TEST(SumoLevels, AFootTunnelOrARailwayLeavesAStreetOnAHillOnTheGround) {
  for (const char* allow : {"pedestrian", "rail", "ship"}) {
    const City city = city_of(Northward{.height_m = 22, .allow = allow}.xml(),
                              "<edge id='a' shape='-200,0,30 200,0,30'><lane/></edge>");
    EXPECT_THAT(city.plan().ways, testing::IsEmpty()) << allow;
  }
}

// Along y = 0, in two edges. The second passes over or under nothing.
std::string street_at(float height_m, float joint_x = 50) {
  return fmt::format(
      "<edge id='a' from='w' to='c' shape='-200,0,{0} {1},0,{0}'><lane/></edge>"
      "<edge id='b' from='c' to='e' shape='{1},0,{0} 900,0,{0}'><lane/></edge>",
      height_m, joint_x);
}

void expect_only_it_leaves_the_ground(const Northward& way, const std::string& street, int level) {
  SCOPED_TRACE(way.xml() + street);
  const City city = city_of(way.xml(), street);
  EXPECT_EQ(levels_at(city, {40, 0}, kEast), kGround);
  EXPECT_EQ(levels_at(city, {way.lane_x(0), 0}), Levels::only(level));
}

TEST(SumoLevels, AStreetStaysOnTheGroundThatTheRoadsAroundItAreOn) {
  for (const float ground_m : {-30.0F, 30.0F}) {
    for (const char* allow : {"tram", "all"}) {
      expect_only_it_leaves_the_ground({.height_m = ground_m - 10, .allow = allow}, street_at(ground_m), -1);
      expect_only_it_leaves_the_ground({.height_m = ground_m + 10, .allow = allow}, street_at(ground_m), 1);
    }
  }
  expect_only_it_leaves_the_ground({.height_m = 0, .allow = "pedestrian"}, street_at(-6), 1);
}

TEST(SumoLevels, ALoneRoadStaysOnTheGroundRatherThanATramwayOrAPath) {
  expect_only_it_leaves_the_ground({.height_m = 20, .allow = "tram"}, street_at(30, 800), -1);
  expect_only_it_leaves_the_ground({.height_m = 0, .allow = "pedestrian"}, street_at(-6, 800), 1);
}

TEST(SumoLevels, APavementStaysWithItsStreetOverATunnel) {
  const City city = city_of(Northward{.height_m = -8}.xml() + std::string(kStreet),
                            "<edge id='p' shape='-200,3 200,3'><lane allow='pedestrian'/></edge>");
  EXPECT_EQ(levels_at(city, {40, 2}, kEast), kGround);
  EXPECT_EQ(levels_at(city, {2, 0}), Levels::only(-1));
}

TEST(SumoLevels, ALongViaductLeavesAStreetAtZeroOnTheGround) {
  const City city = city_of(Northward{.height_m = 0}.xml(), street_at(8));
  EXPECT_EQ(levels_at(city, {2, 0}), kGround);
  EXPECT_EQ(levels_at(city, {2, 0}, kEast), Levels::only(1));
}

}  // namespace
}  // namespace harborline::importer
