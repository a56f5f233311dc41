#include "base/batch.h"

#include <gtest/gtest.h>

#include "base/masks.h"

namespace harborline {
namespace {

struct Reading {
  float value;
  int valid;
};

struct Sums {
  float count, values;
};

TEST(Batch, MapsEachLaneAloneAndSumsThemAll) {
  Batch<Reading> readings;
  for (int lane = 0; lane < 11; ++lane) readings.set(lane, {static_cast<float>(lane) - 3, lane % 2});
  Batch<Sums> terms;
  terms.map(readings, [](Reading reading) {
    const Mask valid = mask_if(reading.valid != 0);
    return Sums{choose(valid, 1.0F, 0.0F), choose(valid, reading.value, 0.0F)};
  });
  EXPECT_EQ(terms[1].values, -2);
  EXPECT_EQ(terms[2].values, 0);

  Batch<Sums> sums;
  sums.add(terms);
  sums.add(terms);
  EXPECT_EQ(sums.total().count, 2 * 5);
  EXPECT_EQ(sums.total().values, 2 * (-2 + 0 + 2 + 4 + 6));
}

}  // namespace
}  // namespace harborline
