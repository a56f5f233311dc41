// Stalls so long that some reports come too late, and senders so slow that their trust changes between
// reports.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <random>
#include <set>

#include "tests/region/cast.h"

namespace harborline::region {
namespace {

constexpr Vec2 kPlace{0, 12};

class LongStalls : public Cast {
 public:
  explicit LongStalls(float witnesses_side) {
    cars = {{"liar", {-12, 0}},
            {"a", {22 * witnesses_side, 8}},
            {"b", {14 * witnesses_side, 24}},
            {"c", {12 * witnesses_side, -12}}};
    things = {{ObjectClass::kTruck, kPlace}};
  }

  void hide() {
    std::ranges::find(cars, "liar", &Car::name)->tamper = [](std::vector<Thing>& seen) {
      seen.erase(seen.begin());
    };
    lying_since_ = now.wall;
  }

  // The tenths of a second in which a scene gave weight to the liar and to two witnesses.
  std::size_t tenths_believed() const {
    std::set<std::int64_t> tenths;
    for (const Site& site : sites) {
      for (const SceneRecord& record : site.scenes) {
        std::set<VehicleId> weighed;
        for (const Contributor& one : record.vehicles) {
          if (one.stamp && !one.stamp->down_weighted()) weighed.insert(one.vehicle);
        }
        if (record.scene.time >= lying_since_ && weighed.contains(vehicle_id("liar")) && weighed.size() >= 3)
          tenths.insert((record.scene.time - lying_since_) / 100ms);
      }
    }
    return tenths.size();
  }

  // The longest for which a scene showed a version of the liar's trust after any had shown a later one.
  Duration longest_use_of_a_replaced_version() const {
    std::vector<std::pair<WallTime, std::uint64_t>> uses;
    for (const Site& site : sites) {
      for (const SceneRecord& record : site.scenes) {
        for (const Contributor& one : record.vehicles) {
          if (one.vehicle == vehicle_id("liar") && one.stamp)
            uses.emplace_back(record.scene.time, one.stamp->version);
        }
      }
    }
    Duration longest{};
    for (const auto& [time, version] : uses) {
      for (const auto& [earlier, other] : uses) {
        if (other > version) longest = std::max(longest, time - earlier);
      }
    }
    return longest;
  }

 private:
  WallTime lying_since_;
};

TEST(LongStalls, AHiderIsBelievedForThreeSecondsAtMostWhateverTheirLengths) {
  for (std::uint32_t seed = 0; seed < 60; ++seed) {
    std::mt19937 random(seed);
    LongStalls street(seed % 2 == 0 ? -1 : 1);
    const auto stall = [&] { street.play_held_up(100ms * (2 + random() % (seed % 3 == 0 ? 6 : 24))); };
    street.play(4s);
    stall();
    street.hide();
    for (std::uint32_t left = 1 + random() % 6; left > 0; --left) stall();
    street.play(4s);
    ASSERT_TRUE(street.sites[0].stamp_of("liar").value().down_weighted()) << seed;
    EXPECT_LE(street.tenths_believed(), 30) << seed;
    EXPECT_LT(street.longest_use_of_a_replaced_version(), 300ms) << seed;
  }
}

TEST(LongStalls, AHiderGainsNothingByItsPlaceInTheBunch) {
  for (const Duration stall : {300ms, 400ms, 600ms, 1000ms, 1400ms, 2000ms}) {
    for (const std::size_t place : {0, 1, 3}) {
      LongStalls street(-1);
      std::swap(street.cars[0], street.cars[place]);
      street.play(4s);
      street.play_held_up(stall);
      street.hide();
      for (Duration played{}; played < 5s; played += stall) street.play_held_up(stall);
      street.play(4s);
      EXPECT_LE(street.tenths_believed(), 25) << stall / 1ms << " ms, in place " << place;
    }
  }
}

// Expected to fail: Z6.
TEST(LongStalls, NorByWitnessesThatAreAllInTheNextRegion) {
  const auto tenths_believed = [](float witnesses_side) {
    LongStalls street(witnesses_side);
    street.play(4s);
    street.play_held_up(2s);
    street.hide();
    for (int stall = 0; stall < 6; ++stall) street.play_held_up(2s);
    street.play(4s);
    EXPECT_TRUE(street.sites[0].stamp_of("liar").value().down_weighted());
    return street.tenths_believed();
  };
  ASSERT_LE(tenths_believed(-1), 30);
  const std::size_t tenths = tenths_believed(1);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(tenths, 30), "tenths");
}

bool flickering_person_raises_a_flag(float witnesses_side, std::uint32_t seed) {
  std::mt19937 random(seed);
  LongStalls street(witnesses_side);
  street.play(4s);
  for (int turn = 0; turn < 30; ++turn) {
    street.things.assign(random() % 2, {ObjectClass::kPedestrian, kPlace});
    street.play_held_up(100ms * (2 + random() % 24));
  }
  street.play(1s);
  return !street.sites[0].flags.empty() || !street.sites[1].flags.empty();
}

TEST(LongStalls, PeopleWhoComeAndGoInThemAreHeldAgainstNobody) {
  for (std::uint32_t seed = 0; seed < 20; ++seed)
    EXPECT_FALSE(flickering_person_raises_a_flag(-1, seed)) << seed;
}

TEST(LongStalls, NorAreTheyIfEveryWitnessIsInTheNextRegion) {
  for (std::uint32_t seed = 0; seed < 20; ++seed)
    EXPECT_FALSE(flickering_person_raises_a_flag(1, seed)) << seed;
}

TEST(LongStalls, ASlowSendersOwnRegionShowsItsNewTrustNoLaterThanTheNext) {
  LongStalls street(1);
  street.cars[0].every = 10;
  street.play(5s);
  street.hide();
  street.play(6s);
  ASSERT_GE(street.sites[0].stamp_of("liar").value().version, 2);
  EXPECT_LT(street.longest_use_of_a_replaced_version(), 300ms);
}

}  // namespace
}  // namespace harborline::region
