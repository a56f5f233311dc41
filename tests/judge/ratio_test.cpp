// The ratio in the judge: whom it weighs, what a dossier keeps for it, and how it explains a flag.
#include <gmock/gmock.h>

#include "judge/dossier.pb.h"
#include "ratio/model.h"
#include "schema/message.h"
#include "tests/judge/bench.h"

namespace harborline::judge {
namespace {

using testing::AllOf;
using testing::Contains;
using testing::Field;
using testing::Gt;

// A vehicle of a production-grade make, which has had a few ghosts of one report.
struct Ordinary : Bench {
  Ordinary() {
    dossier.make_rates[kSlips] = 0.1F;
    dossier.make_rates[kSmallGhosts] = 0.05F;
    dossier.make_rates[kLongSmallGhosts] = 0.002F;
    for (int ghost = 0; ghost < 20; ++ghost) {
      play(0.1, {phantom(direction_of(100 + 37 * static_cast<float>(ghost)) * 25)});
      play(1.4);
    }
  }

  // Of the first flag.
  std::vector<Factor> factors_against(const Look& lie) {
    std::vector looks{lie};
    for (std::uint32_t car = 0; car < cars; ++car) looks.push_back(parked(car));
    for (int report = 0; report < 100; ++report) {
      const Verdict verdict = try_report({sender, {}, {}, {1, 0}, kReportS, fit, looks});
      if (!verdict.convictions.empty()) return verdict.convictions.front().factors;
    }
    return {};
  }
};

const Pair& longest_of(const Dossier& dossier) {
  return *std::ranges::max_element(dossier.pairs, {}, &Pair::length_s);
}

TEST(Ratio, ConvictsAnOrdinarySensorOfThePromisedLiesInTime) {
  EXPECT_LE(Ordinary().seconds_to_catch(always(hidden())), 3);
  Ordinary bench;
  EXPECT_LE(bench.seconds_to_catch(always(phantom())), 3);
  EXPECT_GE(longest_of(bench.dossier).run.odds, 1);
}

TEST(Ratio, ALapseOfASecondDoesNotConvict) {
  for (const Look& lapse : {hidden(), hidden(agreed(ObjectClass::kCar, {0, 20}, 100)), phantom()}) {
    const auto looks_at = [&](int report) { return std::vector{report < 10 ? lapse : truck()}; };
    EXPECT_EQ(Ordinary().seconds_to_catch(looks_at, 10), INFINITY);
  }
}

// The more ghosts its make has, the less one says. Some of these are only just above the bar.
TEST(Ratio, ADoubtfulPhantomIsConvictedInTheLastMomentsOfThePromise) {
  for (const auto& [thinned, ghost_s, promised_s] : {std::tuple(false, 2.5, 2.8), {true, 2.8, 3.2}}) {
    int doubtful = 0;
    for (int step = 0; step < 30; ++step) {
      Ordinary bench;
      bench.sender.thinned = thinned;
      bench.dossier.make_rates[kLongSmallGhosts] *= std::pow(1.15F, static_cast<float>(step));
      const double caught_s = bench.seconds_to_catch(always(phantom()), promised_s);
      const float odds = longest_of(bench.dossier).run.odds;
      if (odds < 1 || odds > 2.5F) continue;
      ++doubtful;
      EXPECT_GE(caught_s, ghost_s) << thinned << ' ' << step;
      EXPECT_LE(caught_s, promised_s) << thinned << ' ' << step;
    }
    EXPECT_GT(doubtful, 0) << thinned;
  }
}

TEST(Ratio, PutsOffThePlainRuleOnAPhantomVehicleOnlyFromWellUnderItsBar) {
  int doubtful = 0;
  for (const ObjectClass kind : {ObjectClass::kCyclist, ObjectClass::kCar, ObjectClass::kTruck}) {
    for (std::uint8_t deniers = 2; deniers <= 8; ++deniers) {
      Look lie = phantom();
      lie.claim = lie.reference = agreed(kind, lie.claim.position, 101).claim;
      lie.others = {.missed = deniers, .missed_weight = 0.9F * deniers, .miss_nats = 7.0F * deniers};
      lie.covering = deniers;
      Ordinary bench;
      const double caught_s = bench.seconds_to_catch(always(lie), 3);
      const float odds = longest_of(bench.dossier).run.odds;
      if (odds < 0.5F || odds >= 1) continue;
      ++doubtful;
      EXPECT_LE(caught_s, 3) << name_of(kind) << ' ' << +deniers;
    }
  }
  EXPECT_GT(doubtful, 0);
}

TEST(Ratio, WhatALiarSetsForFreeChangesNothingThatItWeighs) {
  const auto run_of = [](const Look& lie) {
    Ordinary bench;
    bench.play(1.5, {lie});
    const Pair& pair = longest_of(bench.dossier);
    EXPECT_GT(pair.run.odds, 0);
    return std::pair(pair.cues, std::bit_cast<std::array<char, sizeof pair.run>>(pair.run));
  };
  Look dressed = phantom();
  dressed.confidence = 0.05F;
  dressed.claim.velocity = {0.1F, 0};
  dressed.claim.axis = {0, 1};
  dressed.claim.size = {0.9F, 0.9F, 1.2F};
  EXPECT_EQ(run_of(dressed), run_of(phantom()));
}

TEST(Ratio, IsSlowerWhereTheMakesGhostsLast) {
  Ordinary bench;
  Rates& make = bench.dossier.make_rates;
  std::tie(make[kSmallGhosts], make[kLongSmallGhosts], make[kLongGhosts]) = std::tuple(0.3F, 0.3F, 0.2F);
  bench.dossier.tallies[kLongSmallGhosts].sum = bench.dossier.tallies[kLongGhosts].sum = 6;
  EXPECT_GT(bench.seconds_to_catch(always(phantom())), 4);
}

// Its own record is too short to show a slip, as a slow or thinned sender's is for long.
TEST(Ratio, WeighsACleanVehicleOfAMakeThatSlipsUnlessItIsSharp) {
  const auto errs = [](float depth_variance_m2) {
    Tallies own{};
    own[kSlips] = {0, 20};
    own[kDepthVariance] = {20 * depth_variance_m2, 20};
    Rates make{};
    make[kSlips] = make[kLongSmallGhosts] = 0.1F;
    return is_apt_to_err(make, true, own);
  };
  EXPECT_TRUE(errs(0.1F));
  EXPECT_FALSE(errs(0.001F));
}

TEST(Ratio, AFlagNamesTheFeaturesThatWeighedMost) {
  const std::vector<Factor> factors = Ordinary().factors_against(phantom());
  ASSERT_EQ(factors.size(), 4);
  EXPECT_TRUE(std::ranges::is_sorted(factors, std::greater{}, &Factor::nats));
  EXPECT_GT(factors.back().nats, 0);
  for (const Factor& factor : factors)
    EXPECT_THAT(ratio::traits_of(Lie::kPhantom), Contains(Field(&FeatureTraits::name, factor.name)));
}

TEST(Ratio, AFlagOfThePlainRuleSaysSo) {
  Ordinary exact;
  exact.dossier = {};
  EXPECT_THAT(exact.factors_against(phantom()),
              Contains(AllOf(Field(&Factor::name, "plain_strength"), Field(&Factor::value, Gt(1)))));
}

TEST(Ratio, AFeaturesShareIsWhatItsSplitsAdd) {
  Forest forest(1);
  forest[0].features[0] = 2;
  forest[0].thresholds[0] = 5;
  std::fill(forest[0].leaves.begin() + 16, forest[0].leaves.end(), 3);
  EXPECT_EQ(shares_of(forest, std::array{0.0F, 0.0F, 6.0F}), (Shares{0, 0, 1.5F}));
  EXPECT_EQ(shares_of(forest, std::array{0.0F, 0.0F, 4.0F}), (Shares{0, 0, -1.5F}));
}

TEST(StoredRun, IsReadBackExactly) {
  Ordinary bench;
  bench.play(1.5, {phantom()});
  const ratio::Run run = longest_of(bench.dossier).run;
  ASSERT_GT(run.odds, 0);
  const ratio::Run read = longest_of(read_dossier(stored(bench.dossier)).value()).run;
  using Raw = std::array<char, sizeof run>;
  EXPECT_EQ(std::bit_cast<Raw>(read), std::bit_cast<Raw>(run));
}

// 0.7.0 goes on with the pairs, and keeps the field that it does not know as it was.
TEST(StoredRun, CountsForNothingOnceAnEarlierReleaseHasChangedItsPair) {
  const auto message_of = [](const Dossier& dossier) {
    return schema::parse<pb::Dossier>(ByteView(stored(dossier)).subspan(2)).value();
  };
  Ordinary bench;
  bench.play(1.5, {phantom()});
  const pb::Dossier before = message_of(bench.dossier);
  bench.play(0.5, {phantom()});
  pb::Dossier after = message_of(bench.dossier);
  *after.mutable_runs() = before.runs();
  Bytes bytes{0x80, 0x00};
  std::ranges::copy(schema::serialize(after), std::back_inserter(bytes));
  bench.dossier = read_dossier(bytes).value();

  EXPECT_EQ(longest_of(bench.dossier).run.odds, 0);
  EXPECT_LE(bench.seconds_to_catch(always(phantom())), 1);
}

TEST(StoredRun, LeavesAFullDossierUnderTwoKilobytes) {
  Ordinary bench;
  std::vector<Look> looks;
  looks.reserve(2 * kMaxPairs);
  for (std::uint32_t turn = 0; turn < 2 * kMaxPairs; ++turn) {
    looks.push_back(
        hidden(agreed(ObjectClass::kCar, direction_of(15 * static_cast<float>(turn)) * 25, 200 + turn)));
  }
  bench.play(1.5, looks);
  ASSERT_EQ(bench.dossier.pairs.size(), kMaxPairs);
  EXPECT_LT(stored(bench.dossier).size(), 2048);
}

}  // namespace
}  // namespace harborline::judge
