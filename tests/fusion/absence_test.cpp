// Vehicles and objects move on through a long outage or silence.
#include <gtest/gtest.h>

#include "tests/fusion/junction.h"

namespace harborline::fusion {
namespace {

class Absence : public testing::TestWithParam<Duration>, protected Junction {
 protected:
  bool run_goes_on(float share_of_its_way);
};

// The phantom covers only that share of its way during the outage.
bool Absence::run_goes_on(float share_of_its_way) {
  const auto outage_s = static_cast<float>(seconds(GetParam()));
  const Vec2 velocity{20 / outage_s, 0};
  Vec2 place = kEmptyPlace - Vec2{12, 0};
  run(1s);
  liar().tamper = [&](Report& report, int) {
    report.objects.push_back(
        {.kind = ObjectClass::kPedestrian, .offset = place - liar().place, .velocity = velocity});
    place += velocity * kReportS;
  };
  run(1800ms);
  EXPECT_TRUE(flags.empty());
  fail_over(GetParam(), GetParam());
  place += velocity * (outage_s * share_of_its_way);
  return time_to_catch(1500ms).has_value();
}

TEST_P(Absence, ARunOnAMovingPhantomGoesOn) { EXPECT_TRUE(run_goes_on(1)); }

TEST_P(Absence, SoDoesOneOnAPhantomThatSlowedMeanwhile) { EXPECT_TRUE(run_goes_on(0.5F)); }

TEST_P(Absence, SoDoesOneOnAPhantomThatTurnedBack) { EXPECT_TRUE(run_goes_on(-0.2F)); }

TEST_P(Absence, SoDoesOneOnAHiddenTruckWhoseVelocityIsAllError) {
  for (auto& [name, driver] : drivers)
    driver.tamper = [](Report& report, int) { report.objects.front().velocity = Vec2{0.4F, 0}; };
  run(1s);
  liar().tamper = [this](Report& report, int) { hide(report, kTruck); };
  run(1500ms);
  ASSERT_TRUE(flags.empty());
  fail_over(GetParam(), GetParam());
  EXPECT_TRUE(time_to_catch(1500ms));
}

INSTANTIATE_TEST_SUITE_P(Of, Absence, testing::Values(8s, 15s, 40s));

// Neither has weight, as on a node that is cut off. The first might be slow, so its sighting stands for a
// second.
TEST(Silence, AnOverdueSightingDoesNotHoldATrackFromAFreshOne) {
  const City city({53.54, 9.98}, {{"quay", {{-150, 0}, {150, 0}}}}, {});
  const judge::SensorModel model;
  Engine engine(city, RegionId{0}, model);
  for (Duration time{}; time <= 1100ms; time += 100ms) {
    const auto elapsed_s = static_cast<float>(seconds(time));
    const Vec2 truck{12 * elapsed_s, 10 + 2 * square(elapsed_s)};
    const Instant now{1h + time};
    for (const std::uint64_t sender : {1, 2}) {
      if (sender == 1 && time > 0s) continue;
      const Vec2 place{-20 * static_cast<float>(sender), 0};
      const Report report{
          .measured = from_unix_seconds(1'800'000'000) + time,
          .position = city.plane().to_lat_lon(place),
          .objects = {
              {.kind = ObjectClass::kTruck, .offset = truck - place, .velocity = Vec2{12, 4 * elapsed_s}}}};
      engine.fuse_unjudged({{VehicleId{sender}, GroupId{sender}}, report, place, now}, now);
    }
    engine.end_round(now);
    std::vector<SceneObject> objects;
    engine.cut(SegmentId{0}, now, true, objects);
    for (const SceneObject& object : objects) {
      EXPECT_TRUE(object.kind != ObjectClass::kTruck || norm(object.position - truck) < 0.5F) << elapsed_s;
    }
  }
}

TEST(Silence, DrivingOnThroughOneIsNoLeap) {
  const City city({53.54, 9.98}, {{"quay", {{0, 0}, {7000, 0}}}}, {});
  const judge::SensorModel model;
  Engine engine(city, RegionId{0}, model);
  const Identity sender{VehicleId{1}, GroupId{1}};
  judge::Dossier dossier;
  for (Duration time{}; time < 450s; time += 50s) {
    const Vec2 place{14 * static_cast<float>(seconds(time)), 0};
    const Report report{.measured = from_unix_seconds(1'800'000'000) + time,
                        .position = city.plane().to_lat_lon(place)};
    engine.end_round(Instant{time});
    engine.judge({sender, report, place, Instant{time}}, dossier.stamp(), dossier, Instant{time});
  }
  EXPECT_EQ(dossier.trust, judge::kNewcomerTrust);
}

}  // namespace
}  // namespace harborline::fusion
