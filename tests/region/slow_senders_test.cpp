// What only a slow or thinned sender sees is in every scene that is not marked.
#include <gtest/gtest.h>

#include "base/codec.h"
#include "region/keys.h"
#include "tests/region/cast.h"

namespace harborline::region {
namespace {

// The sender is in the west. The parked car is in the scenes of both regions.
constexpr Vec2 kParked{10, 6};

// The parameter says whether the sender is thinned, or else slow.
class SlowSender : public testing::TestWithParam<bool>, protected Cast {
 protected:
  SlowSender() {
    cars = {{"sender", {-20, 0}}, {"west", {-300, 0}}, {"east", {300, 0}}};
    things = {{ObjectClass::kCar, kParked}};
    cars[0].thinned = GetParam();
    cars[0].every = GetParam() ? 1 : 10;
    cars[0].tamper = [this](std::vector<Thing>& seen) {
      if (round % 10 != 0) seen.clear();
    };
  }

  // Plays on, and expects most of both regions' scenes to be unmarked, and those to be whole.
  void expect_whole_scenes() {
    for (Site& site : sites) site.scenes.clear();
    play(4s);
    for (const Site& site : sites) {
      std::size_t unmarked = 0;
      std::size_t lacking = 0;
      for (const SceneRecord& record : site.scenes) {
        unmarked += record.scene.truncated ? 0 : 1;
        lacking += record.scene.truncated || object_at(record, kParked) ? 0 : 1;
      }
      EXPECT_GT(2 * unmarked, site.scenes.size());
      EXPECT_EQ(lacking, 0U);
    }
  }
};

TEST_P(SlowSender, FromItsFirstReport) {
  play(100ms);
  expect_whole_scenes();
}

TEST_P(SlowSender, AfterEitherRegionChangesLeader) {
  play(4200ms);
  for (const std::size_t site : {0, 1}) {
    sites.at(site).region->stop_leading(true, now);
    fail_over(site);
    expect_whole_scenes();
  }
}

TEST_P(SlowSender, AfterTwoTakeoversInARow) {
  play(4100ms);
  fail_over(0);
  play(200ms);
  fail_over(0);
  expect_whole_scenes();
}

TEST_P(SlowSender, AfterAPowerCut) {
  play(4200ms);
  cut_power(0);
  expect_whole_scenes();
}

// A backup has no round, and every dossier in it is parked.
TEST_P(SlowSender, AfterARestore) {
  play(4200ms);
  for (const std::size_t site : {0, 1}) {
    sites.at(site).committed = {{kFormatKey, encode(kFormat)}};
    vouch(site);
  }
  expect_whole_scenes();
}

TEST_P(SlowSender, AfterAVouchForACopyFromBeforeItCame) {
  const Car sender = cars[0];
  cars.erase(cars.begin());
  play(2s);
  const std::array old{sites[0].committed, sites[1].committed};
  cars.insert(cars.begin(), sender);
  play(2200ms);
  for (const std::size_t site : {0, 1}) {
    sites.at(site).committed = old.at(site);
    vouch(site);
  }
  expect_whole_scenes();
}

TEST_P(SlowSender, AfterACutThatLostItsView) {
  play(4s);
  cut();
  play(200ms);
  cut(false);
  play(100ms);
  expect_whole_scenes();
}

TEST_P(SlowSender, AfterAFollowerHasAnsweredItAlone) {
  play(4s);
  const Car sender = cars[0];
  cars.erase(cars.begin());
  for (int turn = 0; turn < 31; ++turn, play(100ms)) sites[0].region->note_rival(now.mono);
  cars.insert(cars.begin(), sender);
  expect_whole_scenes();
}

TEST_P(SlowSender, ThoughItsRateChanges) {
  cars[0].tamper = nullptr;
  play(2s);
  for (int turn = 0; turn < 3; ++turn) {
    cars[0].every = 1;
    play(300ms);
    cars[0].every = 10;
    play(700ms);
    for (const Site& site : sites) EXPECT_TRUE(object_at(site.scenes.back(), kParked));
  }
}

TEST_P(SlowSender, WhatItSawGoesOnceItHasStopped) {
  play(4100ms);
  cars.erase(cars.begin());
  play(1500ms);
  for (const Site& site : sites) EXPECT_FALSE(object_at(site.scenes.back(), kParked));
}

TEST(ThinnedSender, IsAwaitedThoughNoCommitHasItsFirstReport) {
  Cast street;
  street.cars = {{"west", {-300, 0}}};
  street.things = {{ObjectClass::kCar, {-100, 6}}};
  street.play(2s);
  street.sites[0].stalled = true;
  street.cars.push_back({.name = "sender", .place = {-120, 0}, .thinned = true, .tamper = [&](auto& seen) {
                           if (street.round % 10 != 0) seen.clear();
                         }});
  street.play(100ms);
  street.fail_over(0);
  street.sites[0].scenes.clear();
  street.play(2s);
  for (const SceneRecord& record : street.sites[0].scenes)
    EXPECT_TRUE(record.scene.truncated || Cast::object_at(record, street.things[0].place));
  EXPECT_FALSE(street.sites[0].scenes.back().scene.truncated);
}

INSTANTIATE_TEST_SUITE_P(OrThinned, SlowSender, testing::Bool());

}  // namespace
}  // namespace harborline::region
