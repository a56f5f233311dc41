// A dossier that may be old earns its weight again, and never more than the one that was lost would have had.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "region/keys.h"
#include "tests/region/street.h"

namespace harborline::region {
namespace {

constexpr std::array kNames{"liar", "a", "b", "c"};

float trust_of(const Street& street, std::string_view name) {
  return street.sites[0].stamp_of(name).value_or(Stamp{}).trust;
}

struct Record {
  const char* name;
  std::function<void(judge::Dossier&)> worsen;
  Duration hides_every{};  // For a moment, which is too short for a flag.
};

// One street has no fault. The other loses the dossier with what was held against the liar, and is vouched
// for.
class TwinTest : public testing::TestWithParam<Record> {
 protected:
  TwinTest() {
    for (Street* street : {&sound, &vouched}) street->gather(-250, 10s);
    Bytes& stored = sound.sites[0].committed.at(synced_dossier_key(vehicle_id("liar")));
    judge::Dossier dossier = judge::read_dossier(stored).value();
    GetParam().worsen(dossier);
    ++dossier.version;
    stored = judge::stored(dossier);
    sound.fail_over(0);
    vouched.vouch(0);
  }

  Street sound;
  Street vouched;
};

TEST_P(TwinTest, NoVehicleOnProbationIsEverAboveItsTwin) {
  for (Duration since{}; since < 150s; since += kRound) {
    const Duration every = GetParam().hides_every;
    for (Street* street : {&sound, &vouched})
      street->gather(-250, kRound, every > 0s && since % every >= every - 500ms);
    if (since < 500ms) continue;  // The twin's new leader has yet to give weight.
    for (const char* name : kNames)
      ASSERT_LE(trust_of(vouched, name), trust_of(sound, name)) << name << since / 1ms;
  }
  for (const char* honest : {"a", "b", "c"}) EXPECT_GE(trust_of(vouched, honest), 0.7F);
}

void spoil_broad(judge::Dossier& dossier) {
  dossier.broad = {.disagreed = judge::kBroadMemory};
  dossier.trust = 0;
}

void fill_slow_sum(judge::Dossier& dossier) {
  dossier.slow_sum = 0.98F;
  dossier.trust = 0.5F;
}

void part_fill_slow_sum(judge::Dossier& dossier) {
  dossier.slow_sum = 0.65F;
  dossier.trust = 0.6F;
}

INSTANTIATE_TEST_SUITE_P(LostRecords, TwinTest,
                         testing::Values(Record{"WorstBroad", spoil_broad},
                                         Record{"FullSlowSum", fill_slow_sum},
                                         Record{"GradedFall", part_fill_slow_sum},
                                         Record{"GoesOnLying", part_fill_slow_sum, 20s}),
                         [](const auto& each) { return each.param.name; });

// The same, but the other street has the row that the lost dossier's holder had shared.
class NearlyFlaggedTwinTest : public TwinTest {
 protected:
  NearlyFlaggedTwinTest() {
    for (Street* street : {&sound, &vouched}) street->gather(-250, 500ms);
    pass_rows();
  }

  void pass_rows() {
    vouched.sites[0].share(sound.sites[0].rows().read(std::mem_fn(&record::RowTable::all)));
  }
  void lapse() {
    for (Street* street : {&sound, &vouched}) {
      street->gather(-250, 9s);
      street->gather(-250, 1s, true);
      street->gather(-250, 1s);
    }
  }
};

TEST_P(NearlyFlaggedTwinTest, ALiarOnProbationHasNoWeightOnceItsTwinIsFlagged) {
  const Duration every = GetParam().hides_every;
  int rounds_of_weight = 0;
  for (Duration since{}; since < 40s; since += kRound) {
    for (Street* street : {&sound, &vouched}) street->gather(-250, kRound, since % every >= every - 1s);
    rounds_of_weight += !sound.sites[0].flags.empty() && trust_of(vouched, "liar") >= kDownWeightedBelow;
  }
  ASSERT_EQ(sound.sites[0].flags.size(), 1U);
  for (const char* honest : {"a", "b", "c"}) ASSERT_GE(trust_of(vouched, honest), kDownWeightedBelow);
  EXPECT_EQ(rounds_of_weight, 0);
}

TEST_P(NearlyFlaggedTwinTest, OneThatStopsIsNotAccusedAndHasWeightNoSoonerThanItsTwin) {
  lapse();
  ASSERT_EQ(sound.sites[0].flags.size(), 1U);
  vouched.fail_over(0);
  for (Duration since{}; trust_of(sound, "liar") < 0.7F; since += 1s) {
    ASSERT_LT(since, 30min) << "the twin never works its flag off";
    for (Street* street : {&sound, &vouched}) {
      street->sites[0].scenes.clear();
      street->gather(-250, 1s);
    }
    const std::optional<Stamp> shown = vouched.sites[0].stamp_of("liar");
    ASSERT_FALSE(shown && shown->down_weighted()) << since / 1s;
    ASSERT_LE(trust_of(vouched, "liar"), trust_of(sound, "liar")) << since / 1s;
  }
  EXPECT_GE(trust_of(vouched, "liar"), kDownWeightedBelow);
  EXPECT_TRUE(vouched.sites[0].flags.empty());
  EXPECT_EQ(vouched.sites[0].rows().find(vehicle_id("liar")).suspicion().lapses, record::Lapses::kFew);
}

TEST_P(NearlyFlaggedTwinTest, ASecondLossDoesNotEndTheDebt) {
  const State before = vouched.sites[0].committed;
  lapse();
  vouched.sites[0].committed = before;
  vouched.vouch(0);
  vouched.gather(-250, 60s);
  EXPECT_GE(trust_of(vouched, "a"), kDownWeightedBelow);
  EXPECT_FALSE(vouched.sites[0].stamp_of("liar"));
}

INSTANTIATE_TEST_SUITE_P(LostRecords, NearlyFlaggedTwinTest,
                         testing::Values(Record{"HidesInBursts", fill_slow_sum, 10s}),
                         [](const auto& each) { return each.param.name; });

class RowLostTooTwinTest : public TwinTest {};

// Expected to fail: with no row, this is an honest vehicle's lapse. See journal/rows-and-probation.md.
TEST_P(RowLostTooTwinTest, ALiarOnProbationHasNoWeightOnceItsTwinIsFlagged) {
  const Duration every = GetParam().hides_every;
  int rounds_of_weight = 0;
  for (Duration since{}; since < 40s; since += kRound) {
    for (Street* street : {&sound, &vouched}) street->gather(-250, kRound, since % every >= every - 1s);
    rounds_of_weight += !sound.sites[0].flags.empty() && trust_of(vouched, "liar") >= kDownWeightedBelow;
  }
  ASSERT_EQ(sound.sites[0].flags.size(), 1U);
  for (const char* honest : {"a", "b", "c"}) ASSERT_GE(trust_of(vouched, honest), kDownWeightedBelow);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(rounds_of_weight, 0), "rounds_of_weight");
}

INSTANTIATE_TEST_SUITE_P(LostRecords, RowLostTooTwinTest,
                         testing::Values(Record{"HidesInBursts", fill_slow_sum, 10s}),
                         [](const auto& each) { return each.param.name; });

class ProbationTest : public testing::Test, protected Street {
 protected:
  ProbationTest() { gather(-250, 3s); }

  Site& west = sites[0];
};

TEST_F(ProbationTest, AWholeFleetBearsItselfOutInSecondsAndVerifiesNothingUntilThen) {
  const std::uint64_t version = west.stamp_of("a").value().version;
  vouch(0);
  gather(-250, 500ms);
  west.scenes.clear();
  gather(-250, 4s);
  for (const SceneRecord& scene : west.scenes) {
    for (const Contributor& one : scene.vehicles) ASSERT_EQ(one.cause(), Cause::kProbation);
    for (const SceneObject& object : scene.scene.objects) ASSERT_EQ(object.status, Status::kUnverified);
  }
  EXPECT_FALSE(west.region->is_down_weighted(vehicle_id("a"))) << "it keeps its vote on the time";
  gather(-250, 2s);
  for (const char* name : kNames) EXPECT_EQ(trust_of(*this, name), 0.5F);
  EXPECT_GT(west.stamp_of("a").value().version, version);
  EXPECT_TRUE(contains(west.scenes.back().scene.objects, Status::kVerified, &SceneObject::status));
  EXPECT_TRUE(west.flags.empty());
}

TEST_F(ProbationTest, AHiderAmongThemIsFlaggedWithinThreeSeconds) {
  vouch(0);
  gather(-250, 500ms);
  gather(-250, 3s, true);
  ASSERT_EQ(west.flags.size(), 1U);
  EXPECT_EQ(west.flags[0].vehicle, vehicle_id("liar"));
  EXPECT_EQ(west.stamp_of("liar").value().flags, 1U);
}

TEST_F(ProbationTest, OneWhoseRowTellsOfFewLapsesKeepsItsWeightThroughTwo) {
  vouch(0);
  gather(-250, 7s);
  for (int lapses = 0; lapses < 2; ++lapses) {
    gather(-250, 1s, true);
    gather(-250, 5s);
  }
  EXPECT_EQ(trust_of(*this, "liar"), 0.5F);
}

// Its first lapses are lost with its dossier, and were too few for its row to tell of.
TEST(Probation, ALiarInBurstsHasNoWeightOnceItsTwinIsFlaggedWheneverTheLossComes) {
  for (int lost = 1; lost <= 6; ++lost) {
    Street sound;
    Street vouched;
    for (Street* street : {&sound, &vouched}) street->gather(-250, 10s);
    const State before = vouched.sites[0].committed;
    for (int burst = 0; sound.sites[0].flags.empty(); ++burst) {
      ASSERT_LT(burst, 30);
      if (burst == lost) {
        vouched.sites[0].committed = before;
        vouched.vouch(0);
      }
      for (Street* street : {&sound, &vouched}) {
        street->gather(-250, 9s);
        street->gather(-250, 1s, true);
        street->gather(-250, 500ms);
      }
    }
    for (int second = 0; second < 20; ++second, vouched.gather(-250, 1s))
      ASSERT_LT(trust_of(vouched, "liar"), kDownWeightedBelow) << lost << " " << second;
  }
}

// What is left of RowLostTooTwinTest. To take the liar's weight when its twin is flagged, a holder would have
// to take that of every vehicle that lapses once on probation, and whose twin keeps it.
TEST(Probation, ALiarWhoseRowIsLostTooIsTheSameAsAVehicleThatLapsesOnce) {
  const auto lapse = [](Street& street) {
    street.gather(-250, 9s);
    street.gather(-250, 1s, true);
    street.gather(-250, 500ms);
  };
  Street counted;
  counted.gather(-250, 10s);
  int lapses = 0;
  for (; counted.sites[0].flags.empty(); ++lapses, lapse(counted)) ASSERT_LT(lapses, 30);

  std::array<Street, 2> vouched;
  for (const bool has_lied : {false, true}) {
    Street twin;
    Street& lost = vouched.at(has_lied ? 1 : 0);
    for (Street* street : {&twin, &lost}) street->gather(-250, 10s);
    const std::array before{lost.sites[0].committed, lost.sites[1].committed};
    for (int count = 1; count < lapses; ++count) {
      for (Street* street : {&twin, &lost}) has_lied ? lapse(*street) : street->gather(-250, 10500ms);
    }
    ASSERT_EQ(lost.sites[0].rows().find(vehicle_id("liar")).empty(), !has_lied);
    lost.lose_rows();
    for (const std::size_t site : {0, 1}) lost.sites.at(site).committed = before.at(site);
    for (const std::size_t site : {0, 1}) lost.vouch(site);
    for (Street* street : {&twin, &lost}) lapse(*street);
    EXPECT_EQ(trust_of(twin, "liar") < kDownWeightedBelow, has_lied);
  }
  EXPECT_EQ(vouched[0].sites[0].committed, vouched[1].sites[0].committed);

  // It still loses its weight after fewer lapses than a clean record allows.
  for (int count = 2; count < lapses; ++count) lapse(vouched[1]);
  EXPECT_LT(trust_of(vouched[1], "liar"), kDownWeightedBelow);
}

// So neither may have weight there, since a dossier that has fallen does not rise beside a stopped region.
TEST(Probation, AHolderThatHasLostAFallenDossierIsTheSameAsOneThatHasLostASoundOne) {
  Street sound;
  Street fallen;
  for (Street* street : {&sound, &fallen}) {
    Street::Site& west = street->sites[0];
    street->gather(-250, 10s);
    const State before = west.committed;
    Bytes& stored = west.committed.at(synced_dossier_key(vehicle_id("liar")));
    judge::Dossier dossier = judge::read_dossier(stored).value();
    dossier.trust = street == &fallen ? 0.3F : 0.8F;
    ++dossier.version;
    stored = judge::stored(dossier);
    street->sites[1].cut_off = true;
    street->fail_over(0);
    street->gather(-250, 20s);
    EXPECT_EQ(trust_of(*street, "liar") < kDownWeightedBelow, street == &fallen);
    EXPECT_EQ(west.rows().revision(), 0U);
    west.committed = before;
  }
  EXPECT_EQ(sound.sites[0].committed, fallen.sites[0].committed);
}

TEST_F(ProbationTest, NeitherTimeNorDrivingAloneEndsIt) {
  vouch(0);
  wait(2min);
  for (int round = 0; round < 300; ++round, wait(kRound)) send(0, "liar", report_at({-250, 0}));
  EXPECT_FALSE(west.stamp_of("liar"));
}

TEST_F(ProbationTest, AVehicleThatIsEnrolledAfterTheVouchStartsWithWeight) {
  const auto starts_with_weight = [this](const char* name) {
    for (int round = 0; round < 10; ++round, wait(kRound)) send(0, name, report_at({-400, 0}));
    return !west.stamp_of(name).value_or(Stamp{}).down_weighted();
  };
  const auto enrol = [this](const char* name) {
    for (Site& site : sites) site.enrolled[vehicle_id(name)] = Epoch{site.epoch};
  };
  ASSERT_TRUE(starts_with_weight("before"));
  enrol("unseen");
  vouch(0);
  vouch(1);
  gather(-250, 10s);
  enrol("after");
  EXPECT_TRUE(starts_with_weight("after"));
  EXPECT_FALSE(starts_with_weight("unseen")) << "its dossier may have been lost";
  EXPECT_FALSE(starts_with_weight("unlisted"));
}

TEST_F(ProbationTest, ItFollowsADossierThatWasOnItsWayOut) {
  sites[1].stalled = true;
  gather(250, 1s);
  ASSERT_NE(entries_of(west.committed, Table::kOutbox).begin(),
            entries_of(west.committed, Table::kOutbox).end());
  fail_over(1);
  vouch(0);
  gather(250, 3s);
  for (const char* name : kNames) EXPECT_FALSE(sites[1].stamp_of(name));
  gather(250, 5s);
  for (const char* name : kNames) EXPECT_TRUE(sites[1].stamp_of(name));
}

TEST_F(ProbationTest, AnOpenFlagIsHeldSinceItsLieMayHaveGoneOn) {
  gather(-250, 3s, true);
  ASSERT_FALSE(west.stamp_of("liar").value().held);
  vouch(0);
  gather(-250, 1s);
  EXPECT_TRUE(west.stamp_of("liar").value().held);
  EXPECT_EQ(west.events.back().hold, HoldCause::kInterrupted);
}

}  // namespace
}  // namespace harborline::region
