// What is synced and when, and what becomes of it when disks go back.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "base/codec.h"
#include "judge/decisions.h"
#include "region/keys.h"
#include "released/stored.pb.h"
#include "released/tables.h"
#include "schema/message.h"
#include "tests/region/street.h"

namespace harborline::region {
namespace {

class RecordTest : public testing::Test, protected Street {
 protected:
  Bytes dossier_of(std::string_view name) const {
    return judge::stored(west.region->holdings().all().at(vehicle_id(name)).dossier);
  }
  void catch_liar(float east_m) {
    gather(east_m, 2s);
    gather(east_m, 3500ms, true);
  }
  Finding order(FlagEventKind kind, std::uint32_t serial, float east_m = -250, const char* by = "ada") {
    const FlagEvent event{vehicle_id("liar"), serial, now.wall, by, "checked", kind};
    const judge::Seen seen = judge::seen_in(west.region->holdings().all().at(event.vehicle).dossier);
    west.region->receive(RegionId{}, inquiry(event.vehicle, {}, event, seen), now);
    gather(east_m, 500ms);
    return west.findings.back();
  }
  void roll_back(const State& old) {
    west.committed = old;
    fail_over(0);
  }

  Site& west = sites[0];
  Site& east = sites[1];
};

TEST_F(RecordTest, SteadyTrafficCommitsOnceARound) {
  gather(-250, 60s);
  west.syncs = 0;
  gather(-250, 18s);
  EXPECT_EQ(west.syncs, 18s / kRound);
}

TEST_F(RecordTest, ACrashLosesNoEvidence) {
  gather(-250, 2s);
  gather(-250, 1s, true);
  wait(120ms);
  const Bytes before = dossier_of("liar");
  fail_over(0);
  EXPECT_EQ(dossier_of("liar"), before);
}

TEST_F(RecordTest, ACrashJustAfterAnArrivalLosesNoEvidence) {
  const VehicleId liar = vehicle_id("liar");
  gather(14.9F, 20s);
  gather(15.1F, 400ms);
  wait(110ms);
  const Bytes before = judge::stored(east.region->holdings().all().at(liar).dossier);
  fail_over(1);
  wait(400ms);
  EXPECT_EQ(judge::stored(east.region->holdings().all().at(liar).dossier), before);
}

// The first leaves a track that nobody reports again, and the second sees another object on its path.
TEST(Takeover, SoonAfterAnotherItDegradesNoScene) {
  for (Duration apart = 1800ms; apart <= 2800ms; apart += 100ms) {
    Street street;
    const auto pass_by = [&](float truck_north_m) {
      Report report = street.report_at({-400, 0});
      report.objects.push_back(
          {.kind = ObjectClass::kTruck, .offset = {20, truck_north_m}, .velocity = Vec2{}});
      street.send(0, "passer", report);
    };
    pass_by(0);
    street.gather(-250, 200ms);
    street.fail_over(0);
    street.gather(-250, apart);
    street.fail_over(0);
    street.sites[0].stalled = true;
    street.sites[0].answers.clear();
    pass_by(6);
    street.gather(-250, 200ms);
    for (const auto& [ticket, scene] : street.sites[0].answers) ASSERT_FALSE(scene.degraded) << apart / 1ms;
  }
}

TEST_F(RecordTest, APowerCutLosesAtMostARoundOfEvidenceAndNoShownStamp) {
  gather(-250, 1s);
  for (int cut = 0; cut < 25; ++cut) {
    gather(-250, 2s + cut * 100ms);
    const Stamp shown = west.stamp_of("a").value();
    cut_power(0);
    const judge::Dossier& restored = west.region->holdings().all().at(vehicle_id("a")).dossier;
    EXPECT_LE(now.wall - restored.source.judged, 2 * kRound);
    EXPECT_GE(restored.version, shown.version);
  }
}

// No life is nearly long enough to convict it.
TEST(RepeatedPowerCuts, KeepNoLiarFree) {
  for (const Duration life : {500ms, 700ms, 1100ms}) {
    Street street;
    street.gather(-250, 2s);
    for (Duration lied{}; lied < 8s; lied += life) {
      street.gather(-250, life, true);
      street.restart(0);
      street.restart(1);
    }
    ASSERT_EQ(street.sites[0].flags.size(), 1U) << life / 1ms;
    EXPECT_EQ(street.sites[0].flags[0].vehicle, vehicle_id("liar"));
  }
}

// Release 0.5.0 kept a working copy of each dossier beside its record, and either could be the later.
TEST_F(RecordTest, WorkingStateThatIsOlderThanTheRecordIsPassedOver) {
  gather(-250, 2s);
  const State old = west.committed;
  gather(-250, 3500ms, true);
  for (const auto& [key, value] : old) {
    if (key.table == Table::kWorking) west.committed[key] = value;
  }
  Bytes rows;
  for (const auto& [key, old_dossier] : entries_of(old, Table::kDossier)) {
    std::uint64_t hop = 0;
    Writer{rows}(key.id, Varint{hop}, old_dossier);
    released::pb::SavedDossier record;
    record.set_dossier(schema::field_of(west.committed.at(key)));
    record.set_round(55);
    west.committed[key] = schema::serialize(record);
  }
  released::pb::WorkingCopies copies;
  copies.set_round(20);
  copies.set_rows(schema::field_of(rows));
  west.committed[{Table::kWorking, 3}] = schema::serialize(copies);
  west.committed[kFormatKey] = encode(released::kTwoCopyFormat);
  released::convert_two_copy_tables(west.committed);
  fail_over(0);
  gather(-250, 200ms);
  EXPECT_EQ(west.stamp_of("liar").value().flags, 1U);
  EXPECT_EQ(west.region->holdings().all().at(vehicle_id("liar")).dossier.open_flags.size(), 1U);
}

TEST_F(RecordTest, ANeighbourThatKnowsALaterStampRaisesTheAlarmAndEndsTheWeight) {
  gather(-20, 2s);
  const State old = west.committed;
  gather(-20, 3500ms, true);
  ASSERT_EQ(west.flags.size(), 1U);
  EXPECT_FALSE(west.region->rollback_seen());
  lose_rows();
  roll_back(old);
  gather(-20, 400ms);
  EXPECT_TRUE(west.region->rollback_seen());
  EXPECT_FALSE(west.stamp_of("liar"));

  fail_over(0);
  gather(-20, 3s);
  EXPECT_TRUE(west.region->rollback_seen());
  EXPECT_FALSE(west.stamp_of("liar"));
  gather(-20, 5s);
  EXPECT_EQ(west.stamp_of("liar").value().trust, 0.5F) << "it has earned that, with no operator";
}

TEST_F(RecordTest, WithItsRowSuchALiarNeverHasWeight) {
  gather(-20, 2s);
  const State old = west.committed;
  gather(-20, 3500ms, true);
  roll_back(old);
  west.scenes.clear();
  gather(-20, 20s);
  for (const SceneRecord& scene : west.scenes) {
    for (const Contributor& one : scene.vehicles)
      ASSERT_TRUE(one.vehicle != vehicle_id("liar") || one.cause());
  }
  EXPECT_EQ(west.stamp_of("liar").value().flags, 1U);
}

TEST_F(RecordTest, NorWithoutItsRowUnderFormat5) {
  gather(-20, 2s);
  const State old = west.committed;
  gather(-20, 3500ms, true);
  lose_rows();
  west.is_upgraded = false;
  roll_back(old);
  gather(-20, 20s);
  EXPECT_FALSE(west.stamp_of("liar"));
}

TEST_F(RecordTest, DossiersThatARollbackHasLostComeBackOnProbation) {
  gather(250, 2s);
  const State old = west.committed;
  gather(-250, 3s);
  ASSERT_EQ(west.region->holdings().all().size(), 4U);
  roll_back(old);
  gather(-250, 6s);
  for (const char* name : {"liar", "a", "b", "c"}) {
    EXPECT_TRUE(west.region->holdings().all().at(vehicle_id(name)).dossier.on_probation);
    EXPECT_FALSE(west.stamp_of(name));
  }
  gather(-250, 6s);
  EXPECT_EQ(west.stamp_of("liar").value().trust, 0.5F);
}

TEST_F(RecordTest, AStateThatLacksCommitsGivesNoWeightAndLetsNoDossierLeave) {
  gather(-250, 2s);
  west.committed[{Table::kLoss}] = {1};
  fail_over(0);
  gather(-250, 500ms);
  EXPECT_FALSE(west.stamp_of("a"));
  EXPECT_EQ(west.region->dossiers_behind(), 4U);
  gather(250, 2s);
  EXPECT_FALSE(east.stamp_of("a"));

  west.committed.erase({Table::kLoss});
  fail_over(0);
  gather(250, 1s);
  EXPECT_TRUE(east.stamp_of("a"));
}

TEST_F(RecordTest, AReturningLiarIsAnsweredWithoutWeightUntilItsDossierHasBeenRead) {
  catch_liar(-250);
  wait(kParkAfter + 1s);
  west.reads_stalled = east.reads_stalled = true;
  west.answers.clear();
  gather(-250, 3s);
  EXPECT_EQ(west.answers.size(), 4 * 30);
  EXPECT_FALSE(west.stamp_of("liar") || west.stamp_of("a"));

  west.reads_stalled = east.reads_stalled = false;
  gather(-250, 500ms);
  EXPECT_EQ(west.stamp_of("liar").value().flags, 1U);
  EXPECT_FALSE(west.stamp_of("a").value().down_weighted());
  EXPECT_FALSE(west.region->rollback_seen() || east.region->rollback_seen());
}

TEST_F(RecordTest, AnInquiryWaitsForAParkedDossierToBeRead) {
  catch_liar(-250);
  wait(kParkAfter + 1s);
  const VehicleId liar = vehicle_id("liar");
  Site& home = custody::home_of(liar, 2) == region_of(0) ? west : east;
  home.reads_stalled = true;
  home.region->receive(RegionId{}, inquiry(liar, {}, std::nullopt, {}), now);
  wait(500ms);
  EXPECT_TRUE(home.findings.empty());
  home.reads_stalled = false;
  wait(200ms);
  EXPECT_EQ(judge::read_dossier(home.findings.at(0).dossier).value().open_flags.size(), 1U);
}

TEST_F(RecordTest, EachOrderIsArchivedAndPublishedAndASecondClearIsRefused) {
  catch_liar(-250);
  EXPECT_EQ(west.flags.at(0).segment, "west");
  EXPECT_EQ(order(FlagEventKind::kHeld, 1).refusal, "");
  EXPECT_EQ(std::get<Accepted>(send(0, "liar", report_at({-265, -6}))).held, true);
  EXPECT_EQ(std::get<Accepted>(send(0, "a", report_at({-235, -6}))).held, false);
  EXPECT_EQ(order(FlagEventKind::kConfirmed, 1).refusal, "");
  EXPECT_EQ(order(FlagEventKind::kCleared, 1).refusal, "");
  EXPECT_NE(order(FlagEventKind::kCleared, 1, -250, "bo").refusal, "");
  EXPECT_NE(order(FlagEventKind::kHeld, 1).refusal, "");
  fail_over(0);
  ASSERT_EQ(west.events.size(), 3U);
  EXPECT_TRUE(std::ranges::equal(west.region->archive().events(), west.events));
}

TEST_F(RecordTest, VehiclesThatCrossABoundaryNeedNoCommitsOfTheirOwnAndKeepTheirWeight) {
  constexpr int kCars = 40;
  constexpr float kSpeedMps = 14;
  std::array<std::size_t, kCars> steered{};
  for (int round = 0; round < 240; ++round) {
    if (round == 40) west.syncs = 0, west.counters = east.counters = {};
    for (int car = 0; car < kCars; ++car) {
      const float seconds_driven = static_cast<float>(round) / 10 + static_cast<float>(car) / (10 * kCars);
      Report report = report_at({-60 - 6.1F * static_cast<float>(car) + kSpeedMps * seconds_driven, 0});
      report.speed_mps = kSpeedMps;
      for (int other = std::max(car - 13, 0); other <= std::min(car + 13, kCars - 1); ++other) {
        const Vec2 offset{6.1F * static_cast<float>(car - other), 0};
        if (other != car)
          report.objects.push_back({.kind = ObjectClass::kCar,
                                    .offset = offset,
                                    .velocity = Vec2{kSpeedMps, 0},
                                    .heading_deg = 90});
      }
      const auto accepted = std::get<Accepted>(send(steered.at(car), fmt::format("car{}", car), report));
      steered.at(car) = accepted.next == region_of(0) ? 0 : 1;
      if (car % 2 == 1) wait(5ms);
    }
  }
  EXPECT_EQ(west.counters.handoffs, kCars);
  EXPECT_LE(west.syncs, 20s / kRound + 1);
  EXPECT_LE(west.counters.null_trust_reports + east.counters.null_trust_reports, kCars * 5 / 4);
}

}  // namespace
}  // namespace harborline::region
