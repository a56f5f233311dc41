// False accounts that are not caught, though no fault is in the way.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "tests/fusion/junction.h"

namespace harborline::fusion {
namespace {

bool is_caught_for_shrinking(float Size::*side) {
  Junction junction;
  junction.run(4s);
  junction.liar().tamper = [&](Report& report, int) {
    junction.at(report, Junction::kTruck).size.*side *= 0.3F;
  };
  return junction.time_to_catch(10s).has_value();
}

// Expected to fail: journal/bugs/KV5-two-vehicles-frame-ten-by-a-size.md.
TEST(OpenLies, AFalseHeightAloneIsCaught) {
  ASSERT_TRUE(is_caught_for_shrinking(&Size::length));
  const bool caught = is_caught_for_shrinking(&Size::height);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(caught), "caught");
}

bool is_caught_with_an_accomplice(bool joins_in) {
  Junction junction;
  junction.run(1s);
  junction.drivers["d"].place = {4, -32};
  const auto invent = [&](const std::string& name) {
    junction.drivers.at(name).tamper = [&junction, name](Report& report, int) {
      report.objects.push_back(junction.phantom(Junction::kEmptyPlace, name));
    };
  };
  invent("liar");
  if (joins_in) invent("a");
  return junction.time_to_catch().value_or(1h) <= 3s;
}

// Expected to fail: journal/bugs/NA7-outnumbered-colluders-go-free.md.
TEST(OpenLies, AnAccompliceHasNoVetoThoughNoRealPersonIsAsFarOff) {
  ASSERT_TRUE(is_caught_with_an_accomplice(false));
  const bool caught = is_caught_with_an_accomplice(true);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(caught), "caught");
}

}  // namespace
}  // namespace harborline::fusion
