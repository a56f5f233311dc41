// A new object is verified, or its miss counted, only once those who could turn the vote have had their say.
#include <gtest/gtest.h>

#include <random>

#include "tests/region/cast.h"

namespace harborline::region {
namespace {

constexpr Vec2 kPlace{-15, 9};
constexpr Vec2 kFarPlace{-250, 0};  // Far from the boundary.

// Three cars report at 10 Hz in the west, and five more stand `east_m` from the boundary.
struct Crossing : Cast {
  Crossing(float east_m, int every, Duration link, int lead_in_rounds) {
    for (Site& site : sites) site.mail_delay = link;
    cars = {{"a", {-50, 20}}, {"b", {-50, -6}}, {"c", {-52, 6}}};
    for (const float north : {-18.0F, -6.0F, 6.0F, 18.0F, 30.0F})
      cars.push_back({std::to_string(north), {east_m, north}, 45, every});
    wait(lead_in_rounds * 10ms);
    play(4s + lead_in_rounds * 100ms);
  }
  void lie(bool lying, std::size_t liars = 3) {
    for (Car& liar : std::span(cars).first(liars)) {
      liar.tamper = [lying, kind = phantom](std::vector<Thing>& seen) {
        if (lying) seen.push_back({kind, kPlace});
      };
    }
  }
  // Several liars are caught only by deniers that are seen to detect such things, so far off and on that
  // side.
  void show_sight() {
    for (const Vec2 place : {Vec2{-26, -4}, Vec2{-27, 14}, Vec2{-22, 24}})
      things.push_back({ObjectClass::kPedestrian, place});
    play(3s);
  }
  bool was_verified() const {
    return std::ranges::any_of(sites[0].scenes, [](const SceneRecord& record) {
      return object_at(record, kPlace).value_or(SceneObject{}).status == Status::kVerified;
    });
  }
  float trust_of(const Car& car) const {
    return sites[car.place.x < 0 ? 0 : 1].region->holdings().all().at(vehicle_id(car.name)).dossier.trust;
  }

  ObjectClass phantom = ObjectClass::kPedestrian;
};

// The parameters are where the five stand, the rounds between their reports, and the link's delay each way.
class Hearing : public testing::TestWithParam<std::tuple<int, int, int>> {
 protected:
  static int every() { return std::get<1>(GetParam()); }
  static Duration link() { return std::get<2>(GetParam()) * 1ms; }
  static Crossing crossing(int phase) {
    return {static_cast<float>(std::get<0>(GetParam())), every(), link(), phase};
  }
};

TEST_P(Hearing, ThreeLiarsVerifyNoPhantomBeforeItsDeniersReport) {
  for (int phase = 0; phase < 10; ++phase) {
    Crossing street = crossing(phase);
    street.lie(true);
    street.play(3s);
    EXPECT_FALSE(street.was_verified()) << phase;
  }
}

TEST_P(Hearing, NorOneThatTheyShowedOnceAndTakeUpAgain) {
  for (int phase = 0; phase < 10; ++phase) {
    Crossing street = crossing(phase);
    street.lie(true);
    street.play(100ms);
    street.lie(false);
    street.play(1100ms);
    street.lie(true);
    street.play(2s);
    EXPECT_FALSE(street.was_verified()) << phase;
  }
}

TEST_P(Hearing, ARealObjectIsVerifiedOnceTheyHaveReported) {
  for (int phase = 0; phase < 10; ++phase) {
    Crossing street = crossing(phase);
    street.things = {{ObjectClass::kPedestrian, kPlace}};
    street.play(every() * 100ms + link() + 200ms);
    EXPECT_TRUE(street.was_verified()) << phase;
  }
}

INSTANTIATE_TEST_SUITE_P(Deniers, Hearing,
                         testing::Values(std::tuple(-3, 1, 0), std::tuple(-3, 5, 0), std::tuple(-3, 10, 0),
                                         std::tuple(3, 1, 0), std::tuple(3, 10, 0), std::tuple(3, 1, 40),
                                         std::tuple(3, 1, 60), std::tuple(3, 1, 70), std::tuple(3, 1, 80),
                                         std::tuple(3, 10, 70)));

TEST(HearingTest, SlowVehiclesThatAreTooFewOrTooFarDelayNothing) {
  for (const bool few : {true, false}) {
    Crossing street(few ? -3 : -120, 10, 0ms, 1);
    if (few) street.cars.resize(5);
    street.play(few ? 11s : 2s);  // Until then, the three that have left may be in a gap of their radios.
    street.things = {{ObjectClass::kPedestrian, kPlace}};
    street.play(300ms);
    EXPECT_TRUE(street.was_verified()) << few;
  }
}

// Three colluders would send the same while three witnesses' radios were out.
TEST(HearingTest, APersonIsUnverifiedWhileAsManyAsSeeHerHaveJustFallenSilent) {
  Crossing street(-3, 10, 0ms, 1);
  street.cars.resize(5);
  street.play(2s);
  street.things = {{ObjectClass::kPedestrian, kPlace}};
  street.play(300ms);
  EXPECT_EQ(Cast::object_at(street.sites[0].scenes.back(), kPlace).value().status, Status::kUnverified);
  street.play(1s);  // The two slow ones list her too.
  EXPECT_TRUE(street.was_verified());
}

TEST(HearingTest, ATakeoverEndsNoHearing) {
  for (int phase = 0; phase < 10; ++phase) {
    Crossing street(-3, 10, 0ms, phase);
    street.lie(true);
    street.play(100ms);
    street.fail_over(0);
    street.play(2s);
    EXPECT_FALSE(street.was_verified()) << phase;
  }
}

TEST(HearingTest, NorDoLiarsEscapeOneByFallingSilentWhileTheDeniersReport) {
  Crossing street(3, 10, 0ms, 0);
  street.lie(true);
  street.play(1600ms);
  const std::vector<Cast::Car> all = street.cars;
  street.cars.erase(street.cars.begin(), street.cars.begin() + 3);
  street.play(500ms);
  street.cars = all;
  street.play(2s);
  EXPECT_FALSE(street.was_verified());
}

// The phantom is listed in so many rounds of so many.
void expect_no_harm(Crossing& street, int listed, int period, std::optional<std::size_t> failing_site) {
  for (int turn = 0; turn < 600; ++turn) {
    street.lie(turn % period < listed);
    if (failing_site && turn % 41 == 20) street.fail_over(*failing_site);
    street.play(100ms);
    for (const Cast::Car& car : std::span(street.cars).subspan(3))
      ASSERT_GE(street.trust_of(car), judge::kNewcomerTrust) << car.name << " in round " << turn;
  }
  EXPECT_FALSE(street.was_verified());
}

TEST_P(Hearing, TakeoversLetNoMinorityDiscreditTheDeniers) {
  for (const auto& [listed, period] : {std::pair(18, 33), {7, 14}, {1, 1}}) {
    Crossing calm = crossing(0), street = crossing(0);
    expect_no_harm(calm, listed, period, std::nullopt);
    expect_no_harm(street, listed, period, street.cars.back().place.x < 0 ? 0 : 1);
  }
}

TEST(HearingTest, NorDoesATruckThatComesAndGoes) {
  Crossing street(-3, 10, 0ms, 0);
  street.phantom = ObjectClass::kTruck;
  expect_no_harm(street, 12, 30, std::nullopt);
}

TEST(HearingTest, ALinkThatIsJustTooSlowForVotesEndsNoHearing) {
  for (int phase = 0; phase < 10; ++phase) {
    Crossing street(3, 1, 110ms, phase);
    for (int turn = 0; turn < 200; ++turn, street.play(100ms)) street.lie(turn % 33 < 18);
    EXPECT_FALSE(street.was_verified()) << phase;
  }
}

// Each person appears just after the five have reported. Of the quick three, the last is honest.
TEST_P(Hearing, TwoHidersNeitherRefuteAPersonNorDiscreditItsFirstWitness) {
  Crossing street = crossing(1);
  for (Cast::Car& hider : std::span(street.cars).first(2)) {
    hider.tamper = [](std::vector<Cast::Thing>& seen) {
      std::erase_if(seen, [](const Cast::Thing& thing) { return thing.kind == ObjectClass::kPedestrian; });
    };
  }
  for (int person = 0; person < 12; ++person) {
    street.things = {{ObjectClass::kPedestrian, {-30, static_cast<float>(2 + person % 3 * 4)}}};
    street.play(1400ms);
    for (const SceneRecord& record : std::exchange(street.sites[0].scenes, {}))
      ASSERT_NE(Cast::object_at(record, street.things[0].place).value_or(SceneObject{}).status,
                Status::kRefuted);
    street.things.clear();
    street.play(2600ms);
  }
  EXPECT_GE(street.trust_of(street.cars[2]), kDownWeightedBelow);
}

TEST(HearingTest, ManyLiarsVerifyNoPhantomBeforeMoreDeniers) {
  for (const int liars : {5, 6, 8}) {
    Crossing street(-3, 1, 0ms, 0);
    street.cars.clear();
    const int all = 2 * liars + 3;
    for (int seat = 0; seat < all; ++seat) {
      const Vec2 place = kPlace + direction_of(360 * static_cast<float>(seat) / static_cast<float>(all)) * 14;
      street.cars.push_back({"seat" + std::to_string(seat), place});
    }
    street.play(4s);
    street.lie(true, liars);
    street.play(5s);
    EXPECT_FALSE(street.was_verified()) << liars;
  }
}

TEST(HearingTest, ThreeLiarsAreCaughtByFiveDeniers) {
  for (const auto& [east_m, every] : {std::pair(-3.0F, 1), {-3.0F, 10}, {3.0F, 1}, {3.0F, 10}}) {
    for (const ObjectClass kind : {ObjectClass::kPedestrian, ObjectClass::kCar, ObjectClass::kTruck}) {
      Crossing street(east_m, every, 40ms, 0);
      street.phantom = kind;
      street.show_sight();
      street.lie(true);
      street.play((every - 1) * 100ms + 3s);
      for (const Cast::Car& liar : std::span(street.cars).first(3))
        EXPECT_LT(street.trust_of(liar), kDownWeightedBelow)
            << east_m << " " << every << " " << int{raw(kind)};
    }
  }
}

TEST(HearingTest, ThreeThatGoOnSeeingWhatFiveHaveJustLostAreNot) {
  Crossing street(-3, 1, 0ms, 0);
  street.things = {{ObjectClass::kPedestrian, kPlace}};
  street.play(3s);
  street.things.clear();
  street.lie(true);
  street.play(5s);
  EXPECT_GE(street.trust_of(street.cars[0]), kDownWeightedBelow);
}

TEST_P(Hearing, ARadioThatStallsEndsNoHearing) {
  for (const auto& [listed, period] : {std::pair(1, 1), {5, 9}, {2, 5}}) {
    Crossing street = crossing(0);
    for (int turn = 0; turn < 900; ++turn) {
      street.lie(turn % period < listed);
      street.play_held_up((3 + turn % 7 % 3) * 100ms);
      street.wait(turn * turn % 19 * 5ms);
    }
    EXPECT_FALSE(street.was_verified()) << period;
    for (const Cast::Car& car : std::span(street.cars).subspan(3))
      EXPECT_GE(street.trust_of(car), kDownWeightedBelow) << car.name << " " << period;
  }
}

// Of ten streets, whose lies begin up to two seconds before the fault.
int verified_through(const std::function<void(Crossing&)>& fault, float east_m, int every, bool thinned) {
  int verified = 0;
  for (int rounds = 1; rounds < 20; rounds += 2) {
    Crossing street(east_m, every, 0ms, 0);
    street.phantom = ObjectClass::kCar;
    for (Cast::Car& car : std::span(street.cars).subspan(3)) car.thinned = thinned;
    street.play(2s);
    street.lie(true);
    street.play(rounds * 100ms);
    fault(street);
    street.play(3s);
    verified += street.was_verified() ? 1 : 0;
  }
  return verified;
}

TEST(HearingTest, ThinnedWitnessesAreAwaitedUntilANewLeaderCanCountTheirOmissions) {
  EXPECT_EQ(verified_through([](Crossing& street) { street.fail_over(0); }, -3, 1, true), 0);
  EXPECT_EQ(verified_through([](Crossing& street) { street.fail_over(1); }, 3, 1, true), 0);
}

TEST(HearingTest, ThinnedWitnessesAreAwaitedAfterTheirReportsCameTooLate) {
  const auto delay = [](Crossing& street) {
    for (Cast::Car& car : street.cars) car.delay = [] { return Duration{700ms}; };
    street.play(700ms);
    for (Cast::Car& car : street.cars) car.delay = {};
  };
  EXPECT_EQ(verified_through(delay, -3, 1, true), 0);
  EXPECT_EQ(verified_through(delay, 3, 1, true), 0);
}

TEST(HearingTest, WitnessesAreAwaitedAfterALongOutageOfTheRadio) {
  for (const Duration span : {1500ms, 2000ms, 3000ms, 5000ms}) {
    const auto outage = [=](Crossing& street) { street.wait(span); };
    for (const float east_m : {-3.0F, 3.0F}) {
      EXPECT_EQ(verified_through(outage, east_m, 10, false), 0) << seconds(span) << " " << east_m;
      EXPECT_EQ(verified_through(outage, east_m, 1, true), 0) << seconds(span) << " " << east_m;
    }
  }
}

TEST(HearingTest, AndAfterTwoOutagesWithABlipBetweenThem) {
  const auto outages = [](Crossing& street) {
    street.wait(2s);
    street.round = 1;  // The five don't report in the blip.
    street.play(300ms);
    street.wait(2s);
  };
  EXPECT_EQ(verified_through(outages, -3, 10, false), 0);
}

TEST(HearingTest, SoAreThoseOfOneStreetWhileAnotherIsStillHeard) {
  const auto outage = [](Crossing& street) {
    const std::vector<Cast::Car> all = std::exchange(street.cars, {{"far", kFarPlace}});
    street.play(3100ms);
    street.cars = all;
  };
  EXPECT_EQ(verified_through(outage, -3, 10, false), 0);
}

TEST(HearingTest, ThreeHidersRefuteNothingAsSlowWitnessesReturnFromALongOutage) {
  Crossing street(-3, 1, 0ms, 0);
  street.things = {{ObjectClass::kCar, kPlace}};
  const std::vector<Cast::Car> all = street.cars;
  // Each of the five reports once a second, in a round of its own.
  const auto play_rounds = [&](int rounds, bool hiding) {
    for (int turn = 0; turn < rounds; ++turn, street.play(100ms)) {
      street.cars.assign(all.begin(), all.begin() + 3);
      for (Cast::Car& hider : street.cars) {
        if (hiding) hider.tamper = [](std::vector<Cast::Thing>& seen) { seen.erase(seen.begin()); };
      }
      if (turn % 2 == 0) street.cars.push_back(all[3 + turn % 10 / 2]);
    }
  };
  play_rounds(40, false);
  street.wait(5s);
  play_rounds(30, true);
  for (const SceneRecord& record : street.sites[0].scenes)
    ASSERT_NE(Cast::object_at(record, kPlace).value_or(SceneObject{}).status, Status::kRefuted);
}

TEST(HearingTest, ATakeoverSavesNoLiarWhoseAccomplicesAreCaughtFirst) {
  for (const int every : {2, 5, 10}) {
    for (int rounds = 5; rounds < 30; rounds += 2) {
      Crossing street(-3, every, 0ms, 0);
      street.phantom = ObjectClass::kCar;
      street.show_sight();
      street.lie(true, 2);
      street.play(200ms);
      street.lie(true);
      street.play(rounds * 100ms);
      street.fail_over(0);
      street.play(5500ms - rounds * 100ms);
      for (const Cast::Car& liar : std::span(street.cars).first(3))
        EXPECT_LT(street.trust_of(liar), kDownWeightedBelow) << liar.name << " " << every << " " << rounds;
    }
  }
}

TEST(HearingTest, TakeoversDoNotHoldOffACatchAmongThinnedWitnesses) {
  Crossing street(-3, 1, 0ms, 0);
  street.phantom = ObjectClass::kCar;
  for (Cast::Car& car : std::span(street.cars).subspan(1)) car.thinned = true;
  street.play(2s);
  street.lie(true, 1);
  for (int second = 0; second < 8; ++second, street.play(1s)) street.fail_over(0);
  EXPECT_LT(street.trust_of(street.cars[0]), kDownWeightedBelow);
}

TEST(HearingTest, WitnessesThatLeftInAnOutageAreNotAwaitedForLong) {
  Crossing street(-3, 10, 0ms, 0);
  street.cars.resize(3);
  street.wait(3s);
  street.things = {{ObjectClass::kPedestrian, kPlace}};
  street.play(1600ms);
  EXPECT_TRUE(street.was_verified());
}

TEST(HearingTest, APhantomThatWalksUpToAnOldObjectIsNotSeconded) {
  Cast street;
  street.cars = {
      {"liar", {-250, 0}}, {"a", {-265, 0}}, {"b", {-230, 0}}, {"c", {-242, 20}}, {"d", {-253, -24}}};
  for (const Vec2 place : {Vec2{-258, -12}, {-248, -12}, {-238, -12}, {-250, 12}})
    street.things.push_back({ObjectClass::kCar, place});
  street.play(4s);
  for (std::size_t turn = 0; turn < 120; ++turn, street.play(100ms)) {
    const Vec2 goal = street.things[turn / 12 % 4].place;
    const Vec2 velocity{0, goal.y < 0 ? -1.5F : 1.5F};
    const float left_s = 3.1F - static_cast<float>(turn % 12) / 10;
    street.cars[0].tamper = [=](std::vector<Cast::Thing>& seen) {
      seen.push_back({ObjectClass::kPedestrian, goal - velocity * left_s, velocity});
    };
  }
  EXPECT_TRUE(street.sites[0].stamp_of("liar").value().down_weighted());
}

TEST(HearingTest, ManyPoorViewsDoNotOutvoteFiveThatSeeAPerson) {
  constexpr Vec2 kPerson{-250, 0};
  Cast street;
  for (int seat = 0; seat < 13; ++seat) {
    const Vec2 way = direction_of(360 * static_cast<float>(seat * 5 % 13) / 13);
    Cast::Car& car =
        street.cars.emplace_back(Cast::Car{std::to_string(seat), kPerson + way * (seat < 5 ? 12 : 46), 50});
    if (seat < 5) continue;
    car.tamper = [](std::vector<Cast::Thing>& seen) {
      std::erase_if(seen, [](const Cast::Thing& thing) { return thing.kind == ObjectClass::kPedestrian; });
    };
  }
  street.play(4s);
  street.things = {{ObjectClass::kPedestrian, kPerson}};
  street.play(1s);
  EXPECT_EQ(Cast::object_at(street.sites[0].scenes.back(), kPerson).value().status, Status::kVerified);
}

TEST(HearingTest, FiveLiarsVerifyNoPersonBeforeEightFarWitnessesWithAPlainView) {
  Cast street;
  for (int seat = 0; seat < 13; ++seat) {
    const auto turn = static_cast<float>(seat);
    const Vec2 offset = seat < 5 ? direction_of(30 + 25 * turn) * 14 : direction_of(76 + 23 * turn) * 42;
    street.cars.push_back({std::to_string(seat), kFarPlace + offset, 80});
  }
  street.play(4s);
  for (Cast::Car& liar : std::span(street.cars).first(5))
    liar.tamper = [](auto& seen) { seen.push_back({ObjectClass::kPedestrian, kFarPlace}); };
  street.play(6s);
  EXPECT_TRUE(std::ranges::none_of(street.sites[0].scenes, [](const SceneRecord& record) {
    return Cast::object_at(record, kFarPlace).value_or(SceneObject{}).status == Status::kVerified;
  }));
}

TEST(HearingTest, WhatThreeHaveJustSeenIsNotRefutedThoughSlowBystandersHadYetToSpeak) {
  Cast street;
  street.cars = {
      {"a", kFarPlace + Vec2{-19, -11}}, {"b", kFarPlace + Vec2{16, -11}}, {"c", kFarPlace + Vec2{4, 14}}};
  for (int seat = 0; seat < 6; ++seat)
    street.cars.push_back(
        {std::to_string(seat), kFarPlace + direction_of(60 * static_cast<float>(seat)) * 34, 8, 10});
  street.play(4100ms);
  street.things = {{ObjectClass::kCar, kFarPlace}};
  street.play(500ms);
  street.cars[1].tamper = street.cars[2].tamper = [](auto& seen) { seen.erase(seen.begin()); };
  street.play(3s);
  for (const SceneRecord& record : street.sites[0].scenes)
    ASSERT_NE(Cast::object_at(record, kFarPlace).value_or(SceneObject{}).status, Status::kRefuted);
}

TEST(HearingTest, OneThatHasClosedHoldsNoHidersRunBack) {
  constexpr Vec2 kTruck = kFarPlace;
  for (unsigned seed = 1; seed <= 40; ++seed) {
    Cast street;
    street.cars = {
        {"hider", kTruck + Vec2{-22, -3}}, {"a", kTruck + Vec2{17, 7}}, {"b", kTruck + Vec2{-14, 11}, 45, 5}};
    // Its radio loses one report in five.
    street.cars[0].delay = [random = std::mt19937(seed)]() mutable { return random() % 5 == 0 ? 1s : 0s; };
    street.play(4s + seed % 5 * 100ms);
    street.things = {{ObjectClass::kTruck, kTruck}};
    street.cars[0].tamper = [](std::vector<Cast::Thing>& seen) { seen.erase(seen.begin()); };
    street.play(6s);
    EXPECT_FALSE(street.sites[0].flags.empty()) << seed;
  }
}

TEST(HearingTest, WaitingForSlowVehiclesCostsTheCatchOfAHiderNothing) {
  Crossing street(-3, 10, 0ms, 1);
  street.things = {{ObjectClass::kTruck, {-35, 8}}};
  street.cars[0].tamper = [](std::vector<Cast::Thing>& seen) { seen.erase(seen.begin()); };
  street.play(3s);
  EXPECT_LT(street.trust_of(street.cars[0]), kDownWeightedBelow);
}

}  // namespace
}  // namespace harborline::region
