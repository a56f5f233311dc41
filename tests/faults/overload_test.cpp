// Behind a lossy radio, an overload leaves nothing behind it.
#include <gtest/gtest.h>

#include "tests/faults/long_road.h"

namespace harborline::faults {
namespace {

TEST(Overload, CostsVehiclesNoSparesOnceItIsOver) {
  constexpr Duration kUsualCost = 380us;
  LongRoad road(5);
  road.radio_delay = 25ms;
  road.radio_loss = 0.04;
  road.spacing_m = 5;
  road.costs = {.datagram = 8us, .report = kUsualCost};
  for (int car = 0; car < 200; ++car) road.add_car(0);
  road.world.run_for(5s);
  road.costs.report = 3 * kUsualCost;
  road.world.run_for(4s);
  road.costs.report = kUsualCost;
  road.world.run_for(2s);
  for (LongRoad::Car& car : road.cars) car.fresh = car.degraded = car.missed = 0;
  road.world.run_for(2s);
  int fresh = 0;
  int others = 0;
  for (const LongRoad::Car& car : road.cars) {
    fresh += car.fresh;
    others += car.degraded + car.missed;
  }
  EXPECT_GT(fresh, 200 * others);
}

}  // namespace
}  // namespace harborline::faults
