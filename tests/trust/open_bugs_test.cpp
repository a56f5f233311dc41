// Bugs of the README's known issues. Each test passes only for as long as its inner check fails.
#include <gtest/gtest-spi.h>

#include "tests/trust/bench.h"

namespace harborline::trust {
namespace {

class SampleCounter : public Observer {
 public:
  explicit SampleCounter(int& reports) : reports_(reports) {}
  void sample(const Examination& /*examination*/, const Look& /*look*/,
              const sight::View& /*view*/) override {}
  void judged(const Examination& /*examination*/, const Scales& /*scales*/, const Dossier& dossier) override {
    reports_ += dossier.unsampled_s == 0 ? 1 : 0;
  }

 private:
  int& reports_;
};

// G4.
TEST(OpenBugs, CalibrationSamplesAsOftenAsTheServiceDoes) {
  Bench live;
  int observed = 0;
  int sampled = 0;
  Judge observing(live.city, live.model, std::make_unique<SampleCounter>(observed));
  Dossier dossier;
  for (int report = 0; report < 600; ++report) {
    live.judge_one({}, kReportS);
    sampled += live.dossier.unsampled_s == 0 ? 1 : 0;
    std::vector<Look> looks{truck()};
    observing.judge({live.sender, {}, {}, {1, 0}, kReportS, live.fit, looks}, dossier);
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(observed, 2 * sampled), "observed");
}

// G5.
TEST(OpenBugs, AVehicleHasNoVoiceInTheRatesThatJudgeIt) {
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
    return census.rates_for({VehicleId{0}, GroupId{0}}, built_in_model(), dossier)[kMissOpen];
  };
  const float if_it_misses_all = rate_for_a_vehicle_that_misses(1);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(if_it_misses_all, rate_for_a_vehicle_that_misses(0)), "if_it_misses_all");
}

}  // namespace
}  // namespace harborline::trust
