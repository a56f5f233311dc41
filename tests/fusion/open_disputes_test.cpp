// Trust rises only once something has shown a dispute to be over.
#include <gtest/gtest.h>

#include "tests/fusion/junction.h"

namespace harborline::fusion {
namespace {

class OpenDispute : public testing::Test, protected Junction {
 protected:
  // Two more witnesses share the liar's view of some parked cars, and see nothing else.
  OpenDispute() {
    const Vec2 away = liar().place * (1 / norm(liar().place));
    const Vec2 across{away.y, -away.x};
    for (const float side : {-1.0F, 1.0F}) {
      things.push_back({ObjectClass::kCar, liar().place + away * 15 + across * (8 * side)});
      Driver& driver = drivers[side < 0 ? "left" : "right"];
      driver.place = liar().place + away * 30 + across * (5 * side);
      driver.tamper = [](Report& report, int /*round*/) {
        report.range_m = 25;
        std::erase_if(report.objects, [](const Detection& object) { return norm(object.offset) > 25; });
      };
    }
    run(4s);
    liar().tamper = [this](Report& report, int /*round*/) { hide(report, kTruck); };
    run(1500ms);
    lowered = liar().dossier.trust;
  }

  float lowered = 0;
};

TEST_F(OpenDispute, OutlastsAnySilenceOfItsWitnessesAndATakeover) {
  ASSERT_LT(lowered, 0.8F);
  for (const char* name : {"a", "b", "c"}) drivers.at(name).in_touch = false;
  run(30s);
  fail_over();
  run(90s);
  EXPECT_LE(liar().dossier.trust, lowered);
}

TEST_F(OpenDispute, EndsIfItsWitnessesNoLongerListTheObject) {
  liar().tamper = {};
  std::erase_if(things, [](const Thing& thing) { return thing.place == kTruck; });
  run(70s);
  EXPECT_GT(liar().dossier.trust, lowered);
}

TEST(Motorcycle, AnswersForTheVanBesideIt) {
  Junction junction;
  const Vec2 own = junction.liar().place;
  const Vec2 van = own + Vec2{-2, -3.4F};
  const Size bike = typical_size(ObjectClass::kMotorcycle);
  junction.things.push_back({ObjectClass::kCar, van, {}, {5, 2, 2.4F}});
  for (auto& [name, driver] : junction.drivers) {
    driver.tamper = [&, place = driver.place](Report& report, int /*round*/) {
      for (Detection& object : report.objects) {
        if (object.offset == own - place)
          std::tie(object.kind, object.size) = std::pair(ObjectClass::kMotorcycle, bike);
      }
    };
  }
  bool hides = false;
  junction.liar().tamper = [&](Report& report, int /*round*/) {
    report.size = bike;
    if (hides) junction.hide(report, van);
  };
  junction.run(4s);
  hides = true;
  EXPECT_TRUE(junction.time_to_catch(3s));
}

TEST(OutageOfFiveSeconds, FreesNoStandingVehicleThatBeginsToHideAPersonInIt) {
  Junction junction;
  junction.things.push_back({ObjectClass::kPedestrian, Junction::kEmptyPlace});
  junction.run(500ms);
  junction.hearing = false;
  junction.run(5s);
  junction.hearing = true;
  junction.liar().tamper = [&](Report& report, int /*round*/) {
    junction.hide(report, Junction::kEmptyPlace);
  };
  EXPECT_TRUE(junction.time_to_catch(3500ms));
}

}  // namespace
}  // namespace harborline::fusion
