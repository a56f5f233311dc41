#include "region/panel.h"

#include <gtest/gtest.h>

#include <set>

#include "tests/region/cast.h"

namespace harborline::region {
namespace {

class PanelTest : public testing::Test {
 protected:
  std::size_t desks_in_use(Instant now) const {
    std::set<std::size_t> desks;
    for (std::uint64_t vehicle = 0; vehicle < 100; ++vehicle)
      desks.insert(panel_.desk_of(VehicleId{vehicle}, now));
    return desks.size();
  }
  void expect_new_ids() {
    panel_.together([this](fusion::Engine& engine) {
      for (int count = 0; count < 10; ++count) EXPECT_TRUE(given_.insert(engine.ids().next()).second);
    });
  }

  City city_{{53.54, 9.97}, {{"road", {{-500, 0}, {0, 0}}}}, {}};
  judge::SensorModel model_;
  Street::Site site_;
  Panel panel_{city_, RegionId{0}, model_, nullptr, 2, site_};
  std::set<ObjectId> given_;
  Instant now_{1h};
};

TEST_F(PanelTest, AnHeirsClerksJudgeAtOnceAndALaterOneFirstHearsTheSlowestWitness) {
  EXPECT_EQ(desks_in_use(now_), 2);
  panel_.resize(3, now_);
  EXPECT_EQ(desks_in_use(now_ + tracker::kLongestInterval + tracker::kVoteGrace), 2);
  EXPECT_EQ(desks_in_use(now_ + 2s), 3);
}

TEST_F(PanelTest, NoTwoEnginesGiveOneId) {
  expect_new_ids();
  panel_.resize(4, now_);
  expect_new_ids();
  Bytes saved;
  panel_.chief().prepare_commit(now_, &saved);
  panel_.restore(saved, {}, now_, true);
  expect_new_ids();
}

// It takes the census of several groups to show that this make never misses.
TEST(Clerks, JudgeByWhatAllTheRegionsVehiclesShowOfTheirMake) {
  for (std::size_t engines = 1; engines <= Panel::kMostEngines; ++engines) {
    Cast street;
    street.sites[0].engines = engines;
    street.fail_over(0);
    street.cars = {{"liar", {-269, -6}}, {"a", {-232, 0}},   {"b", {-244, 17}},
                   {"c", {-265, 11}},    {"d", {-260, -15}}, {"e", {-244, -17}}};
    street.things = {{ObjectClass::kTruck, {-250, 0}, {}, Size{10, 2.5F, 3.5F}}};
    street.play(6s);
    street.cars[0].tamper = [&](std::vector<Cast::Thing>& seen) {
      if (street.round % 10 == 0) seen.erase(seen.begin());
    };
    street.play(3s);
    ASSERT_EQ(street.sites[0].flags.size(), 1) << engines;
    EXPECT_EQ(street.sites[0].flags[0].vehicle, vehicle_id("liar"));
  }
}

// A sensor lists a car that passes at 40 m/s, with neither an id nor a velocity.
std::size_t ids_of_a_fast_car(std::size_t engines, const std::string& sensor) {
  Street street;
  street.sites[0].engines = engines;
  street.fail_over(0);
  for (int round = -20; round < 20; ++round, street.wait(100ms)) {
    Report report = street.report_at({-250, 0});
    if (round >= 0)
      report.objects = {{.kind = ObjectClass::kCar, .offset = {4 * static_cast<float>(round - 10), 8}}};
    street.send(0, sensor, report);
  }
  std::set<ObjectId> ids;
  for (const SceneRecord& record : street.sites[0].scenes) {
    for (const SceneObject& object : record.scene.objects) {
      if (object.position.y > 4) ids.insert(object.id);
    }
  }
  return ids.size();
}

// A neighbour that had nobody near is cut off while one vehicle lists a person and two lack her.
bool is_lister_flagged_after_a_cut(std::size_t engines, const std::string& lister, bool seconder_is_shed) {
  Cast street;
  street.sites[0].engines = engines;
  street.fail_over(0);
  street.cars = {{lister, {-28, 0}}, {"a", {-55, 0}}, {"b", {-52, 22}}, {"idler", {300, 0}}};
  street.play(4s);
  street.cut();
  street.play(1s);
  if (seconder_is_shed)
    street.cars.push_back({.name = "seconder", .place = {-20, 12}, .is_shed = [] { return true; }});
  street.cars[0].tamper = [](std::vector<Cast::Thing>& seen) {
    seen.push_back({ObjectClass::kPedestrian, {-40, 9}});
  };
  street.play(4s);
  street.cars[0].tamper = {};
  street.cars.resize(4);
  street.play(5s);
  street.cut(false);
  street.play(3s);
  return !street.sites[0].flags.empty();
}

TEST(Panel, NoDeskConvictsForATimeInWhichReportsWereLost) {
  for (const std::string lister : {"one", "two", "three", "four"}) {
    for (const std::size_t engines : {1, 4}) {
      EXPECT_TRUE(is_lister_flagged_after_a_cut(engines, lister, false)) << lister << engines;
      EXPECT_FALSE(is_lister_flagged_after_a_cut(engines, lister, true)) << lister << engines;
    }
  }
}

TEST(Clerks, GiveALoneFastCarNoMoreIdsThanOneEngineDoes) {
  for (const std::string sensor : {"a", "b", "c", "d", "e", "f"})
    EXPECT_EQ(ids_of_a_fast_car(3, sensor), ids_of_a_fast_car(1, sensor)) << sensor;
}

}  // namespace
}  // namespace harborline::region
