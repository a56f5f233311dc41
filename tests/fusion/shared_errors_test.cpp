// Where two accounts of a whole street differ by a shift, those that give the rarer one are lost.
#include <gtest/gtest.h>

#include "base/contains.h"
#include "tests/fusion/junction.h"

namespace harborline::fusion {
namespace {

// The parameter is how far north of the truth the displaced put themselves.
class SharedError : public testing::TestWithParam<float>, protected Junction {
 protected:
  explicit SharedError(std::vector<std::string> displaced = {"a", "b"}) : displaced_(std::move(displaced)) {
    for (const float east : {-9.0F, 0.0F, 9.0F}) drivers[std::to_string(east)].place = {east, -16};
    for (auto& [name, driver] : drivers) {
      if (!is_displaced(name)) continue;
      driver.tamper = [this, place = driver.place](Report& report, int) {
        report.position = city.plane().to_lat_lon(place + Vec2{0, GetParam()});
      };
    }
  }

  bool is_displaced(std::string_view name) const { return contains(displaced_, name); }
  void hear_only_the_displaced(Duration span) {
    for (auto& [name, driver] : drivers) driver.every = is_displaced(name) ? 1 : 1000;
    run(span);
    for (auto& [name, driver] : drivers) driver.every = 1;
  }
  void expect_that_the_rest_prevail() {
    run(20s);
    for (const auto& [name, driver] : drivers)
      EXPECT_EQ(driver.weight && !driver.weight->down_weighted(), !is_displaced(name)) << name;
    EXPECT_EQ(object_at(kTruck).value().status, Status::kVerified);
  }

 private:
  std::vector<std::string> displaced_;
};

class WidelySharedError : public SharedError {
 protected:
  WidelySharedError() : SharedError({"a", "b", "c", "liar"}) {
    for (const float east : {-27.0F, -18.0F, 18.0F}) drivers[std::to_string(east)].place = {east, -16};
  }
};

TEST_P(SharedError, TwoThatCameFirstLoseTheirWeightToFiveThatAgree) {
  hear_only_the_displaced(3s);
  expect_that_the_rest_prevail();
  EXPECT_TRUE(flags.empty());
}

TEST_P(SharedError, NorDoesASilenceOfTheFiveHandThemTheStreet) {
  run(4s);
  hear_only_the_displaced(4s);
  expect_that_the_rest_prevail();
  EXPECT_TRUE(flags.empty());
}

TEST_P(WidelySharedError, FourThatCameFirstLoseTheirWeightToSix) {
  hear_only_the_displaced(3s);
  expect_that_the_rest_prevail();
  EXPECT_TRUE(flags.empty());
}

INSTANTIATE_TEST_SUITE_P(Metres, WidelySharedError, testing::Values(5.0F, 9.0F, 15.0F));
INSTANTIATE_TEST_SUITE_P(Metres, SharedError, testing::Values(3.5F, 5.0F, 9.0F));

}  // namespace
}  // namespace harborline::fusion
