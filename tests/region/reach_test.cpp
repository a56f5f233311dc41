// A region marks its scenes while it is cut off from any region whose sensors may see into them.
#include <gtest/gtest.h>

#include "base/contains.h"
#include "tests/region/street.h"

namespace harborline::region {
namespace {

constexpr bool kRoadBetween = true;

City parallel_roads(float apart_m, bool road_between) {
  std::vector<Segment> roads{{"near", {{0, 0}, {500, 0}}}, {"far", {{0, apart_m}, {500, apart_m}}}};
  if (road_between) roads.push_back({"between", {{0, apart_m / 2}, {500, apart_m / 2}}});
  return {{53.54, 9.97}, std::move(roads)};
}

// Parallel roads, each a region whose scenes reach half way to the next. Only the far one is ever cut off.
class Roads {
 public:
  explicit Roads(float apart_m, bool road_between = false)
      : city_(parallel_roads(apart_m, road_between)), sites_(city_.segments().size()) {
    for (std::size_t site = 0; site < sites_.size(); ++site) take_over(site);
  }

  void take_over(std::size_t index) {
    Street::Site& site = sites_.at(index);
    site.region = std::make_unique<Region>(Setup{city_, model_, id_of(index), Epoch{++site.epoch}}, State{},
                                           now_.mono, site, site.counters, now_);
  }

  // Each road has one vehicle. Returns whether the near one's last scene was marked.
  bool is_marked_after(Duration span, float near_range_m, float far_range_m) {
    for (const Instant end = now_.mono + span; now_.mono < end; now_ = {now_.mono + 20ms, now_.wall + 20ms}) {
      step(0, near_range_m);
      step(1, far_range_m);
      if (sites_.size() > 2) step(2, 80);
    }
    return sites_[0].answers.back().second.truncated;
  }

  // Each report of the far vehicle's must be refused, or its object shown or marked at the near road in time.
  int far_answers_in(Duration span, float far_range_m) {
    const auto before = std::ssize(sites_[1].answers);
    for (Duration played{}; played < span; played += 20ms) {
      is_marked_after(20ms, 80, far_range_m);
      answered_.push_back(far_sighting && far_accepted);
      if (answered_.size() <= 6) continue;
      const Scene& scene = sites_[0].answers.back().second;
      EXPECT_TRUE(!answered_[answered_.size() - 7] || scene.truncated ||
                  contains(scene.objects, ObjectClass::kTruck, &SceneObject::kind))
          << played / 1ms;
    }
    return static_cast<int>(std::ssize(sites_[1].answers) - before);
  }
  void enrol_range(float range_m) {
    for (Street::Site& site : sites_) site.region->expect_range(range_m);
  }

  bool cut = false;
  bool far_accepted = false;
  std::optional<Vec2> far_sighting;  // From the far vehicle.
  Size far_size;

 private:
  RegionId id_of(std::size_t site) const { return city_.segment(static_cast<SegmentId>(site)).region; }

  void step(std::size_t index, float range_m) {
    Region& region = *sites_.at(index).region;
    const Vec2 place{250, city_.segment(static_cast<SegmentId>(index)).line[0].y};
    Report report{.measured = now_.wall, .position = city_.plane().to_lat_lon(place), .range_m = range_m};
    if (index == 1 && far_sighting)
      report.objects.push_back(
          {.kind = ObjectClass::kTruck, .offset = *far_sighting, .heading_deg = 0, .size = far_size});
    const Reception reception =
        region.accept({static_cast<VehicleId>(index)}, report, Waiter{{}, now_.mono}, now_);
    if (index == 1) far_accepted = std::holds_alternative<Accepted>(reception);
    region.prepare_commit(now_);
    region.committed(now_);
    region.work(now_);
    for (const auto& [to, message] : std::exchange(sites_.at(index).outbox, {})) {
      for (std::size_t other = 0; other < sites_.size(); ++other) {
        if (to == id_of(other) && !(cut && (index == 1 || other == 1)))
          sites_[other].region->receive(id_of(index), message, now_);
      }
    }
  }

  City city_;
  judge::SensorModel model_;
  Now now_{Instant{1h}, from_unix_seconds(1799150000)};
  std::deque<Street::Site> sites_;
  std::vector<bool> answered_;
};

bool is_marked_when_one_sets_out_beyond_a_cut(Roads roads, float range_m) {
  EXPECT_FALSE(roads.is_marked_after(1s, 80, 80));
  roads.cut = true;
  return roads.is_marked_after(500ms, 80, range_m);
}

TEST(Reach, ALongSensorThatSetsOutBeyondACutIsAllowedFor) {
  EXPECT_TRUE(is_marked_when_one_sets_out_beyond_a_cut(Roads(413, kRoadBetween), 300));
}

// The near region can't know of it, so no answer may say that the near scenes have its truck.
TEST(Reach, ASensorOfOver300MThatSetsOutBeyondACutIsAnsweredOnceItHeals) {
  Roads roads(700, kRoadBetween);
  roads.far_answers_in(1s, 80);
  roads.cut = true;
  roads.far_sighting = {0, -540};
  EXPECT_EQ(roads.far_answers_in(2s, 550), 0);
  roads.cut = false;
  roads.far_answers_in(200ms, 550);
  EXPECT_EQ(roads.far_answers_in(20s, 550), 1000);
}

TEST(Reach, SoIsOneThatListsATrainWhoseEndIsOver300MOff) {
  Roads roads(700, kRoadBetween);
  roads.far_answers_in(1s, 80);
  roads.cut = true;
  roads.far_sighting = {0, -280};
  roads.far_size = {740, 3, 4};
  EXPECT_EQ(roads.far_answers_in(2s, 80), 0);
  roads.cut = false;
  roads.far_answers_in(200ms, 80);
  EXPECT_EQ(roads.far_answers_in(2s, 80), 100);
}

TEST(Reach, NorIsItAnsweredWhenTheRegionThatKnewOfItChangesLeaderBeyondTheCut) {
  Roads roads(700, kRoadBetween);
  roads.far_sighting = {0, -540};
  roads.far_answers_in(2s, 550);
  roads.cut = true;
  roads.far_answers_in(1s, 550);
  roads.take_over(0);
  EXPECT_EQ(roads.far_answers_in(5s, 550), 0);
}

TEST(Reach, ItIsAnsweredInACutIfItsRangeIsEnrolledOrItListsNothingBeyondTheCut) {
  for (const bool enrolled : {true, false}) {
    Roads roads(700, kRoadBetween);
    if (enrolled) roads.enrol_range(550);
    roads.is_marked_after(1s, 80, 80);
    roads.cut = true;
    roads.far_sighting = {0, enrolled ? -540.0F : 540.0F};
    EXPECT_EQ(roads.is_marked_after(500ms, 80, 550), enrolled);
    EXPECT_TRUE(roads.far_accepted);
  }
}

TEST(Reach, AVehicleThatSetsOutFarFromAnyRoadBeyondACutIsAllowedFor) {
  for (const float apart_m : {300.0F, 800.0F, 1900.0F})
    EXPECT_TRUE(is_marked_when_one_sets_out_beyond_a_cut(Roads(apart_m), 80)) << apart_m;
}

TEST(Reach, SoIsALongSensorInAYardBeyondTheNextRoad) {
  EXPECT_TRUE(is_marked_when_one_sets_out_beyond_a_cut(Roads(560, kRoadBetween), 300));
}

TEST(Reach, ARegionOutOfEverySensorsReachMarksNothing) {
  EXPECT_FALSE(is_marked_when_one_sets_out_beyond_a_cut(Roads(700, kRoadBetween), 300));
}

TEST(Reach, AnObjectThatIsTooFarFromEveryRoadToShowMarksItsVehiclesScene) {
  for (const float north_m : {-20.0F, 5.0F, 9.5F, 10.5F, 12.0F, 16.0F, 60.0F}) {
    Street street;
    street.wait(500ms);
    for (int round = 0; round < 10; ++round, street.wait(100ms)) {
      Report report = street.report_at({-250, 990});
      report.objects.push_back({.kind = ObjectClass::kPedestrian, .offset = {10, north_m}});
      street.send(0, "far out", report);
      street.send(1, "elsewhere", street.report_at({250, 0}));
    }
    const Scene& scene = street.sites[0].answers.back().second;
    const bool is_shown = contains(scene.objects, ObjectClass::kPedestrian, &SceneObject::kind);
    EXPECT_TRUE(is_shown || scene.truncated) << north_m;
    EXPECT_FALSE(north_m < 10 && scene.truncated) << north_m;
    EXPECT_FALSE(street.sites[1].answers.back().second.truncated);
  }
}

TEST(Reach, ARegionListensAsFarAsItsVehiclesSee) {
  Roads roads(700, kRoadBetween);
  roads.cut = true;
  EXPECT_TRUE(roads.is_marked_after(200ms, 550, 80));
}

TEST(Reach, ARegionIsToldOfALongerSensorBeforeItSeesAnythingAndSoIsItsNextLeader) {
  for (const bool taken_over : {false, true}) {
    Roads roads(700, kRoadBetween);
    EXPECT_FALSE(roads.is_marked_after(15s, 80, 550));
    if (taken_over) roads.take_over(0);
    EXPECT_FALSE(roads.is_marked_after(1s, 80, 550));
    roads.cut = true;
    EXPECT_TRUE(roads.is_marked_after(30s, 80, 550));
  }
}

}  // namespace
}  // namespace harborline::region
