// While the roads change, a region's vehicles may stand on its ground by either map.
#include <gmock/gmock.h>

#include "city/city.h"
#include "city/plan_codec.h"

namespace harborline {
namespace {

constexpr RegionId kWest{0};
constexpr RegionId kEast{1};

CityPlan plan_with(std::vector<Vec2> west) {
  return {{53.54, 9.97}, 2, {{"west", std::move(west), kWest}, {"east", {{2000, 0}, {2400, 0}}, kEast}}};
}

TEST(OtherRoads, MakeNeighboursOfRegionsThatAreSoOnEitherMap) {
  const CityPlan apart = plan_with({{-3000, 0}, {-2600, 0}});
  const CityPlan linked = plan_with({{-3000, 0}, {1970, 0}});
  EXPECT_THAT(City(apart).regions_that_see_into(kEast, 300), testing::IsEmpty());
  for (auto [plan, other] :
       {std::pair(apart, linked), std::pair(linked, apart), std::pair(plan_with({}), linked)}) {
    const City alone(plan);
    plan.other_segments = other.segments;
    const City both(from_message(to_message(plan)));
    EXPECT_EQ(both.plan(), plan);
    EXPECT_THAT(both.regions_that_see_into(kEast, 300), testing::ElementsAre(kWest));
    EXPECT_EQ(both.segment_at({1900, 0}), alone.segment_at({1900, 0}));
    EXPECT_EQ(both.roads_digest(), alone.roads_digest());
  }
}

TEST(OtherRoads, AddTheirGroundAndNoMore) {
  CityPlan plan = plan_with({{-3000, 0}, {-2600, 0}});
  const City one(plan);
  const City other(plan_with({{-9000, 700}, {1500, 300}}));
  plan.other_segments = other.plan().segments;
  const City both(plan);
  for (int x = -10500; x < 3000; x += 37) {
    for (int y = -1500; y < 2000; y += 41) {
      const Vec2 place{static_cast<float>(x), static_cast<float>(y)};
      const auto is_within = [&](float metres) {
        return one.served_area(kWest).comes_within(metres, place) ||
               other.served_area(kWest).comes_within(metres, place);
      };
      ASSERT_TRUE(both.served_area(kWest).contains(place) ? is_within(24) : !is_within(0)) << x << " " << y;
    }
  }
}

}  // namespace
}  // namespace harborline
