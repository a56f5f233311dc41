#include "judge/census.h"

#include <gtest/gtest.h>

#include "tests/judge/bench.h"

namespace harborline::judge {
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
  const MakeRates found = census.rates_for({.make = make}, built_in_model(), dossier);
  dossier.make_rates = found.learnt;
  return found.rates[kLongGhosts];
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

TEST(Census, AFifthOfAMakeTeachesLittleWhateverItShows) {
  for (const std::uint64_t fifth : {3, 20, 100}) {
    Census census;
    hear(census, 0, 4 * fifth, 0.01F);
    hear(census, 1000, fifth, 50);
    Dossier dossier;
    EXPECT_LT(ghost_rate(census, dossier), 0.02) << fifth;
  }
}

TEST(Census, AVehicleHasNoVoiceInTheRatesThatJudgeIt) {
  const auto rate_for_a_vehicle_that_misses = [](float share) {
    Census census;
    const auto note = [&](std::uint64_t vehicle, float missed) {
      Tallies tallies{};
      tallies[kMissOpen] = {100 * missed, 100};
      census.note({VehicleId{vehicle}, GroupId{vehicle}}, tallies);
    };
    for (std::uint64_t other = 1; other <= 6; ++other) note(other, 0.02F * static_cast<float>(other));
    note(0, share);
    for (int round = 0; round < 10; ++round) census.end_round();
    Dossier dossier;
    return census.rates_for({VehicleId{0}, GroupId{0}}, built_in_model(), dossier).rates[kMissOpen];
  };
  for (const float share : {0.07F, 1.0F})
    EXPECT_FLOAT_EQ(rate_for_a_vehicle_that_misses(share), rate_for_a_vehicle_that_misses(0));
}

TEST(Census, LetsThreeGroupsRaiseARateButNotLowerIt) {
  Census census;
  hear(census, 1, 3, 0.5F);
  Dossier dossier;
  EXPECT_NEAR(ghost_rate(census, dossier), 0.5, 0.06);
  Tallies tallies{};
  tallies[kMissInPart] = {0, 100};
  for (std::uint64_t group = 1; group <= 3; ++group)
    census.note({.group = GroupId{group}, .make = kAcme}, tallies);
  for (int round = 0; round < 5; ++round) census.end_round();
  EXPECT_EQ(census.rates_for({.make = kAcme}, built_in_model(), dossier).rates[kMissInPart],
            built_in_model().usual[kMissInPart]);
}

class SampleCounter : public Observer {
 public:
  explicit SampleCounter(int& reports) : reports_(reports) {}
  void sample(const Examination& /*examination*/, const Look& /*look*/, const sight::View& /*view*/,
              const sight::CloseView* /*close*/) override {}
  void judged(const Examination& /*examination*/, const Scales& /*scales*/, const Dossier& dossier) override {
    reports_ += dossier.unsampled_s == 0 ? 1 : 0;
  }

 private:
  int& reports_;
};

TEST(Census, CalibrationSamplesAsOftenAsTheServiceDoes) {
  Bench live;
  int observed = 0;
  int sampled = 0;
  Court observing(live.city, live.model, std::make_unique<SampleCounter>(observed));
  Dossier dossier;
  for (int report = 0; report < 600; ++report) {
    live.judge_one({}, kReportS);
    sampled += live.dossier.unsampled_s == 0 ? 1 : 0;
    std::vector<Look> looks;
    looks.reserve(live.cars);
    for (std::uint32_t car = 0; car < live.cars; ++car) looks.push_back(Bench::parked(car));
    Recollection none;
    observing.try_report({live.sender, {}, {}, {1, 0}, kReportS, live.fit, looks}, kNoOthers, none, dossier);
  }
  EXPECT_EQ(observed, sampled);
}

TEST(Tallies, AreFedWhereOnlyThreeVehiclesMeet) {
  Look person = agreed(ObjectClass::kPedestrian, {0, 12}, 100);
  person.others = {2, 2, 2, 0, 1.8F};
  Bench bench;
  bench.play(3, {person});
  EXPECT_GT(bench.dossier.tallies[kMissOpenSmall].samples, 0);
}

}  // namespace
}  // namespace harborline::judge
