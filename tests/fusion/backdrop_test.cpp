#include <gtest/gtest.h>

#include "fusion/looks.h"
#include "judge/court.h"

namespace harborline::fusion {
namespace {

constexpr Vec2 kCar{0, 0};
constexpr Vec2 kTruck{0, 9};
constexpr Vec2 kFarOff{-45, 0};

tracker::Claim claim_of(ObjectClass kind, Vec2 place, Size size) {
  return {.position = place,
          .size = size_or_typical(size, kind),
          .variance = 0.1F,
          .kind = kind,
          .has_velocity = true,
          .has_heading = true,
          .sure = true};
}

// Witnesses stand round a van and a truck, and three of them list both.
class BackdropTest : public testing::Test {
 protected:
  void gather(std::uint64_t witnesses, std::uint64_t groups, float trust = 0.9F) {
    for (int round = 0; round < 6; ++round) {
      now += 100ms;
      for (std::uint64_t witness = 0; witness < witnesses; ++witness) {
        tracker::View view{.sender = {VehicleId{10 + witness}, GroupId{10 + witness % groups}},
                           .measured = now,
                           .standpoint = direction_of(12.0F * witness) * 14};
        if (witness < 3) view.claims = objects;
        tracker.locate_aligned(view, now);
        tracker.update(view, Stamp{1, witness < 3 ? 0.9F : trust}, now);
      }
      tracker.end_round(now);
      backdrop.end_round(tracker, city.levels(), now);
    }
  }
  sight::LookList look_from(Vec2 place, std::vector<tracker::Claim> claims = {}) {
    own = {.sender = {VehicleId{1}, GroupId{1}},
           .measured = now,
           .standpoint = place,
           .claims = std::move(claims)};
    tracker.locate_aligned(own, now);
    return looks.fill(tracker, own, city.tracked_area(RegionId{0}), {}, now, {&backdrop, sampled, pairs});
  }
  bool answers_for(Vec2 object, Vec2 from = kFarOff, std::vector<tracker::Claim> claims = {}) {
    const sight::LookList all = look_from(from, std::move(claims));
    return std::ranges::distance(all.near(object, 0.5F)) == 1;
  }

  const City city{{53.54, 9.97}, {{.name = "road", .line = {{-200, 0}, {200, 0}}}}};
  std::vector<tracker::Claim> objects{claim_of(ObjectClass::kCar, kCar, {6, 2.3F, 2.9F}),
                                      claim_of(ObjectClass::kTruck, kTruck, {})};
  Instant now{1h};
  tracker::RollCall roll;
  tracker::Tracker tracker{RegionId{0}, 1, roll};
  Backdrop backdrop;
  Looks looks;
  tracker::View own;
  bool sampled = false;
  std::vector<judge::Pair> pairs;
};

TEST_F(BackdropTest, OnlyItsAudienceAnswersForACarAndEverybodyForATruck) {
  gather(30, 30);
  EXPECT_FALSE(answers_for(kCar));
  EXPECT_TRUE(answers_for(kTruck));
  EXPECT_TRUE(answers_for(kCar, {-15, 0}));
  EXPECT_FALSE(answers_for(kCar, {-30, 0}));
  sampled = true;
  EXPECT_TRUE(answers_for(kCar, {-30, 0}));
}

TEST_F(BackdropTest, AFewGroupsMakeNoAudience) {
  gather(60, 3);
  EXPECT_TRUE(answers_for(kCar));
}

TEST_F(BackdropTest, VehiclesWithoutWeightMakeNoAudience) {
  gather(30, 30, 0.2F);
  EXPECT_TRUE(answers_for(kCar));
}

TEST_F(BackdropTest, EverybodyAnswersAgainOnceTheCrowdHasGone) {
  gather(30, 30);
  gather(5, 5);
  gather(5, 5);
  EXPECT_TRUE(answers_for(kCar));
}

TEST_F(BackdropTest, AFarVehicleAnswersForWhatItDropsMovesOrHasAPairOn) {
  gather(30, 30);
  pairs = {{.position = kCar}};
  EXPECT_TRUE(answers_for(kCar));
  pairs.clear();
  EXPECT_TRUE(answers_for(kCar, kFarOff, {claim_of(ObjectClass::kCar, {0, -5}, {})}));
  EXPECT_FALSE(answers_for(kCar));
  look_from(kFarOff, objects);
  tracker.update(own, Stamp{1, 0.9F}, now);
  EXPECT_TRUE(answers_for(kCar));
}

TEST_F(BackdropTest, SceneryHidesWhatIsBehindIt) {
  const Vec2 behind{10, 0};
  const Vec2 in_the_open{10, -8};
  for (const Vec2 place : {behind, in_the_open}) {
    objects.push_back(claim_of(ObjectClass::kCar, place, {}));
    pairs.push_back({.position = place});
  }
  gather(30, 30);
  const Identity sender{VehicleId{1}, GroupId{1}};
  const Report report;
  const Vec2 from{-20, 0};
  const sight::Examination examination{sender, report, from, {1, 0}, kReportS, {}, look_from(from)};
  ASSERT_EQ(examination.looks.scenery.size(), 1);
  const judge::SensorModel model;
  judge::Dossier dossier;
  judge::Court court(city, model);
  judge::Recollection none;
  court.try_report(examination, sight::kNoOthers, none, dossier);
  const auto nats_at = [&](Vec2 place) {
    return court.glances()[examination.looks.index_of(*examination.looks.near(place, 1))].vote.nats;
  };
  EXPECT_EQ(nats_at(behind), 0);
  EXPECT_GT(nats_at(in_the_open), 0);
}

}  // namespace
}  // namespace harborline::fusion
