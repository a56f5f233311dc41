#include "sight/close_view.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "bench.h"
#include "judge/sensor_model_file.h"
#include "sight/occluders.h"

namespace harborline::judge {
namespace {

// The make's ordinary trees can't tell one view from another.
SensorModel model_with(std::string_view fields) {
  return parse_sensor_model(
      fmt::format(R"({{"format": 2, "makes": [{{"trees": [6], "bar_nats": {{"large": 1}}{}}}]}})", fields),
      "model");
}

constexpr std::string_view kSeesOverCars = R"(, "truck_trees": [["middle_from_mid", 0.9, 0, 9]])";

double seconds_to_catch(const SensorModel& model, const Look& target, const std::vector<Look>& others = {}) {
  Bench bench{.model = model};
  return bench.seconds_to_catch([&](int report) {
    std::vector<Look> looks = others;
    looks.push_back(hidden(target));
    looks.back().before = report == 0 ? Before::kListed : Before::kUnlisted;
    return looks;
  });
}

Look car_in_the_way(float height_m) {
  Look car = agreed(ObjectClass::kCar, {0, 7}, 102);
  car.reference.size.height = car.claim.size.height = height_m;
  return car;
}

TEST(CloseView, ConvictsTheHiderOfATruckThatShowsOverACar) {
  EXPECT_GT(seconds_to_catch(model_with(""), truck(), {car_in_the_way(1.55F)}), 10);
  EXPECT_LE(seconds_to_catch(model_with(kSeesOverCars), truck(), {car_in_the_way(1.55F)}), 3);
}

TEST(CloseView, ExcusesTheMissOfATruckBehindAVan) {
  EXPECT_EQ(seconds_to_catch(model_with(kSeesOverCars), truck(), {car_in_the_way(1.9F)}), INFINITY);
}

TEST(CloseView, AVanThatIsSceneryInACrowdHidesAsMuchAsAnyOther) {
  const Identity sender;
  const Report report;
  const auto view_among = [&](std::vector<Look> looks, std::vector<Scenery> scenery) {
    Examination examination{sender, report, {}, {1, 0}, kReportS, {}, looks};
    examination.looks.scenery = scenery;
    return close_view_of(examination, looks.front(), {}, 1.5F,
                         [](std::size_t /*look*/) { return sight::Matter::kVehicle; });
  };
  const Look van = hidden(car_in_the_way(2.4F));
  Prop prop;
  ASSERT_TRUE(make_prop(van, prop));
  EXPECT_EQ(view_among({hidden()}, {{van.reference.position, &prop}}), view_among({hidden(), van}, {}));
  EXPECT_NE(view_among({hidden()}, {}), view_among({hidden(), van}, {}));
}

TEST(CloseView, AHiderGainsNothingByCallingTheCarAVanOrInventingOne) {
  Look enlarged = car_in_the_way(1.55F);
  enlarged.claim.size.height = 2;
  EXPECT_LE(seconds_to_catch(model_with(kSeesOverCars), truck(), {enlarged}), 3);

  Look invented = car_in_the_way(2.4F);
  invented.others = phantom().others;
  invented.since_witnessed_s = 100;
  SensorModel model = model_with(kSeesOverCars);
  model.makes[0].second.limits_s[raw(Lie::kPhantom)].fill(60);
  EXPECT_LE(seconds_to_catch(model, truck(), {invented}), 3);
}

TEST(CloseView, AMakeThatLosesFarTrucksInTheOpenStillAnswersForNearOnesInTime) {
  SensorModel model = model_with(R"(, "plain_truck_limit_s": 7, "truck_trees": [["range_m", 25, 9, 3.6]])");
  model.makes[0].second.bar_nats = kBarNats;
  EXPECT_LE(seconds_to_catch(model, truck()), 3);
  EXPECT_NEAR(seconds_to_catch(model, agreed(ObjectClass::kTruck, {0, 30}, 100)), 7, 0.2);
}

TEST(CloseView, TheRuleForPlainViewDoesNotWaitWhereTheMakeIsSureToSee) {
  SensorModel model = model_with(R"(, "plain_truck_limit_s": 7, "truck_trees": [9])");
  model.makes[0].second.bar_nats.fill(20);
  EXPECT_LE(seconds_to_catch(model, truck()), 3);
}

TEST(CloseView, ItsTreesAndLimitAreReadBack) {
  const SensorModel model = model_with(fmt::format(R"(, "plain_truck_limit_s": 7{})", kSeesOverCars));
  EXPECT_EQ(parse_sensor_model(to_json(model), "model"), model);
  EXPECT_NE(model.makes[0].second.version, model_with(kSeesOverCars).makes[0].second.version);
}

}  // namespace
}  // namespace harborline::judge
