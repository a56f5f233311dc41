// Witnesses that are not heard keep a question open, as far as they were there and could see.
#include <gtest/gtest.h>

#include "tests/region/cast.h"

namespace harborline::region {
namespace {

constexpr Vec2 kPlace{-250, 9};

enum class Sending : std::uint8_t { kWhole, kSlow, kThinned };

// Up to three liars and five witnesses stand round a place, and one more car far off is always heard.
struct Gathering : Cast {
  Gathering(std::size_t liars, Sending sending) {
    for (const Vec2 offset : {Vec2{-4, -11}, {-10, -25}, {26, 3}}) {
      if (cars.size() < liars) cars.push_back({"liar" + std::to_string(cars.size()), kPlace + offset});
    }
    for (const Vec2 offset : {Vec2{-19, -11}, {16, -11}, {4, 14}, {18, -31}, {-14, 11}}) {
      cars.push_back({.name = std::to_string(cars.size()),
                      .place = kPlace + offset,
                      .every = sending == Sending::kSlow ? 10 : 1,
                      .thinned = sending == Sending::kThinned,
                      .is_heard = [this] { return radio_works; }});
    }
    cars.push_back({"far", {-450, 0}});
  }
  static void invent(std::vector<Thing>& seen) { seen.push_back({ObjectClass::kCar, kPlace}); }
  float trust_of(const Car& car) const {
    return sites[0].region->holdings().all().at(vehicle_id(car.name)).dossier.stamp().trust;
  }
  bool was_shown_as(Status status) const {
    return std::ranges::any_of(sites[0].scenes, [&](const SceneRecord& record) {
      return object_at(record, kPlace).value_or(SceneObject{}).status == status;
    });
  }
  // Whether the first car's trust rose in that time.
  bool gains_trust_in(Duration span) {
    bool rose = false;
    for (const Instant end = now.mono + span; now.mono < end;) {
      const float before = trust_of(cars[0]);
      play(100ms);
      rose |= trust_of(cars[0]) > before;
    }
    return rose;
  }

  bool radio_works = true;
};

// The parameters are how the witnesses send, and for how many rounds their radio is out.
class Dropout : public testing::TestWithParam<std::tuple<Sending, int>> {
 protected:
  static void expect_no_gain(Gathering& street) {
    street.radio_works = false;
    EXPECT_FALSE(street.gains_trust_in(std::get<1>(GetParam()) * 100ms));
    street.radio_works = true;
    EXPECT_FALSE(street.gains_trust_in(3500ms));
    EXPECT_LT(street.trust_of(street.cars[0]), kDownWeightedBelow);
  }
};

TEST_P(Dropout, ThreeInventorsGainNoTrustAndVerifyNothing) {
  Gathering street(3, std::get<0>(GetParam()));
  street.play(4s);
  for (Cast::Car& liar : std::span(street.cars).first(3)) liar.tamper = Gathering::invent;
  street.play(2300ms - (std::get<0>(GetParam()) == Sending::kSlow ? 0s : 1s));
  expect_no_gain(street);
  EXPECT_FALSE(street.was_shown_as(Status::kVerified));
}

TEST_P(Dropout, AHiderGainsNoTrust) {
  Gathering street(1, std::get<0>(GetParam()));
  street.things = {{ObjectClass::kTruck, kPlace}};
  street.play(4s);
  street.cars[0].tamper = [](auto& seen) { seen.erase(seen.begin()); };
  street.play(1500ms);
  expect_no_gain(street);
}

INSTANTIATE_TEST_SUITE_P(Of, Dropout,
                         testing::Combine(testing::Values(Sending::kWhole, Sending::kSlow, Sending::kThinned),
                                          testing::Values(5, 20, 50, 80)));

TEST(LastWord, APhantomThatNobodyCanCheckAnyMoreEarnsNoTrustBackUntilItIsDropped) {
  Gathering street(1, Sending::kWhole);
  street.play(4s);
  street.cars[0].tamper = Gathering::invent;
  street.play(1500ms);
  const float doubted = street.trust_of(street.cars[0]);
  ASSERT_LT(doubted, 0.75F);
  // The witnesses back away, until they can deny nothing there and still see the liar and each other.
  for (Cast::Car& car : street.cars) car.range_m = 120;
  for (Cast::Car& witness : std::span(street.cars).subspan(1, 5)) witness.place.x += 80;
  EXPECT_FALSE(street.gains_trust_in(30s));
  street.cars[0].tamper = {};
  EXPECT_TRUE(street.gains_trust_in(15s));
}

TEST(LastWord, OfWitnessesThatHaveLeftHoldsUpNothingThatTheySaw) {
  Gathering street(3, Sending::kWhole);
  street.things = {{ObjectClass::kCar, kPlace}};
  street.play(4s);
  street.radio_works = false;
  street.sites[0].scenes.clear();
  street.play(12s);
  EXPECT_FALSE(street.was_shown_as(Status::kUnverified));
}

TEST(LastWord, OfAnAccompliceThatTurnsUpNowAndThenShieldsNoLiar) {
  Gathering street(2, Sending::kWhole);
  street.cars.resize(4);
  street.cars[1].is_heard = [&] { return street.round % 90 >= 40 && street.round % 90 < 44; };
  // Without these, the accomplice might be a second lidar that shows the deniers to be cameras at night.
  for (const float bearing : {20.0F, 140.0F, 260.0F})
    street.things.push_back({ObjectClass::kPedestrian, kPlace + direction_of(bearing) * 24});
  street.play(4s);
  street.cars[0].tamper = street.cars[1].tamper = [](std::vector<Cast::Thing>& seen) {
    seen.push_back({ObjectClass::kPedestrian, kPlace});
  };
  street.play(3s);
  EXPECT_LT(street.trust_of(street.cars[0]), kDownWeightedBelow);
}

// The east is cut off. A liar invents a car 250 m from it, before three witnesses.
class SilentNeighbour : public testing::Test, protected Gathering {
 protected:
  SilentNeighbour() : Gathering(1, Sending::kWhole) { cars.resize(4); }

  bool is_caught_beside(float eastern_range_m, bool new_leader = false) {
    for (const float north : {-9.0F, 0.0F, 9.0F})
      cars.push_back({std::to_string(north), {200, north}, eastern_range_m});
    play(3s);
    cut();
    play(1s);
    if (new_leader) fail_over(0);
    play(1s);
    cars[0].tamper = invent;
    play(3s);
    return trust_of(cars[0]) < kDownWeightedBelow;
  }
};

TEST_F(SilentNeighbour, FreesNoLiarBeyondTheSightOfItsVehicles) { EXPECT_TRUE(is_caught_beside(80)); }

TEST_F(SilentNeighbour, NorUnderANewLeader) { EXPECT_TRUE(is_caught_beside(80, true)); }

TEST_F(SilentNeighbour, WhoseVehiclesSeeSoFarMayBearItOut) { EXPECT_FALSE(is_caught_beside(280)); }

TEST_F(SilentNeighbour, AndANewLeaderKnowsThat) { EXPECT_FALSE(is_caught_beside(280, true)); }

}  // namespace
}  // namespace harborline::region
