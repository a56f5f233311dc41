#include <gtest/gtest.h>

#include "tests/fusion/junction.h"

namespace harborline::fusion {
namespace {

class Companions : public testing::Test, protected Junction {};

TEST_F(Companions, WhomFourListByIdStayTwoThoughAFifthSeesOnlyOne) {
  const Vec2 beside = kEmptyPlace + Vec2{0.5F, 0};
  things.push_back({ObjectClass::kPedestrian, kEmptyPlace});
  things.push_back({ObjectClass::kPedestrian, beside});
  drivers["d"].place = {12, -20};
  for (auto& [name, driver] : drivers) {
    driver.tamper = [](Report& report, int) {
      for (std::uint32_t id = 0; id < report.objects.size(); ++id) report.objects[id].id = id + 1;
    };
  }
  liar().tamper = [&](Report& report, int) { hide(report, beside); };
  run(1s);
  for (int round = 0; round < 50; ++round) {
    run(100ms);
    ASSERT_EQ(objects_near(kEmptyPlace, 2).size(), 2) << round;
  }
}

}  // namespace
}  // namespace harborline::fusion
