// A sender of CPMs answers for the ground that they declare, and for no other.
#include <gtest/gtest.h>

#include "tests/fusion/junction.h"
#include "v2x/cpm_detection.h"
#include "v2x/cpm_report.h"

namespace harborline::fusion {
namespace {

namespace cpm = v2x::cpm;

struct Wedge {
  float heading_deg = 0;
  float fov_deg = 360;
  int range_m = 60;
};

// The liar's reports go through CPMs, and list only what its shapes cover.
struct Declaring : Junction {
  Declaring() {
    liar().tamper = [this](Report& report, int round) {
      report.heading_deg = heading_deg;
      std::erase_if(report.objects, [&](const Detection& one) {
        return !covers(one.offset) ||
               (round >= 30 && hidden && norm(liar().place + one.offset - *hidden) < 1);
      });
      const Vec2 centre = v2x::centre_from_reference(report, {});
      const auto point = [=](Vec2 offset) {
        return cpm::Point{static_cast<int>(100 * (centre + offset).x),
                          static_cast<int>(100 * (centre + offset).y)};
      };
      cpm::Payload payload = v2x::cpms_of(report, {}, 1).front().payload;
      cpm::Sensors sensors;
      for (const auto [middle_deg, fov_deg, range_m] : wedges)
        sensors.push_back({.shape = cpm::Radial{{10 * range_m, v2x::in_tenths(90 - middle_deg - fov_deg / 2),
                                                 v2x::in_tenths(90 - middle_deg + fov_deg / 2)},
                                                point({})}});
      payload.containers[1].content = sensors;
      if (round % 10 != 0 && round > 1) payload.containers.erase(payload.containers.begin() + 1);
      if (auto* objects = std::get_if<cpm::Objects>(&payload.containers.back().content)) {
        for (cpm::Object& object : objects->listed) {
          if (v2x::detection_of(object).kind == ObjectClass::kPedestrian) object.classes = {{{cpm::Group{}}}};
        }
      }
      if (blind)
        payload.containers.push_back(
            {cpm::Regions{{.confidence = 1, .shape = cpm::Circle{point(*blind), 60}}}});
      report = reader.report_of(payload, {}, [](Report& read) { read.speed_mps = 0; });
    };
  }

  bool covers(Vec2 offset) const {
    return (!blind || norm(offset - *blind) > 6) && std::ranges::any_of(wedges, [=](const Wedge& wedge) {
             return norm(offset) < static_cast<float>(wedge.range_m) &&
                    std::abs(std::remainder(heading_of(offset) - wedge.heading_deg, 360.0F)) <=
                        wedge.fov_deg / 2;
           });
  }
  bool catches_the_hider() {
    hidden = kTruck;
    run(3s);
    return flags.empty() && time_to_catch(3s);
  }

  const Vec2 to_truck = kTruck - liar().place;
  float heading_deg = heading_of(to_truck) + 180;
  std::vector<Wedge> wedges{{}};
  std::optional<Vec2> blind;
  std::optional<Vec2> hidden;
  v2x::CpmReader reader;
};

TEST(DeclaredGround, AHiderAnswersForEachOfItsSensors) {
  for (const float turn_deg : {90.0F, 135.0F, 180.0F, 270.0F}) {
    Declaring street;
    street.heading_deg = std::remainder(heading_of(street.to_truck) + turn_deg, 360.0F);
    street.wedges = {{street.heading_deg, 40}, {heading_of(street.to_truck), 110}};
    EXPECT_TRUE(street.catches_the_hider()) << turn_deg;
  }
}

TEST(DeclaredGround, NoGroupOfPeopleExcusesATruck) {
  for (const float turn_deg : {40.0F, 90.0F, 180.0F, 270.0F}) {
    Declaring street;
    for (const float more_deg : {0.0F, 140.0F})
      street.things.push_back(
          {ObjectClass::kPedestrian,
           street.liar().place + direction_of(heading_of(street.to_truck) + turn_deg + more_deg) * 9,
           {},
           {1.5F, 1.5F, 1.7F}});
    EXPECT_TRUE(street.catches_the_hider()) << turn_deg;
  }
}

TEST(DeclaredGround, ABlindRegionElsewhereExcusesNothing) {
  Declaring street;
  street.blind = direction_of(street.heading_deg) * 15;
  EXPECT_TRUE(street.catches_the_hider());
}

TEST(DeclaredGround, NoHonestSenderIsAccusedWhateverItsShapes) {
  std::mt19937 random(1);
  const auto draw = [&](int least, int most) {
    return static_cast<float>(least + static_cast<int>(random() % (most - least)));
  };
  for (int trial = 0; trial < 100; ++trial) {
    Declaring street;
    street.heading_deg = draw(0, 360);
    street.wedges.resize(1 + trial % 4);
    for (Wedge& wedge : street.wedges) wedge = {draw(0, 360), draw(20, 200), static_cast<int>(draw(12, 90))};
    if (trial % 3 == 0) street.blind = street.to_truck + Vec2{draw(-9, 9), draw(-9, 9)};
    street.things.push_back({ObjectClass::kCar, {-40, draw(22, 30)}, {draw(2, 12), 0}});
    street.run(8s);
    EXPECT_TRUE(street.flags.empty()) << trial;
  }
}

}  // namespace
}  // namespace harborline::fusion
