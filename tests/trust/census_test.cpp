#include "trust/census.h"

#include <gtest/gtest.h>

namespace harborline::trust {
namespace {

constexpr MakeId kAcme{7};

// Each of these groups has had ghosts at this rate for a minute.
void hear(Census& census, std::uint64_t first_group, std::uint64_t groups, float rate, MakeId make = kAcme) {
  Tallies tallies{};
  tallies[kLongGhosts] = {rate * 60, 60};
  for (std::uint64_t group = first_group; group < first_group + groups; ++group)
    census.note({.group = GroupId{group}, .make = make}, tallies);
  for (int round = 0; round < 5; ++round) census.end_round();
}

float ghost_rate(const Census& census, Dossier& dossier, MakeId make = kAcme) {
  return census.rates_for({.make = make}, built_in_model(), dossier)[kLongGhosts];
}

TEST(Census, LearnsFromManyGroupsOfOneMakeAndLeavesOtherMakesAlone) {
  Census census;
  hear(census, 0, 8, 0.5F);
  Dossier dossier;
  Dossier other;
  EXPECT_NEAR(ghost_rate(census, dossier), 0.5, 0.06);
  EXPECT_EQ(ghost_rate(census, other, kDefaultMake), built_in_model().usual[kLongGhosts]);
  EXPECT_NEAR(ghost_rate(Census{}, dossier), 0.5, 0.06)
      << "a new leader, or an empty street, forgets nothing";
}

TEST(Census, LearnsNothingFromTwoGroupsAndIsNeverHarsherThanTheModel) {
  for (const std::uint64_t honest : {0, 2, 3, 30}) {
    Census census;
    hear(census, 0, honest, 0);
    hear(census, 100, 2, 50);
    Dossier dossier;
    EXPECT_EQ(ghost_rate(census, dossier), built_in_model().least[kLongGhosts]) << honest;
  }
}

}  // namespace
}  // namespace harborline::trust
