// While a neighbour's witnesses are missing, what they could see counts neither against a vehicle nor for it.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "tests/region/cast.h"

namespace harborline::region {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

constexpr Vec2 kWalker{5, 9};

class DoubtTest : public testing::Test, protected Cast {
 protected:
  void add_eastern_witnesses() {
    for (const Vec2 place : {Vec2{20, 0}, {22, 18}, {12, -10}, {11, 26}})
      cars.push_back({"east" + std::to_string(cars.size()), place});
  }
  // Those on the liar's own side see the parked cars that it does, and not as far as its phantom.
  void start_a_steady_lie() {
    cars = {{"liar", {-18, 0}}, {"a", {-45, 0}, 36}, {"b", {-42, 14}, 36}, {"c", {-43, -13}, 36}};
    add_eastern_witnesses();
    for (const Vec2 place : {Vec2{-28, 22}, {-28, -22}, {-36, 28}, {-36, -27}, {-54, 8}})
      things.push_back({ObjectClass::kCar, place});
    play(4s);
    cars[0].tamper = [](std::vector<Thing>& seen) { seen.push_back({ObjectClass::kPedestrian, kWalker}); };
  }
  // The liar hides a truck from three witnesses on its own side, near enough to the boundary for doubt.
  bool is_caught_after_hiding(Duration before_cut, Duration in_cut, Duration after_cut) {
    gather(-40, 2s);
    gather(-40, before_cut, true);
    cut();
    gather(-40, in_cut, true);
    cut(false);
    gather(-40, after_cut, true);
    return sites[0].stamp_of("liar").value().down_weighted();
  }
  bool is_caught_beside_a_slow_link() {
    for (Site& site : sites) site.mail_delay = 110ms;
    cars.insert(cars.begin(), {{"liar", {-48, 0}}, {"a", {-75, 0}}, {"b", {-72, 14}}, {"c", {-73, -13}}});
    play(4s);
    cars[0].tamper = [](std::vector<Thing>& seen) { seen.push_back({ObjectClass::kPedestrian, {-60, 9}}); };
    play(3s);
    return dossier_of("liar").stamp().down_weighted();
  }
  void let_two_hide_the_walker() {
    for (const std::size_t hider : {1, 2}) {
      cars[hider].tamper = [walker = things.at(0).place](std::vector<Thing>& seen) {
        std::erase_if(seen, [walker](const Thing& thing) { return thing.place == walker; });
      };
    }
  }
  const judge::Dossier& dossier_of(std::string_view name) const {
    return sites[0].region->holdings().all().at(vehicle_id(name)).dossier;
  }
};

TEST_F(DoubtTest, TwoHidersDoNotOutvoteAnHonestVehicleWhoseSecondersAreCutOff) {
  cars = {{"honest", {-16, 6}}, {"one", {-10, 20}}, {"other", {-7, -6}}};
  add_eastern_witnesses();
  things = {{ObjectClass::kPedestrian, kWalker}};
  play(4s);
  cut();
  play(1s);
  let_two_hide_the_walker();
  sites[0].scenes.clear();
  play(30s);
  EXPECT_THAT(sites[0].flags, IsEmpty());
  cut(false);
  play(4s);
  EXPECT_TRUE(dossier_of("one").stamp().down_weighted());
  EXPECT_TRUE(dossier_of("other").stamp().down_weighted());
  EXPECT_GE(dossier_of("honest").trust, judge::kNewcomerTrust);
  EXPECT_FALSE(std::ranges::any_of(sites[0].scenes, [](const SceneRecord& record) {
    return object_at(record, kWalker).value().status == Status::kRefuted;
  }));
}

TEST_F(DoubtTest, NorDoTheyUnderANewLeaderThatHasNeverHeardTheSeconders) {
  const Vec2 walker{-70, 9};
  cars = {{"honest", {-91, 6}}, {"one", {-85, 20}}, {"other", {-82, -6}}};
  things = {{ObjectClass::kPedestrian, walker}};
  play(2s);
  cut();
  fail_over(0);
  play(1s);
  let_two_hide_the_walker();
  for (const float north : {-9.0F, 0.0F, 9.0F}) cars.push_back({std::to_string(north), {3, north}, 80});
  play(10s);
  EXPECT_THAT(sites[0].flags, IsEmpty());
  EXPECT_EQ(object_at(sites[0].scenes.back(), walker).value().status, Status::kUnverified);
}

TEST_F(DoubtTest, NorDoTheyWhereTheSecondersStandFarFromTheirRoad) {
  const Vec2 walker{-60, 75};
  cars = {{"honest", {-81, 72}}, {"one", {-75, 86}}, {"other", {-72, 60}}};
  for (const float north : {66.0F, 75.0F, 84.0F}) cars.push_back({std::to_string(north), {12, north}, 80});
  things = {{ObjectClass::kPedestrian, walker}};
  play(4s);
  cut();
  play(1s);
  let_two_hide_the_walker();
  play(30s);
  EXPECT_THAT(sites[0].flags, IsEmpty());
}

TEST_F(DoubtTest, NorDoTheyWhereLongSensorsSetOutBeyondTheCut) {
  for (const float east : {-100.0F, -280.0F}) {
    const Vec2 walker{east, 9};
    cars = {{"honest", {east - 21, 6}}, {"one", {east - 15, 20}}, {"other", {east - 12, -6}}};
    things = {{ObjectClass::kPedestrian, walker}};
    play(2s);
    cut();
    play(1s);
    let_two_hide_the_walker();
    for (const float north : {-9.0F, 0.0F, 9.0F}) cars.push_back({std::to_string(north), {3, north}, 300});
    play(25s);
    EXPECT_THAT(sites[0].flags, IsEmpty());
    EXPECT_EQ(object_at(sites[0].scenes.back(), walker).value().status, Status::kUnverified);
  }
}

TEST_F(DoubtTest, ThreeLiarsDoNotVerifyAPhantomWhoseDeniersAreCutOff) {
  const Vec2 afar{-88, 7};
  things = {{ObjectClass::kPedestrian, afar}};
  cars = {{"a", {-50, 20}}, {"b", {-50, -6}}, {"c", {-52, 6}}};
  add_eastern_witnesses();
  play(2s);
  cut();
  for (const std::size_t liar : {0, 1, 2})
    cars[liar].tamper = [](std::vector<Thing>& seen) {
      seen.push_back({ObjectClass::kPedestrian, {-15, 9}});
    };
  play(3s);
  EXPECT_EQ(object_at(sites[0].scenes.back(), {-15, 9}).value().status, Status::kUnverified);
  EXPECT_EQ(object_at(sites[0].scenes.back(), afar).value().status, Status::kVerified);
}

// The cars are an idler in the east, five deniers, and three liars in the west.
class OwnWitnessesTest : public DoubtTest {
 protected:
  static constexpr Vec2 kPhantom{-15, 9};

  void start_the_lie(float deniers_east_m, int every) {
    cars = {{"a", {-50, 20}}, {"b", {-50, -6}}, {"c", {-52, 6}}, {"idler", {300, 0}}};
    for (const std::size_t liar : {0, 1, 2})
      cars[liar].tamper = [](std::vector<Thing>& seen) {
        seen.push_back({ObjectClass::kPedestrian, kPhantom});
      };
    for (const float north : {-18.0F, -6.0F, 6.0F, 18.0F, 30.0F})
      cars.push_back({std::to_string(north), {deniers_east_m, north}, 45, every});
    std::rotate(cars.begin(), cars.begin() + 3, cars.end());
  }
  bool was_verified() const {
    return std::ranges::any_of(sites[0].scenes, [](const SceneRecord& record) {
      const auto object = object_at(record, kPhantom);
      return object && object->status == Status::kVerified;
    });
  }
};

TEST_F(OwnWitnessesTest, NoPhantomIsVerifiedWhileItsDeniersMayBeWithAFollower) {
  for (const std::size_t site : {0, 1}) {
    start_the_lie(site == 0 ? -3 : 3, 1);
    const std::vector<Car> all = cars;
    cars.resize(6);
    play(2s);
    cars = all;
    cars.erase(cars.begin() + 1, cars.begin() + 6);
    for (int turn = 0; turn < 40; ++turn, play(100ms)) sites.at(site).region->note_rival(now.mono);
    EXPECT_FALSE(was_verified()) << site;
    cars.clear();
    play(12s);
  }
}

TEST_F(OwnWitnessesTest, NorUntilANewLeaderHasHeardItsSlowDeniers) {
  start_the_lie(-3, 10);
  const std::vector<Car> all = cars;
  cars.resize(6);
  play(3s);
  cars = all;
  play(2100ms);
  sites[0].scenes.clear();
  fail_over(0);
  play(3s);
  EXPECT_FALSE(was_verified());
}

TEST_F(OwnWitnessesTest, NorWhenTheLeaderChangesLongAfterTheyWereCutOff) {
  start_the_lie(-3, 1);
  const std::vector<Car> all = cars;
  cars.resize(6);
  play(2s);
  cars = all;
  cars.erase(cars.begin() + 1, cars.begin() + 6);
  for (int turn = 0; turn < 70; ++turn, play(100ms)) {
    if (turn == 25 || turn == 50) fail_over(0);
    sites[0].region->note_rival(now.mono);
  }
  EXPECT_FALSE(was_verified());
}

// They were last heard 220 m off at 40 m/s, or 250 m off at 20 m/s and speeding up, and are now at the
// phantom.
TEST_F(OwnWitnessesTest, NorWhenFastDeniersHaveDrivenUpToItUnheard) {
  for (const auto& [speed_mps, from_m, rounds] : {std::tuple(40.0F, 220.0F, 45), {20.0F, 250.0F, 70}}) {
    start_the_lie(kPhantom.x - from_m - speed_mps, 1);
    std::vector<Car> liars(cars.end() - 3, cars.end());
    cars.resize(6);
    for (int turn = 0; turn < 10; ++turn, play(100ms)) {
      for (Car& car : std::span(cars).last(5)) car.place.x += speed_mps / 10;
    }
    cars = liars;
    for (Car& car : cars) car.tamper = {};
    for (int turn = 0; turn < rounds + 15; ++turn, play(100ms)) {
      if (turn == 25) fail_over(0);
      if (turn == rounds) cars = liars;
      sites[0].region->note_rival(now.mono);
    }
    EXPECT_FALSE(was_verified()) << speed_mps;
    cars.clear();
    play(12s);
    sites[0].scenes.clear();
  }
}

// Far from the boundary, with vehicles whose home is beyond it.
class StrangersTest : public DoubtTest {
 protected:
  static constexpr Vec2 kPlace{-450, 9};
  // Only hiders that list a person could refute another.
  static constexpr Thing kBystander{ObjectClass::kPedestrian, {-441, 11}};

  std::string next_stranger() {
    while (custody::home_of(vehicle_id(std::to_string(++serial_)), 2) != region_of(1)) {
    }
    return std::to_string(serial_);
  }
  void set_out_during_a_cut() {
    cars = {{"honest", kPlace + Vec2{-21, -3}},
            {"one", kPlace + Vec2{-15, 11}},
            {"other", kPlace + Vec2{-12, -15}}};
    play(3s);
    cut();
    for (const Vec2 offset : {Vec2{15, -9}, {17, 9}, {7, -19}, {6, 17}})
      cars.push_back({next_stranger(), kPlace + offset});
    play(2s);
    sites[0].scenes.clear();
  }
  bool was_shown_as(Status status) const {
    return std::ranges::any_of(sites[0].scenes, [&](const SceneRecord& record) {
      return object_at(record, kPlace).value_or(SceneObject{}).status == status;
    });
  }
  static void invent(std::vector<Thing>& seen) { seen.push_back({ObjectClass::kPedestrian, kPlace}); }

  int serial_ = 0;
};

TEST_F(StrangersTest, TwoHidersDoNotOutvoteWitnessesWhoseDossiersAreOutOfReach) {
  set_out_during_a_cut();
  things = {{ObjectClass::kPedestrian, kPlace}};
  let_two_hide_the_walker();
  play(8s);
  things.push_back(kBystander);
  play(2s);
  EXPECT_THAT(sites[0].flags, IsEmpty());
  EXPECT_FALSE(was_shown_as(Status::kRefuted));
  cut(false);
  play(5s);
  EXPECT_EQ(object_at(sites[0].scenes.back(), kPlace).value().status, Status::kVerified);
  EXPECT_FALSE(dossier_of("honest").stamp().down_weighted());
}

TEST_F(StrangersTest, NorDoThreeLiarsVerifyAPhantomBeforeThemUnderAnyLeader) {
  set_out_during_a_cut();
  for (const std::size_t liar : {0, 1, 2}) cars[liar].tamper = invent;
  play(3s);
  fail_over(0);
  play(3s);
  EXPECT_FALSE(was_shown_as(Status::kVerified));
}

TEST_F(StrangersTest, NorDoesASlowLinkToTheirHolderLeaveThemOutOfTheCount) {
  for (const Duration delay : {450ms, 480ms, 550ms, 900ms}) {
    cars = {{"honest" + std::to_string(delay / 1ms), kPlace + Vec2{-21, -3}},
            {"one" + std::to_string(delay / 1ms), kPlace + Vec2{-15, 11}},
            {"other" + std::to_string(delay / 1ms), kPlace + Vec2{-12, -15}}};
    play(3s);
    for (Site& site : sites) site.mail_delay = delay;
    for (const Vec2 offset : {Vec2{15, -9}, {17, 9}, {7, -19}, {6, 17}})
      cars.push_back({next_stranger(), kPlace + offset});
    play(4s);
    sites[0].scenes.clear();
    things = {{ObjectClass::kPedestrian, kPlace}};
    let_two_hide_the_walker();
    play(6s);
    things.push_back(kBystander);
    play(2s);
    EXPECT_FALSE(dossier_of(cars[0].name).stamp().down_weighted()) << delay / 1ms;
    EXPECT_FALSE(was_shown_as(Status::kRefuted)) << delay / 1ms;
    cars.clear();
    things.clear();
    for (Site& site : sites) site.mail_delay = 0ms;
    play(6s);
  }
}

TEST_F(StrangersTest, ThoseWhoseReportsDoNotBearOutAPhantomDelayNoCatch) {
  set_out_during_a_cut();
  cars[1].tamper = invent;
  play(3s);
  EXPECT_TRUE(dossier_of("one").stamp().down_weighted());
}

TEST_F(StrangersTest, NorDoThoseThatListAHiddenTruck) {
  things = {{ObjectClass::kTruck, kPlace}};
  set_out_during_a_cut();
  cars[1].tamper = [](std::vector<Thing>& seen) { seen.erase(seen.begin()); };
  play(3s);
  EXPECT_TRUE(dossier_of("one").stamp().down_weighted());
}

TEST_F(StrangersTest, ThoseThatLackAnInventedTruckKeepItsInventorsFromFramingAnother) {
  set_out_during_a_cut();
  for (const std::size_t liar : {1, 2})
    cars[liar].tamper = [](std::vector<Thing>& seen) { seen.push_back({ObjectClass::kTruck, kPlace}); };
  play(20s);
  EXPECT_FALSE(dossier_of("honest").stamp().down_weighted());
}

TEST_F(StrangersTest, ThoseOnTrialDelayNoCatch) {
  cars = {{"liar", kPlace + Vec2{-15, -7}},
          {"a", kPlace + Vec2{15, -7}},
          {"b", kPlace + Vec2{-15, 7}},
          {"c", kPlace + Vec2{15, 7}}};
  play(3s);
  cut();
  for (const float east_m : {-25.0F, -15.0F, -5.0F, 5.0F, 15.0F, 25.0F})
    cars.push_back({.name = next_stranger(), .place = kPlace + Vec2{east_m, -45}, .on_trial = true});
  play(2s);
  cars[0].tamper = invent;
  play(3s);
  EXPECT_TRUE(dossier_of("liar").stamp().down_weighted());
}

TEST_F(StrangersTest, ManyThatAreFarOffOnBothSidesDelayNoCatch) {
  for (const int strangers : {17, 40, 300}) {
    const std::string liar = "liar" + std::to_string(strangers);
    const Vec2 middle{-395, 1};
    cars = {{liar, middle + Vec2{-15, -7}},
            {"a", middle + Vec2{15, -7}},
            {"b", middle + Vec2{-15, 7}},
            {"c", middle + Vec2{15, 7}}};
    play(3s);
    cut();
    std::vector<std::string> names(strangers);
    std::ranges::generate(names, [this] { return next_stranger(); });
    for (int turn = 0; turn < 40; ++turn, play(100ms)) {
      for (int index = 0; index < strangers; ++index) {
        const int row = index / 20;
        const Vec2 lot{static_cast<float>(index / 2 % 10 * 3), static_cast<float>(row * 4 - 30)};
        Report report = report_at(Vec2{index % 2 == 0 ? -510.0F : -305.0F, 0} + lot);
        report.range_m = 48;
        send(0, names[index], report);
      }
      if (turn == 9)
        cars[0].tamper = [&](std::vector<Thing>& seen) {
          seen.push_back({ObjectClass::kPedestrian, middle});
        };
    }
    EXPECT_TRUE(dossier_of(liar).stamp().down_weighted()) << strangers;
    cut(false);
    cars.clear();
    play(6s);
  }
}

// The accomplice also reports from the other region, which therefore keeps its dossier.
TEST_F(StrangersTest, OneThatKeepsItsOwnDossierAwayPutsNothingInDoubt) {
  const std::string accomplice = next_stranger();
  cars = {{accomplice, {400, 0}},
          {"liar", kPlace + Vec2{-21, -3}},
          {"a", kPlace + Vec2{-15, 11}},
          {"b", kPlace + Vec2{-12, -15}}};
  play(2s);
  const auto play_both_stories = [&](Duration span) {
    for (const Instant end = now.mono + span; now.mono < end; play(100ms))
      send(0, accomplice, report_at(kPlace + Vec2{60, 0}));
  };
  play_both_stories(1s);
  cars[1].tamper = invent;
  play_both_stories(3s);
  EXPECT_FALSE(sites[0].region->holdings().all().contains(vehicle_id(accomplice)));
  EXPECT_TRUE(dossier_of("liar").stamp().down_weighted());
}

TEST_F(DoubtTest, AFaultThatKeepsNoWitnessAwayDelaysNoCatch) {
  gather(-250, 2s);
  for (int turn = 0; turn < 30; ++turn, gather(-250, 100ms, true)) sites[0].region->note_rival(now.mono);
  EXPECT_TRUE(sites[0].stamp_of("liar").value().down_weighted());
}

TEST_F(DoubtTest, NorDoesOneThatKeepsTooFewAwayToMatter) {
  cars = {{"liar", {-265, -6}}, {"a", {-235, -6}},      {"b", {-265, 8}},           {"c", {-235, 8}},
          {"d", {-250, 22}},    {"parks", {-250, -30}}, {"parks far off", {-20, 0}}};
  play(2s);
  cars.resize(5);
  cars[0].tamper = [](std::vector<Thing>& seen) { seen.push_back({ObjectClass::kPedestrian, {-250, 1}}); };
  for (int turn = 0; turn < 30; ++turn, play(100ms)) sites[0].region->note_rival(now.mono);
  EXPECT_TRUE(sites[0].stamp_of("liar").value().down_weighted());
  // It is refuted only once the witnesses are seen to detect people.
  EXPECT_EQ(object_at(sites[0].scenes.back(), {-250, 1}).value().status, Status::kUnverified);
  things = {{ObjectClass::kPedestrian, {-252, -18}}};
  for (int turn = 0; turn < 6; ++turn, play(100ms)) sites[0].region->note_rival(now.mono);
  EXPECT_EQ(object_at(sites[0].scenes.back(), {-250, 1}).value().status, Status::kRefuted);
}

// Expected to fail: journal/bugs/YC2-a-parking-car-stops-the-judge.md.
TEST_F(DoubtTest, ALiarIsCaughtThoughManyParkBesideItJustAfterAFault) {
  cars = {{"liar", {-265, -6}}, {"a", {-235, -6}}, {"b", {-265, 8}}, {"c", {-235, 8}}, {"d", {-250, 22}}};
  for (const float east : {-265.0F, -255.0F, -245.0F, -235.0F})
    cars.push_back({std::to_string(east), {east, -25}});
  play(2s);
  cars.resize(5);
  cars[0].tamper = [](std::vector<Thing>& seen) { seen.push_back({ObjectClass::kPedestrian, {-250, 1}}); };
  for (int turn = 0; turn < 35; ++turn, play(100ms)) sites[0].region->note_rival(now.mono);
  const bool caught = dossier_of("liar").stamp().down_weighted();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(caught), "caught");
}

// Two vehicles park beside a liar and its three witnesses, or 240 m from them.
class ParkingTest : public DoubtTest {
 protected:
  void park_two_at(float east_m) {
    cars = {{"liar", {-465, -6}}, {"a", {-435, -6}},        {"b", {-465, 8}},
            {"c", {-435, 8}},     {"parks", {east_m, -22}}, {"parks too", {east_m, 24}}};
    play(2s);
    cars.resize(4);
  }
  void lie() {
    cars[0].tamper = [](std::vector<Thing>& seen) { seen.push_back({ObjectClass::kPedestrian, {-450, 1}}); };
  }
};

// The same reports come whether she is invented, or real and hidden by the three.
class ParkingBesideIt : public ParkingTest, public testing::WithParamInterface<bool> {
 protected:
  void let_her_come() {
    if (!GetParam()) return lie();
    things = {{ObjectClass::kPedestrian, {-450, 1}}};
    for (Car& hider : std::span(cars).subspan(1))
      hider.tamper = [](std::vector<Thing>& seen) { seen.erase(seen.begin()); };
  }
  void expect_no_weight_and_no_flag() {
    EXPECT_FALSE(sites[0].stamp_of("liar")) << round;
    EXPECT_TRUE(sites[0].flags.empty()) << round;
  }
  void expect_later_witnesses_to_decide() {
    cars.insert(cars.end(), {{"later", {-455, -18}}, {"later too", {-445, 20}}});
    play(3s);
    EXPECT_EQ(dossier_of("liar").stamp().down_weighted(), !GetParam());
  }
};

// Their radios may have failed, and the three may be hiding her.
TEST_P(ParkingBesideIt, TakeoversEndNoDoubtAndLaterWitnessesDo) {
  park_two_at(-450);
  for (int turn = 0; turn < 20; ++turn, play(1500ms)) {
    if (turn == 3) let_her_come();
    if (turn > 4) expect_no_weight_and_no_flag();
    if (turn < 5 || turn == 15) fail_over(0);
  }
  expect_later_witnesses_to_decide();
}

TEST_F(ParkingTest, ANewLeaderKnowsHowFarTheySaw) {
  park_two_at(-210);
  fail_over(0);
  lie();
  for (int turn = 0; turn < 30; ++turn, play(100ms)) sites[0].region->note_rival(now.mono);
  EXPECT_TRUE(dossier_of("liar").stamp().down_weighted());
}

TEST_F(ParkingTest, ThoseThatStoodStillTakeTimeToComeNear) {
  park_two_at(-350);
  for (int turn = 0; turn < 55; ++turn, play(100ms)) {
    if (turn == 25) lie();
    sites[0].region->note_cut(now.mono);
  }
  EXPECT_TRUE(dossier_of("liar").stamp().down_weighted());
}

TEST_F(ParkingTest, ALiarThatOnlyDoubtSparesHasNoWeight) {
  park_two_at(-450);
  lie();
  for (int turn = 0; turn < 30; ++turn, play(100ms)) sites[0].region->note_cut(now.mono);
  EXPECT_FALSE(sites[0].stamp_of("liar"));
}

// They may have seen her, and have driven on or have a radio that is still out.
TEST_F(ParkingTest, ARunThatEndsInTheCutRaisesNoFlagThoughTheyNeverReportAgain) {
  park_two_at(-450);
  lie();
  for (int turn = 0; turn < 60; ++turn, play(100ms)) {
    if (turn == 40) cars[0].tamper = {};
    sites[0].region->note_cut(now.mono);
  }
  play(15s);
  EXPECT_THAT(sites[0].flags, IsEmpty());
  EXPECT_FALSE(sites[0].stamp_of("liar").value().down_weighted());
}

TEST_F(ParkingTest, IfTheyTurnUpItHasItsWeightBack) {
  park_two_at(-450);
  lie();
  for (int turn = 0; turn < 60; ++turn, play(100ms)) {
    if (turn == 40) cars[0].tamper = {};
    sites[0].region->note_cut(now.mono);
  }
  cars.insert(cars.end(), {{"parks", {-150, -22}}, {"parks too", {-150, 24}}});
  play(5s);
  EXPECT_THAT(sites[0].flags, IsEmpty());
  EXPECT_FALSE(sites[0].stamp_of("liar").value().down_weighted());
}

TEST_P(ParkingBesideIt, NorDoTheLullsBetweenAMembersStalls) {
  park_two_at(-450);
  for (int turn = 0; turn < 300; ++turn, play(100ms)) {
    if (turn == 35) let_her_come();
    if (turn >= 65) expect_no_weight_and_no_flag();
    if (turn % 20 < 3) sites[0].region->note_cut(now.mono);
  }
  expect_later_witnesses_to_decide();
}

INSTANTIATE_TEST_SUITE_P(IfSheIsReal, ParkingBesideIt, testing::Bool());

TEST_F(DoubtTest, ALieInACutIsFlaggedAfterItOnlyIfTheNeighbourHadNobodyThere) {
  for (const bool somebody : {true, false}) {
    cars = {{"liar", {-28, 0}}, {"a", {-55, 0}}, {"b", {-52, 22}}, {"idler", {300, 0}}};
    play(4s);
    cut();
    play(1s);
    if (somebody) cars.push_back({"passes", {3, 9}});
    cars[0].tamper = [](std::vector<Thing>& seen) { seen.push_back({ObjectClass::kPedestrian, {-40, 9}}); };
    play(4s);
    cars[0].tamper = {};
    cars.resize(4);
    play(15s);
    cut(false);
    play(3s);
    EXPECT_THAT(sites[0].flags, SizeIs(somebody ? 0 : 1));
  }
}

TEST_F(DoubtTest, WhatOneListsThatDoubtHasLeftWithNoWeightIsNotRefutedNextDoor) {
  cars = {{"honest", {-16, 6}}, {"one", {10, 20}}, {"other", {12, -6}}, {"cut off", {-12, 20}}};
  things = {{ObjectClass::kPedestrian, {22, 9}}};
  play(4s);
  cars.back().is_heard = [] { return false; };
  for (const std::size_t hider : {1, 2}) {
    cars[hider].tamper = [](std::vector<Thing>& seen) {
      std::erase_if(seen, [](const Thing& thing) { return thing.place.x == kWalker.x; });
    };
  }
  // The second comes after its last report with weight.
  for (const Vec2 walker : {kWalker, kWalker + Vec2{0, -5}}) {
    things.push_back({ObjectClass::kPedestrian, walker});
    for (int turn = 0; turn < 40; ++turn, play(100ms)) sites[0].region->note_cut(now.mono);
    EXPECT_FALSE(sites[0].stamp_of("honest"));
    for (const Site& site : sites)
      EXPECT_EQ(object_at(site.scenes.back(), walker).value().status, Status::kUnverified);
  }
}

// The eastern region's members say that it has stopped. A majority of them may be serving it beyond a cut, so
// an honest vehicle and three hiders would send the same (long_cut_test.cpp).
TEST_F(DoubtTest, ALiarBesideAStoppedRegionHasNoWeightAndIsFlaggedOnceThatIsBack) {
  cars = {{"liar", {-28, 0}}, {"a", {-45, 0}}, {"b", {-42, 22}}, {"c", {-12, 20}}};
  play(4s);
  cut();
  sites[0].unserved = {45};
  play(1s);
  fail_over(0);
  play(3s);
  cars[0].tamper = [](std::vector<Thing>& seen) { seen.push_back({ObjectClass::kPedestrian, {-26, 11}}); };
  play(3s);
  for (int tenth = 0; tenth < 300; ++tenth, play(100ms)) ASSERT_FALSE(sites[0].stamp_of("liar")) << tenth;
  EXPECT_TRUE(sites[0].flags.empty());
  cut(false);
  play(3s);
  EXPECT_THAT(sites[0].flags, SizeIs(1));
}

TEST_F(DoubtTest, ALiarGainsNothingFromACutAndItsRunGoesOnAfterIt) {
  start_a_steady_lie();
  play(1700ms);
  const float before = sites[0].stamp_of("liar").value().trust;
  ASSERT_LT(before, 0.7F);
  cut();
  play(15s);
  EXPECT_LE(sites[0].stamp_of("liar").value().trust, before);
  cut(false);
  play(1800ms);
  EXPECT_THAT(sites[0].flags, SizeIs(1));
}

TEST_F(DoubtTest, ASlowLinkToVehiclesThatSeeIntoTheRegionDelaysNoCatch) {
  add_eastern_witnesses();
  EXPECT_TRUE(is_caught_beside_a_slow_link());
}

TEST_F(DoubtTest, NorDoesOneToANeighbourThatHasNoVotes) { EXPECT_TRUE(is_caught_beside_a_slow_link()); }

// The parameters are the link's delay each way, and the rounds between the eastern witnesses' reports.
class SlowLink : public DoubtTest, public testing::WithParamInterface<std::tuple<int, int>> {
 protected:
  static constexpr Vec2 kPlace{-3, 9};

  SlowLink() {
    for (Site& site : sites) site.mail_delay = std::get<0>(GetParam()) * 1ms;
    cars = {{"honest", {-16, 6}}, {"one", {-10, 20}}, {"other", {-7, -6}}};
    add_eastern_witnesses();
    for (Car& car : std::span(cars).last(4)) car.every = std::get<1>(GetParam());
  }
  bool was_shown_as(Status status) const {
    return std::ranges::any_of(sites[0].scenes, [&](const SceneRecord& record) {
      return object_at(record, kPlace).value_or(SceneObject{}).status == status;
    });
  }
  static void invent(std::vector<Thing>& seen) { seen.push_back({ObjectClass::kPedestrian, kPlace}); }
  static void move_it(std::vector<Thing>& seen) { seen[0].place.x -= 3; }
  static void rename_it(std::vector<Thing>& seen) { seen[0].kind = ObjectClass::kPedestrian; }
};

TEST_P(SlowLink, APhantomAtTheBoundaryIsCaught) {
  play(4s);
  cars[1].tamper = invent;
  play(3s);
  EXPECT_TRUE(dossier_of("one").stamp().down_weighted());
}

TEST_P(SlowLink, SoIsTheHiderOfATruck) {
  things = {{ObjectClass::kTruck, kPlace}};
  play(4s);
  cars[1].tamper = [](std::vector<Thing>& seen) { seen.erase(seen.begin()); };
  play(3s);
  EXPECT_TRUE(dossier_of("one").stamp().down_weighted());
}

TEST_P(SlowLink, TwoHidersDoNotOutvoteLateSeconders) {
  things = {{ObjectClass::kPedestrian, kPlace}};
  play(4s);
  let_two_hide_the_walker();
  sites[0].scenes.clear();
  play(15s);
  EXPECT_FALSE(dossier_of("honest").stamp().down_weighted());
  EXPECT_FALSE(was_shown_as(Status::kRefuted));
}

TEST_P(SlowLink, NorDoTheyIfTheSecondersSeeItLater) {
  play(4s);
  things = {{ObjectClass::kPedestrian, kPlace}};
  let_two_hide_the_walker();
  for (Car& car : std::span(cars).last(4)) car.tamper = cars[1].tamper;
  play(1s);
  for (Car& car : std::span(cars).last(4)) car.tamper = {};
  play(15s);
  EXPECT_FALSE(dossier_of("honest").stamp().down_weighted());
}

TEST_P(SlowLink, ThreeLiarsVerifyNoPhantomBeforeLateDeniers) {
  play(4s);
  for (const std::size_t liar : {0, 1, 2}) cars[liar].tamper = invent;
  play(6s);
  EXPECT_FALSE(was_shown_as(Status::kVerified));
}

TEST_P(SlowLink, AMovedCarThatLateWitnessesListIsCaught) {
  cars.push_back({"third", {-20, 16}});
  things = {{ObjectClass::kCar, kPlace}};
  play(4s);
  cars[1].tamper = move_it;
  play(3s);
  EXPECT_TRUE(dossier_of("one").stamp().down_weighted());
}

TEST_P(SlowLink, SoIsOneThatIsCalledAPerson) {
  things = {{ObjectClass::kCar, kPlace}};
  play(4s);
  cars[1].tamper = rename_it;
  play(4s);
  EXPECT_TRUE(dossier_of("one").stamp().down_weighted());
}

TEST_P(SlowLink, TwoThatMoveACarDoNotOutvoteLateSeconders) {
  things = {{ObjectClass::kCar, kPlace}};
  play(4s);
  cars[1].tamper = cars[2].tamper = move_it;
  play(15s);
  EXPECT_FALSE(dossier_of("honest").stamp().down_weighted());
}

TEST_P(SlowLink, NorDoTwoThatCallItAPerson) {
  things = {{ObjectClass::kCar, kPlace}};
  play(4s);
  cars[1].tamper = cars[2].tamper = rename_it;
  play(15s);
  EXPECT_FALSE(dossier_of("honest").stamp().down_weighted());
}

TEST_P(SlowLink, BriefErrorsOfPlaceDoNotJoinIntoOneRun) {
  things = {{ObjectClass::kCar, kPlace}};
  play(4s);
  for (int slip = 0; slip < 12; ++slip) {
    cars[0].tamper = move_it;
    play(300ms);
    cars[0].tamper = {};
    play(8s);
  }
  EXPECT_THAT(sites[0].flags, IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Delays, SlowLink,
                         testing::Combine(testing::Values(90, 110, 150), testing::Values(1, 10)));

TEST_F(DoubtTest, AMovedCarThatLateWitnessesListIsCaught) {
  for (Site& site : sites) site.mail_delay = 130ms;
  cars = {{"liar", {-10, 20}}, {"a", {-16, 6}}, {"b", {-7, -6}}};
  add_eastern_witnesses();
  things = {{ObjectClass::kCar, {-3, 9}}};
  play(4s);
  cars[0].tamper = [](std::vector<Thing>& seen) { seen[0].place.x -= 3; };
  play(4s);
  EXPECT_TRUE(dossier_of("liar").stamp().down_weighted());
}

TEST_F(DoubtTest, NoFlagIsWorkedOffDuringACut) {
  start_a_steady_lie();
  play(4s);
  cut();
  play(50s);
  ASSERT_THAT(dossier_of("liar").open_flags, SizeIs(1));
  EXPECT_EQ(dossier_of("liar").open_flags[0].agreed_s, 0);
}

TEST_F(DoubtTest, ANeighbourThatCannotCommitLacksWitnessesToo) {
  start_a_steady_lie();
  play(1700ms);
  const float before = sites[0].stamp_of("liar").value().trust;
  sites[1].stalled = true;
  play(15s);
  EXPECT_LE(sites[0].stamp_of("liar").value().trust, before);
}

TEST_F(DoubtTest, ARunThatAllTheWitnessesUpheldGoesOnThroughACut) {
  EXPECT_TRUE(is_caught_after_hiding(900ms, 2s, 0s));
}

TEST_F(DoubtTest, ALieThatBeginsInAShortCutIsCaughtInTime) {
  EXPECT_TRUE(is_caught_after_hiding(0s, 1500ms, 1400ms));
}

TEST_F(DoubtTest, SoIsOneWhoseLeaderChangesBeforeTheWitnessesAreBack) {
  gather(-40, 2s);
  cut();
  gather(-40, 1300ms, true);
  fail_over(0);
  cut(false);
  gather(-40, 1600ms, true);
  EXPECT_TRUE(sites[0].stamp_of("liar").value().down_weighted());
}

TEST_F(DoubtTest, ManyShortCutsDoNotAddUpAgainstAnHonestVehicle) {
  cars = {{"honest", {-16, 6}}, {"one", {-10, 20}}, {"other", {-7, -6}}};
  add_eastern_witnesses();
  play(2s);
  for (int walker = 0; walker < 15; ++walker) {
    cut();
    play(300ms);
    things = {{ObjectClass::kPedestrian, kWalker}};
    let_two_hide_the_walker();
    play(2s);
    cut(false);
    play(500ms);
    things.clear();
    play(4s);
  }
  EXPECT_GE(dossier_of("honest").trust, judge::kNewcomerTrust);
}

TEST_F(DoubtTest, ALiarOutOfTheMissingWitnessesSightIsCaughtAsEver) {
  gather(-110, 2s);
  cut();
  gather(-110, 3s, true);
  EXPECT_TRUE(sites[0].stamp_of("liar").value().down_weighted());
}

}  // namespace
}  // namespace harborline::region
