// Outnumbered colluders invent something in a street with no real person.
// One liar alone is the control. Expected to fail: journal/bugs/NA7-outnumbered-colluders-go-free.md.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "tests/region/cast.h"

namespace harborline::region {
namespace {

// The liars are its first cars, and stand in the west.
struct EmptyStreet : Cast {
  explicit EmptyStreet(Vec2 phantoms) : place(phantoms) {}

  Car& add(Vec2 offset) { return cars.emplace_back(Car{std::to_string(cars.size()), place + offset}); }
  void invent(ObjectClass kind, std::size_t count) {
    liars = count;
    for (Car& liar : std::span(cars).first(liars))
      liar.tamper = [this, kind](std::vector<Thing>& seen) { seen.push_back({kind, place}); };
  }
  bool caught_all() const {
    return std::ranges::all_of(std::span(cars).first(liars), [&](const Car& liar) {
      return sites[0].region->holdings().all().at(vehicle_id(liar.name)).dossier.trust < kDownWeightedBelow;
    });
  }

  Vec2 place;
  std::size_t liars = 0;
};

// Three report at 10 Hz, and five more once in so many rounds.
struct Standoff : EmptyStreet {
  Standoff(float east_m, int every, Duration link) : EmptyStreet({-15, 9}) {
    for (Site& site : sites) site.mail_delay = link;
    cars = {{"a", {-50, 20}}, {"b", {-50, -6}}, {"c", {-52, 6}}};
    for (const float north : {-18.0F, -6.0F, 6.0F, 18.0F, 30.0F})
      cars.push_back({std::to_string(north), {east_m, north}, 45, every});
    play(4s);
  }
};

// Of four streets, whose five deniers are quick or slow, and in this region or the next.
int streets_that_catch(ObjectClass kind, std::size_t liars) {
  int streets = 0;
  for (const auto& [east_m, every] : {std::pair(-3.0F, 1), {-3.0F, 10}, {3.0F, 1}, {3.0F, 10}}) {
    Standoff street(east_m, every, 40ms);
    street.invent(kind, liars);
    street.play((every - 1) * 100ms + 3s);
    streets += static_cast<int>(street.caught_all());
  }
  return streets;
}

TEST(InAnEmptyStreet, ThreeLiarsAreCaughtByFiveDeniers) {
  for (const ObjectClass kind : {ObjectClass::kPedestrian, ObjectClass::kCar, ObjectClass::kTruck}) {
    EXPECT_EQ(streets_that_catch(kind, 1), 4);
    const int caught = streets_that_catch(kind, 3);
    EXPECT_NONFATAL_FAILURE(EXPECT_EQ(caught, 4), "caught");
  }
}

TEST(InAnEmptyStreet, ATakeoverSavesNoLiarWhoseAccomplicesAreCaughtFirst) {
  const auto escapes_of = [](std::size_t first_liars, std::size_t liars) {
    int escapes = 0;
    for (const int every : {2, 5, 10}) {
      for (int rounds = 5; rounds < 30; rounds += 2) {
        Standoff street(-3, every, 0ms);
        street.invent(ObjectClass::kCar, first_liars);
        street.play(200ms);
        street.invent(ObjectClass::kCar, liars);
        street.play(rounds * 100ms);
        street.fail_over(0);
        street.play(5500ms - rounds * 100ms);
        escapes += static_cast<int>(!street.caught_all());
      }
    }
    return escapes;
  };
  EXPECT_EQ(escapes_of(0, 1), 0);
  const int escapes = escapes_of(2, 3);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(escapes, 0), "escapes");
}

TEST(InAnEmptyStreet, AnAccompliceThatTurnsUpNowAndThenShieldsNoLiar) {
  const auto is_caught = [](std::size_t liars) {
    EmptyStreet street({-250, 9});
    for (const Vec2 offset : {Vec2{-4, -11}, {-10, -25}, {-19, -11}, {16, -11}}) street.add(offset);
    street.cars[1].is_heard = [&] { return street.round % 90 >= 40 && street.round % 90 < 44; };
    street.play(4s);
    street.invent(ObjectClass::kPedestrian, liars);
    street.play(3s);
    street.liars = 1;
    return street.caught_all();
  };
  ASSERT_TRUE(is_caught(1));
  const bool caught = is_caught(2);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(caught), "caught");
}

TEST(InAnEmptyStreet, ThinnedWitnessesDropoutsDelayNoCatchOfThree) {
  const auto are_caught = [](std::size_t liars) {
    EmptyStreet street({-250, 0});
    for (const float north : {-6.0F, 0.0F, 6.0F})
      street.add({-24, north}).is_heard = [&] { return street.round >= 50; };
    for (int seat = 0; seat < 6; ++seat) {
      Cast::Car& witness = street.add(direction_of(60 * static_cast<float>(seat)) * 16);
      witness.thinned = true;
      witness.tamper = [&street, seat](std::vector<Cast::Thing>& seen) {
        if (street.round % 10 != seat * 3 % 10) seen.clear();
      };
      witness.is_heard = [&street, seat] { return street.round < 50 || (street.round + 5 * seat) % 30 >= 5; };
    }
    street.play(11s);
    street.invent(ObjectClass::kPedestrian, liars);
    street.play(3s);
    return street.caught_all();
  };
  ASSERT_TRUE(are_caught(1));
  const bool caught = are_caught(3);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(caught), "caught");
}

}  // namespace
}  // namespace harborline::region
