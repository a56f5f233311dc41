// Vehicles in a moving convoy, whose reports are late or misdated.
#include <gtest/gtest.h>

#include "fusion/engine.h"

namespace harborline::fusion {
namespace {

constexpr std::array<Vec2, 5> kStations{{{-16, 0}, {17, 0}, {-11, 6}, {12, 6}, {1, 12}}};
constexpr Vec2 kTruckStation{0, -4};
constexpr Duration kTurn = 20ms;

class Convoy {
 public:
  struct Car {
    judge::Dossier dossier;
    Duration radio_delay{};
    Duration clock_behind{};
    bool hides_truck = false;
    bool sends_velocities = true;
  };

  explicit Convoy(float speed_mps) : velocity_{speed_mps, 0} {}

  void run(Duration span) {
    for (const Instant end = now_ + span; now_ < end;) {
      for (std::size_t index = 0; index < cars.size(); ++index, now_ += kTurn) send(index);
      engine_.end_round(now_);
      engine_.prepare_commit(now_, nullptr);
      engine_.committed();
    }
  }

  std::size_t objects_verified() {
    std::vector<SceneObject> objects;
    engine_.cut(SegmentId{0}, now_, false, objects);
    return std::ranges::count(objects, Status::kVerified, &SceneObject::status);
  }

  std::array<Car, kStations.size()> cars;
  float least_trust = 1;

 private:
  void send(std::size_t index) {
    Car& car = cars[index];
    const Duration sensed = (now_ - car.radio_delay).time_since_epoch();
    const Vec2 place = kStations[index] + velocity_ * static_cast<float>(seconds(sensed));
    Report report{.measured = from_unix_seconds(1'800'000'000) + sensed - car.clock_behind,
                  .position = city_.plane().to_lat_lon(place),
                  .heading_deg = 90,
                  .speed_mps = velocity_.x};
    const auto add = [&](ObjectClass kind, Vec2 station) {
      report.objects.push_back({.kind = kind,
                                .offset = station - kStations[index],
                                .velocity = car.sends_velocities ? std::optional(velocity_) : std::nullopt,
                                .heading_deg = 90,
                                .size = typical_size(kind)});
    };
    if (!car.hides_truck) add(ObjectClass::kTruck, kTruckStation);
    for (const Vec2 station : kStations) {
      if (station != kStations[index]) add(ObjectClass::kCar, station);
    }
    const std::string name = std::to_string(index);
    const Identity sender{vehicle_id(name), group_id("", name)};
    engine_.judge({sender, report, place, Instant{sensed - car.clock_behind}}, car.dossier.stamp(),
                  car.dossier, now_);
    least_trust = std::min(least_trust, car.dossier.trust);
  }

  Vec2 velocity_;
  City city_{{53.54, 9.98}, {{"quay", {{0, 0}, {300, 0}}}}, {}};
  judge::SensorModel model_;
  Engine engine_{city_, RegionId{0}, model_};
  Instant now_{2s};
};

void expect_at_one(Convoy& convoy) {
  convoy.run(6s);
  EXPECT_GT(convoy.least_trust, 0.8F);
  EXPECT_EQ(convoy.objects_verified(), kStations.size() + 1);
  for (const Convoy::Car& car : convoy.cars) EXPECT_FALSE(car.dossier.bearings.lost());
}

// Some of the cars come with a lead that they learnt elsewhere, and bear each other out.
void expect_splits_to_mend(Duration radio_delay, float lead_s) {
  for (const float speed_mps : {8.0F, 14.0F, 22.0F}) {
    for (std::size_t misled = 1; misled < kStations.size(); ++misled) {
      SCOPED_TRACE(testing::Message() << misled << " at " << speed_mps << " m/s with a lead of " << lead_s);
      Convoy convoy(speed_mps);
      for (Convoy::Car& car : convoy.cars) car.radio_delay = radio_delay;
      for (std::size_t index = 0; index < misled; ++index)
        convoy.cars[index].dossier.bearings.alignment.lead_s = lead_s;
      expect_at_one(convoy);
    }
  }
}

TEST(ClockTest, VehiclesThatTookASlowRadioForSlowClocksRejoinTheRest) {
  for (const Duration delay : {200ms, 300ms, 400ms})
    expect_splits_to_mend(delay, -static_cast<float>(seconds(delay)));
}

TEST(ClockTest, VehiclesThatFollowedAFastClockRejoinTheRest) {
  for (const float lead_s : {0.15F, 0.2F, 0.3F}) expect_splits_to_mend({}, lead_s);
}

TEST(ClockTest, ReportsThatComeToLookOldAndThenFreshAgainBlameNobody) {
  for (const auto fault : {&Convoy::Car::radio_delay, &Convoy::Car::clock_behind}) {
    for (const Duration lag : {200ms, 300ms, 400ms}) {
      for (std::size_t struck = 1; struck <= kStations.size(); ++struck) {
        SCOPED_TRACE(testing::Message() << struck << " by " << lag / 1ms
                                        << " ms, of the radio: " << (fault == &Convoy::Car::radio_delay));
        Convoy convoy(14);
        convoy.run(1s);
        for (std::size_t index = 0; index < struck; ++index) convoy.cars[index].*fault = lag;
        expect_at_one(convoy);
        for (Convoy::Car& car : convoy.cars) car.*fault = {};
        expect_at_one(convoy);
      }
    }
  }
}

TEST(ClockTest, ASlowClockIsFoundWithoutVelocities) {
  for (const Duration lag : {300ms, 400ms}) {
    Convoy convoy(14);
    convoy.cars[2].sends_velocities = false;
    convoy.run(1s);
    convoy.cars[2].clock_behind = lag;
    expect_at_one(convoy);
    // At one speed, a shift along the road stands in for part of a lead.
    const judge::Alignment& found = convoy.cars[2].dossier.bearings.alignment;
    EXPECT_NEAR(found.lead_s + found.shift.x / 14, -seconds(lag), 0.08);
  }
}

// What a wrong lead moves far is also shown as reported. That is the right place, so the others' sightings
// settle there.
TEST(ClockTest, ATruckWhoseTrackBeganOnlyToBeShownCannotBeHidden) {
  Convoy convoy(14);
  convoy.cars[0].radio_delay = 400ms;
  convoy.cars[0].dossier.bearings.alignment.lead_s = -0.4F;
  convoy.run(2s);
  convoy.cars[1].hides_truck = true;
  convoy.run(3s);
  EXPECT_EQ(convoy.cars[1].dossier.stamp().flags, 1U);
}

}  // namespace
}  // namespace harborline::fusion
