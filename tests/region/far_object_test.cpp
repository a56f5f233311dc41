// While the roads change, a far sighting may be on ground that only another region's map gives that region.
#include <gtest/gtest.h>

#include "base/contains.h"
#include "tests/region/street.h"

namespace harborline::region {
namespace {

constexpr std::size_t kNear = 0;
constexpr std::size_t kFar = 1;

std::vector<Segment> roads(float near_north_m) {
  return {{"near", {{0, near_north_m}, {500, near_north_m}}, RegionId{kNear}},
          {"far", {{0, 700}, {500, 700}}, RegionId{kFar}},
          {"between", {{0, 350}, {500, 350}}, RegionId{2}}};
}

// The near region has moved its road, and is cut off from the far one, whose vehicle lists a truck there.
bool is_refused_shown_or_marked(bool far_has_yet_to_change) {
  const City changed(CityPlan{
      .origin = {53.54, 9.97}, .region_count = 3, .segments = roads(0), .other_segments = roads(-3000)});
  const City warned(CityPlan{
      .origin = {53.54, 9.97}, .region_count = 3, .segments = roads(-3000), .other_segments = roads(0)});
  const judge::SensorModel model;
  Now now{Instant{1h}, from_unix_seconds(1799150000)};
  std::deque<Street::Site> sites(3);
  for (std::size_t index = 0; Street::Site & site : sites) {
    const City& city = index == kFar && far_has_yet_to_change ? warned : changed;
    site.region = std::make_unique<Region>(Setup{city, model, static_cast<RegionId>(index++), Epoch{1}},
                                           State{}, now.mono, site, site.counters, now);
  }
  bool is_answered = false;
  for (int step = 0; step < 200; ++step, now = {now.mono + 20ms, now.wall + 20ms}) {
    for (std::size_t index = 0; index < sites.size(); ++index) {
      Region& region = *sites[index].region;
      Report report{.measured = now.wall, .position = changed.plane().to_lat_lon(roads(0)[index].line[0])};
      if (index == kFar && step > 100)
        report.objects.push_back({.kind = ObjectClass::kTruck, .offset = {0, -590}});
      const Reception reception =
          region.accept({static_cast<VehicleId>(index)}, report, Waiter{{}, now.mono}, now);
      if (index == kFar) is_answered = std::holds_alternative<Accepted>(reception);
      region.prepare_commit(now);
      region.committed(now);
      region.work(now);
      for (const auto& [to, message] : std::exchange(sites[index].outbox, {})) {
        if (index + raw(to) != kNear + kFar)
          sites[raw(to)].region->receive(static_cast<RegionId>(index), message, now);
      }
    }
  }
  const Scene& scene = sites[kNear].answers.back().second;
  return !is_answered || scene.truncated || contains(scene.objects, ObjectClass::kTruck, &SceneObject::kind);
}

TEST(FarObject, IsNotLostUnseenInACutIfBothRegionsHaveTheNewRoads) {
  EXPECT_TRUE(is_refused_shown_or_marked(false));
}

TEST(FarObject, NorIfItsListersRegionHasYetToChangeItsRoads) {
  EXPECT_TRUE(is_refused_shown_or_marked(true));
}

}  // namespace
}  // namespace harborline::region
