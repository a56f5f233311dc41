// Whatever becomes of a sighting's track, the next scene has an object where the report put it.
#include <gtest/gtest.h>

#include "city/city.h"
#include "tracker/scene.h"
#include "tracker/tracker.h"

namespace harborline::tracker {
namespace {

constexpr float kPromisedM = 3.6F;
constexpr float kBoxMarginM = 1.5F;

Claim eastward(ObjectClass kind, Vec2 place, float length_m = 0) {
  Size size = typical_size(kind);
  if (length_m > 0) size.length = length_m;
  return {.position = place,
          .size = size,
          .variance = 1,
          .kind = kind,
          .heading = heading_from_degrees(90),
          .has_velocity = true,
          .has_heading = true,
          .sure = true};
}

Claim person(float north_m) { return eastward(ObjectClass::kPedestrian, {0, north_m}); }
Claim truck(Vec2 place) { return eastward(ObjectClass::kTruck, place, 16); }

class Shown : public testing::Test {
 protected:
  // A new vehicle lists these. The shift has been added to them.
  void send(std::vector<Claim> claims, bool weighs = true, Vec2 shift = {}) {
    ++vehicles_;
    View view{.sender = {VehicleId{vehicles_}, GroupId{vehicles_}},
              .measured = now_,
              .alignment = {shift},
              .claims = std::move(claims)};
    tracker_.locate_aligned(view, now_);
    tracker_.update(view, weighs ? std::optional(Stamp{1, 0.9F}) : std::nullopt, now_);
  }
  void establish(const Claim& claim) {
    for (int witness = 0; witness < 3; ++witness) send({claim});
    end_round();
  }
  void end_round() { tracker_.end_round(now_ += 50ms); }
  std::vector<SceneObject> scene() {
    std::vector<SceneObject> objects;
    tracker_.cut(city_.scene_area(SegmentId{0}), now_, false, objects);
    return objects;
  }
  bool shows(Vec2 place) {
    return std::ranges::any_of(scene(), [&](const SceneObject& object) {
      const Vec2 offset = place - object.position;
      return norm(offset) <= kPromisedM ||
             box_holds(object.size, direction_of(object.heading_deg), offset, kBoxMarginM);
    });
  }

 private:
  City city_{{53.54, 9.98}, {{"quay", {{-150, 0}, {150, 0}}}}};
  RollCall roll_;
  Tracker tracker_{RegionId{0}, 1, roll_};
  Instant now_{1h};
  std::uint64_t vehicles_ = 0;
};

TEST_F(Shown, APersonWhoseTrackIsDrawnAwayBetweenTwoEndsOfRounds) {
  send({person(0)}, false);
  EXPECT_TRUE(shows({0, 0}));
  send({person(2)});
  for (int witness = 0; witness < 9; ++witness) send({person(4)});
  EXPECT_TRUE(shows({0, 0}));
}

TEST_F(Shown, APersonWhoseTrackIsDrawnAwayThoughThreeSawIt) {
  establish(person(2));
  send({person(0)});
  for (int witness = 0; witness < 20; ++witness) send({person(4.2F)});
  EXPECT_TRUE(shows({0, 0}));
}

TEST_F(Shown, APersonWhoseSecondTrackIsDrawnAwayToo) {
  send({person(0), person(-2)}, false);
  send({person(2), person(-2)});
  for (int witness = 0; witness < 9; ++witness) send({person(4)});
  end_round();
  for (int witness = 0; witness < 9; ++witness) send({person(-4)});
  end_round();
  EXPECT_TRUE(shows({0, 0}));
}

TEST_F(Shown, TheEndOfAWellSeenTruckThatOthersThenDrawAside) {
  establish(truck({0, 0}));
  send({eastward(ObjectClass::kTruck, {6, 0}, 4)}, true, {0, 2});
  EXPECT_EQ(scene().size(), 1);
  for (int witness = 0; witness < 9; ++witness) send({truck({0, 1.5F})});
  EXPECT_TRUE(shows({6, -2}));
}

TEST_F(Shown, EachPartOfATruckThatAlignmentHasMovedOntoIt) {
  establish(truck({0, 0}));
  const std::vector parts{eastward(ObjectClass::kTruck, {-6, 0}, 4),
                          eastward(ObjectClass::kTruck, {6, 0}, 4)};
  send(parts);
  EXPECT_EQ(scene().size(), 1);
  send(parts, true, {0, 2.8F});
  EXPECT_TRUE(shows({-6, -2.8F}));
  EXPECT_TRUE(shows({6, -2.8F}));
}

}  // namespace
}  // namespace harborline::tracker
