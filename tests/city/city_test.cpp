#include "city/city.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <random>

#include "base/error.h"
#include "city/city_file.h"
#include "city/plan_codec.h"
#include "city/territory.h"

namespace harborline {
namespace {

constexpr LatLon kOrigin{53.54, 9.97};

City street_grid(int blocks_east, int blocks_north, float block_m) {
  std::vector<Segment> segments;
  for (int row = 0; row <= blocks_north; ++row) {
    for (int column = 0; column <= blocks_east; ++column) {
      const Vec2 corner = Vec2{static_cast<float>(column), static_cast<float>(row)} * block_m;
      if (column < blocks_east)
        segments.push_back({fmt::format("e{}-{}", column, row), {corner, corner + Vec2{block_m, 0}}});
      if (row < blocks_north)
        segments.push_back({fmt::format("n{}-{}", column, row), {corner, corner + Vec2{0, block_m}}});
    }
  }
  return {kOrigin, segments};
}

float distance_to(const Segment& segment, Vec2 place) {
  float least = Bounds::kFar;
  for (std::size_t point = 1; point < segment.line.size(); ++point) {
    least =
        std::min(least, norm(place - nearest_between(segment.line[point - 1], segment.line[point], place)));
  }
  return least;
}

// Crooked lines that cross at random, with buildings among them.
class Tangle : public testing::Test {
 protected:
  Vec2 anywhere(float reach_m) {
    std::uniform_real_distribution<float> spread(-reach_m, reach_m);
    return {spread(random_), spread(random_)};
  }

  City make() {
    std::vector<Segment> segments;
    std::vector<Building> buildings;
    for (int index = 0; index < 60; ++index) {
      const Vec2 start = anywhere(900);
      const Vec2 bend = start + anywhere(200);
      segments.push_back({std::to_string(index), {start, bend, bend + anywhere(100)}});
      const Vec2 corner = anywhere(900);
      buildings.push_back({{{corner, corner + anywhere(80), corner + anywhere(80)}}});
    }
    return {kOrigin, segments, buildings};
  }

  std::mt19937 random_{7};
  City city_ = make();
};

TEST_F(Tangle, APlaceBelongsToTheNearestLineUnlessOffTheMap) {
  for (int trial = 0; trial < 3000; ++trial) {
    const Vec2 place = anywhere(2500);
    float least = Bounds::kFar;
    for (const Segment& segment : city_.segments()) least = std::min(least, distance_to(segment, place));
    const auto found = city_.segment_at(place);
    ASSERT_EQ(found.has_value(), least <= kOffMapM);
    if (found) {
      EXPECT_NEAR(distance_to(city_.segment(*found), place), least, 0.01);
    }
  }
}

TEST_F(Tangle, AreasHoldWhatBelongsAndWhatIsNearAndLittleElse) {
  for (int trial = 0; trial < 3000; ++trial) {
    const Vec2 place = anywhere(trial % 2 == 0 ? 2500 : 1000);
    const auto owner = city_.segment_at(place);
    const float owner_m = owner ? distance_to(city_.segment(*owner), place) : kOffMapM;
    for (std::uint32_t index = 0; index < city_.segments().size(); ++index) {
      const SegmentId id{index};
      const float distance_m = distance_to(city_.segment(id), place);
      const bool in_scene = city_.scene_area(id).contains(place);
      ASSERT_TRUE(in_scene || (owner != id && distance_m > kSceneMarginM));
      ASSERT_TRUE(!in_scene || distance_m < std::max(kSceneMarginM + 12, owner_m + 12 + 3 * kOverlapM));
      ASSERT_TRUE(city_.tracked_area(city_.segment(id).region).contains(place) ||
                  (!in_scene && distance_m > kTrackingMarginM));
    }
  }
}

TEST_F(Tangle, ASceneHoldsAnObjectThatIsFusedJustOutsideTheSegmentWhereItWasReported) {
  for (int trial = 0; trial < 20'000; ++trial) {
    const Vec2 reported = anywhere(1000);
    const Vec2 fused = reported + anywhere(4);
    const auto owner = city_.segment_at(reported);
    ASSERT_TRUE(!owner || !city_.segment_at(fused) || city_.scene_area(*owner).contains(fused));
  }
}

TEST_F(Tangle, RegionsNearMissesNoneThatTracksAPlaceInReach) {
  for (int trial = 0; trial < 2000; ++trial) {
    const Vec2 place = anywhere(2000);
    const Vec2 seen = place + anywhere(150);
    std::vector<RegionId> regions;
    city_.regions_near(place, norm(seen - place), regions);
    const auto owner = city_.segment_at(seen);
    for (const Segment& segment : city_.segments()) {
      if (distance_to(segment, seen) < kTrackingMarginM || (owner && &city_.segment(*owner) == &segment)) {
        ASSERT_EQ(std::ranges::count(regions, segment.region), 1);
      }
    }
  }
}

TEST_F(Tangle, NoVehicleSeesIntoARegionThatDoesNotExpectItsOwn) {
  constexpr float kRangeM = 150;
  for (std::size_t index = 0; index < city_.region_count(); ++index) {
    const auto region = static_cast<RegionId>(index);
    const std::vector<RegionId> expected = city_.regions_that_see_into(region, kRangeM);
    for (int trial = 0; trial < 20000; ++trial) {
      const Vec2 object = anywhere(2000);
      const Vec2 standpoint = object + direction_of(static_cast<float>(trial)) * kRangeM;
      const auto segment =
          city_.serving_segment(standpoint, static_cast<RegionId>(trial % city_.region_count()));
      if (!segment) continue;
      const RegionId server = city_.segment(*segment).region;
      ASSERT_TRUE(city_.served_area(server).contains(standpoint));
      ASSERT_TRUE(city_.served_area(server).comes_within(kRangeM, object));
      const auto shows = [&](SegmentId own) { return city_.scene_area(own).contains(object); };
      if (server == region || std::ranges::none_of(city_.segments_of(region), shows)) continue;
      ASSERT_THAT(expected, testing::Contains(server));
    }
  }
}

TEST(City, AnAreaComesNoNearerThanItsEdge) {
  const City city(kOrigin, {{"west", {{-500, 0}, {0, 0}}}, {"east", {{0, 0}, {500, 0}}}});
  const Area& east = city.served_area(city.segment(SegmentId{1}).region);
  EXPECT_TRUE(east.comes_within(100, {-100, 500}));
  EXPECT_FALSE(east.comes_within(90, {-100, 500}));
  EXPECT_FALSE(east.comes_within(300, {-100, 1400}));
}

TEST_F(Tangle, WallsNearListsEachWallInReachOnce) {
  for (int trial = 0; trial < 500; ++trial) {
    const Vec2 place = anywhere(1000);
    std::size_t expected = 0;
    for (const Building& building : city_.buildings()) {
      const auto& ring = building.rings.front();
      for (std::size_t corner = 0; corner < 3; ++corner) {
        expected += norm(place - nearest_between(ring[corner], ring[(corner + 1) % 3], place)) <= 120 ? 1 : 0;
      }
    }
    std::vector<Wall> walls;
    city_.walls_near(place, 120, walls);
    ASSERT_EQ(walls.size(), expected);
  }
}

TEST_F(Tangle, ThePlanSurvivesTheCodec) {
  EXPECT_EQ(City(from_message(to_message(city_.plan()))).plan(), city_.plan());
}

TEST_F(Tangle, APlaceThatIsNotANumberIsNowhere) {
  const Vec2 place{std::nanf(""), 0};
  EXPECT_EQ(city_.segment_at(place), std::nullopt);
  EXPECT_FALSE(city_.scene_area(SegmentId{0}).contains(place));
}

TEST(City, EachSegmentOfFiveHundredMetresIsARegion) {
  const City city = street_grid(7, 7, 500);
  EXPECT_EQ(city.region_count(), city.segments().size());
}

TEST(City, ShortSegmentsFormCompactRegionsOfAboutFiveHundredMetres) {
  const City city = street_grid(14, 14, 50);
  EXPECT_NEAR(static_cast<double>(city.region_count()), 420 * 50 / 500.0, 5);
  for (std::size_t region = 0; region < city.region_count(); ++region) {
    Bounds box;
    for (const SegmentId id : city.segments_of(static_cast<RegionId>(region)))
      box.add(middle_of(city.segment(id).line));
    EXPECT_LE(city.segments_of(static_cast<RegionId>(region)).size(), 15);
    EXPECT_LT(norm(box.extent()), 400);
  }
}

TEST(City, AJunctionsArmsAreOneRegionIfTheyEndInMidBlock) {
  std::vector<Segment> segments;
  for (const Vec2 way : {Vec2{1, 0}, Vec2{0, 1}, Vec2{-1, 0}, Vec2{0, -1}}) {
    for (const float from_m : {0.0F, 170.0F, 340.0F})
      segments.push_back({std::to_string(segments.size()), {way * from_m, way * (from_m + 170)}});
  }
  const City city(kOrigin, segments);
  EXPECT_THAT(city.segments_of(city.segment(SegmentId{0}).region),
              testing::UnorderedElementsAre(SegmentId{0}, SegmentId{3}, SegmentId{6}, SegmentId{9}));
}

TEST(City, RegionsAreNumberedByPlaceAndNotJunctionsFirst) {
  std::vector<Segment> segments;
  for (int junction = 0; junction < 8; ++junction) {
    const Vec2 centre{1020.0F * static_cast<float>(junction), 0};
    for (const Vec2 arm : {Vec2{170, 0}, Vec2{0, 170}, Vec2{-170, 0}, Vec2{0, -170}})
      segments.push_back({std::to_string(segments.size()), {centre, centre + arm}});
    segments.push_back({std::to_string(segments.size()), {centre + Vec2{170, 0}, centre + Vec2{850, 0}}});
  }
  const City city(kOrigin, segments);
  ASSERT_EQ(city.region_count(), 16);
  std::size_t segments_in_first_half = 0;
  for (std::uint16_t region = 0; region < 8; ++region)
    segments_in_first_half += city.segments_of(RegionId{region}).size();
  EXPECT_NEAR(segments_in_first_half, 20, 3);
}

TEST(City, OneLongLineIsOneRegionThatHoldsAllOfIt) {
  const City city(kOrigin, {{"long", {{-20'000, -20'000}, {20'000, 20'000}}}});
  EXPECT_EQ(city.region_count(), 1);
  EXPECT_TRUE(city.scene_area(SegmentId{0}).contains({19'000, 20'000}));
  EXPECT_FALSE(city.scene_area(SegmentId{0}).contains({0, 2000}));
}

TEST(City, ARegionKeepsAVehicleUntilAnotherIsClearlyNearer) {
  const City city(kOrigin, {{"west", {{-500, 0}, {0, 0}}}, {"east", {{0, 0}, {500, 0}}}});
  const RegionId west = city.segment(SegmentId{0}).region;
  EXPECT_EQ(city.serving_segment({kHysteresisM - 1, 0}, west), SegmentId{0});
  EXPECT_EQ(city.serving_segment({kHysteresisM + 1, 0}, west), SegmentId{1});
}

TEST(City, ARegionNeverKeepsAVehicleWhereItTracksNothing) {
  const City city(kOrigin, {{"west", {{-500, 0}, {0, 0}}}, {"east", {{0, 0}, {500, 0}}}});
  EXPECT_EQ(city.serving_segment({20, 300}, city.segment(SegmentId{0}).region), SegmentId{1});
}

TEST(City, AmongDenseStreetsAnAreaStillReachesAcrossAPark) {
  std::vector<Segment> streets;
  for (const float north_m : {-60.0F, 0.0F, 900.0F})
    streets.push_back({std::to_string(north_m), {{-2000, north_m}, {2000, north_m}}});
  const City city(kOrigin, streets);
  EXPECT_TRUE(city.scene_area(SegmentId{1}).contains({0, 440}));
  EXPECT_FALSE(city.scene_area(SegmentId{1}).contains({0, 460}));
}

TEST(City, OneWithNoRoadsIsRefused) { EXPECT_THROW(City(kOrigin, {}), Error); }

TEST(City, ANameTooLongForAScenesHeaderIsRefused) {
  EXPECT_THROW(City(kOrigin, {{std::string(kMaxSegmentNameBytes + 1, 'a'), {{0, 0}, {9, 0}}}}), Error);
}

TEST(Remap, SurvivorsKeepTheirIdsAndRegionsAndNewRoadsJoinTheNearest) {
  const Segment west{"west", {{-500, 0}, {0, 0}}};
  const Segment east{"east", {{0, 0}, {500, 0}}};
  const City running(kOrigin, {west, east});
  const City next = parse_city(to_geojson(City(kOrigin, {{"spur", {{400, 0}, {400, 900}}}, east})), "next");

  const City city = remap(running, next);
  EXPECT_EQ(city.plane().origin(), running.plane().origin());
  EXPECT_EQ(city.region_count(), 2);
  EXPECT_TRUE(city.segment(SegmentId{0}).retired());
  EXPECT_LT(norm(city.segment(SegmentId{1}).line.back() - east.line.back()), 0.01);
  EXPECT_THAT(city.segments_of(running.segment(SegmentId{1}).region),
              testing::ElementsAre(SegmentId{1}, SegmentId{2}));
  EXPECT_FALSE(city.tracked_area(running.segment(SegmentId{0}).region).contains({-250, 0}));

  const City restored = remap(city, running);
  EXPECT_EQ(restored.segment_at({-250, 0}), SegmentId{0});
  EXPECT_EQ(restored.segment(SegmentId{0}).region, running.segment(SegmentId{0}).region);
}

}  // namespace
}  // namespace harborline
