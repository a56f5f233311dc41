// Everyone falls silent just before a liar would be caught.
#include <gtest/gtest.h>

#include "tests/region/cast.h"

namespace harborline::region {
namespace {

// The parameters are for how many reports it lies, and for how many all are then silent.
class Silences : public testing::TestWithParam<std::tuple<int, int>>, protected Cast {};

TEST_P(Silences, AnInventorsFlagStillNamesTwoWitnesses) {
  cars = {{"liar", {-22, 0}}, {"a", {-42, 8}}, {"b", {-34, 24}}, {"c", {-12, -12}}};
  play(2s);
  cars[0].tamper = [](std::vector<Thing>& seen) { seen.push_back({ObjectClass::kPedestrian, {-20, 12}}); };
  play(std::get<0>(GetParam()) * 100ms);
  wait(std::get<1>(GetParam()) * 100ms);
  play(1s);
  ASSERT_EQ(sites[0].flags.size(), 1);
  EXPECT_GE(sites[0].flags[0].witnessed_by.size(), 2);
}

INSTANTIATE_TEST_SUITE_P(Spans, Silences,
                         testing::Combine(testing::Values(20, 22), testing::Values(10, 13, 14)));

}  // namespace
}  // namespace harborline::region
