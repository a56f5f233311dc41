#include "incidents/archive.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <fstream>

#include "base/file.h"

namespace harborline::incidents {
namespace {

constexpr WallTime kStart{1'799'150'000s};
constexpr std::array kFirstRegion{RegionId{0}};

class AnArchive : public testing::Test {
 protected:
  AnArchive() { std::filesystem::remove(path_); }
  ~AnArchive() override { std::filesystem::remove(path_); }

  static std::vector<RecordedReport> reports_in(Span span) {
    std::vector<RecordedReport> reports;
    for (WallTime time = span.from; time < span.to; time += 100ms) {
      const Detection car{.offset = {static_cast<float>(reports.size()), 3}};
      reports.push_back(
          {"bus", "transit", time, {.measured = time - 20ms, .position = {53.5, 10}, .objects = {car}}});
    }
    return reports;
  }

  void add(Span span, Limits limits = {}, std::size_t padding = 0) {
    const Block block{kFirstRegion[0], span, pack_reports(reports_in(span)), Bytes(padding + 1)};
    Archive(path_, Archive::kWrite).add(span, {&block, 1}, {}, limits);
  }

  std::filesystem::path path_ = testing::TempDir() + "archive-" + std::to_string(getpid());
};

TEST_F(AnArchive, GivesBackJustTheReportsOfASpanAcrossBlocks) {
  add({kStart, kStart + 5s});
  add({kStart + 5s, kStart + 10s});
  const auto found = Archive(path_, Archive::kRead).reports(kFirstRegion, {kStart + 4s, kStart + 6s});
  ASSERT_EQ(found.size(), 20);
  EXPECT_EQ(found[9].group, "transit");
  EXPECT_EQ(found[9].arrives, kStart + 4900ms);
  EXPECT_EQ(found[9].report.measured, kStart + 4880ms);
  EXPECT_FLOAT_EQ(found[9].report.objects.at(0).offset.x, 49);
}

TEST_F(AnArchive, CallsEveryTimeThatItDidNotWatchAHole) {
  add({kStart, kStart + 5s});
  add({kStart + 8s, kStart + 10s});
  const auto holes = Archive(path_, Archive::kRead).holes(kFirstRegion, {kStart + 1s, kStart + 12s});
  ASSERT_EQ(holes.size(), 2);
  EXPECT_EQ(holes[0].span.from, kStart + 5s);
  EXPECT_EQ(holes[0].span.to, kStart + 8s);
  EXPECT_EQ(holes[1].span.from, kStart + 10s);
}

TEST_F(AnArchive, DropsItsOldestToStayWithinItsSizeAndAge) {
  for (int step = 0; step < 30; ++step)
    add({kStart + step * 5s, kStart + (step + 1) * 5s}, {1'000'000}, 100'000);
  EXPECT_LE(std::filesystem::file_size(path_), 1'000'000);
  EXPECT_EQ(Archive(path_, Archive::kRead).extent().value().from, kStart + 105s);
  add({kStart + 150s, kStart + 155s}, {.age = 12s});
  EXPECT_EQ(Archive(path_, Archive::kRead).extent().value().from, kStart + 140s);
}

TEST_F(AnArchive, DoesNotClaimTheTimeThatWentWithADroppedWatchAndKeepsItsLongHoles) {
  for (int step = 0; step < 4; ++step) {
    const Span watch{kStart + step * 5s, kStart + (step + 1) * 5s};
    const Span heard{watch.from + 1s, watch.to + 1s};
    const Block block{kFirstRegion[0], heard, pack_reports(reports_in(heard)), Bytes(1)};
    const Hole hole{kFirstRegion[0], {kStart + 9s, kStart + 13s}, "its leader changed"};
    Archive(path_, Archive::kWrite).add(watch, {&block, 1}, {&hole, step == 1 ? 1U : 0U}, {.age = 7s});
  }
  Archive archive(path_, Archive::kRead);
  const Span kept = archive.extent().value();
  EXPECT_EQ(kept.from, kStart + 11s);
  EXPECT_EQ(archive.reports(kFirstRegion, kept).size(), 90);
  ASSERT_EQ(archive.holes(kFirstRegion, kept).size(), 1);
  EXPECT_EQ(archive.holes(kFirstRegion, kept)[0].span.to, kStart + 13s);
}

TEST_F(AnArchive, KeepsWhatTheNodesDatedAMonthBackUntilItIsOldByItsOwnClock) {
  constexpr Duration kMonth = 30 * 24h;
  const Span misdated{kStart - kMonth, kStart - kMonth + 5s};
  const Block block{kFirstRegion[0], misdated, pack_reports(reports_in(misdated)), Bytes(1)};
  Archive(path_, Archive::kWrite).add(misdated, {&block, 1}, {}, {}, {}, kMonth);
  add({kStart + 5s, kStart + 10s});
  EXPECT_EQ(Archive(path_, Archive::kRead).reports(kFirstRegion, misdated).size(), 50);
  add({kStart + 7 * 24h, kStart + 7 * 24h + 5s});
  EXPECT_EQ(Archive(path_, Archive::kRead).extent().value().from, kStart + 5s);
}

// Expected to fail: journal/bugs/KH4-a-date-ahead-keeps-the-archive-for-ever.md
TEST_F(AnArchive, DropsWhatItStoredUnderADateFarAheadOnceWhatFollowedIsOld) {
  constexpr Duration kYear = 365 * 24h;
  for (const Duration nodes_lead : {0 * kYear, kYear}) {
    std::filesystem::remove(path_);
    const Span misdated{kStart + nodes_lead, kStart + nodes_lead + 5s};
    const Block block{kFirstRegion[0], misdated, pack_reports(reports_in(misdated)), Bytes(1)};
    Archive(path_, Archive::kWrite).add(misdated, {&block, 1}, {}, {}, {}, kYear - nodes_lead);
    const auto kept = [&] { return Archive(path_, Archive::kRead).reports(kFirstRegion, misdated).size(); };
    add({kStart + 5s, kStart + 10s});
    add({kStart + 6 * 24h, kStart + 6 * 24h + 5s});
    EXPECT_EQ(kept(), 50);
    add({kStart + 7 * 24h + 10s, kStart + 7 * 24h + 15s});
    EXPECT_TRUE(Archive(path_, Archive::kRead).reports(kFirstRegion, {kStart + 6s, kStart + 10s}).empty())
        << "the control, which was dated rightly";
    EXPECT_NONFATAL_FAILURE(EXPECT_EQ(kept(), 0), "kept");
  }
}

// So that is not to be had. The keeper is started anew for each watch, on a machine that may have been off.
TEST_F(AnArchive, CannotTellAWeekAfterADateAheadFromMinutesOfDatesBehindAndSoKeepsBoth) {
  constexpr Duration kYear = 365 * 24h;
  struct Watch {
    Duration truly_at;
    Duration clocks_error;
  };
  const auto file_after = [&](const std::vector<Watch>& watches) {
    std::filesystem::remove(path_);
    for (const auto& [truly_at, error] : watches)
      add({kStart + truly_at + error, kStart + truly_at + error + 5s});
    return InputFile(path_).read_all(INT32_MAX);
  };
  const auto a_week_later = file_after({{0s, kYear}, {5s, 0s}, {6 * 24h, 0s}, {7 * 24h + 10s, 0s}});
  const auto minutes_later = file_after({{kYear, 0s},
                                         {kYear + 1min, 5s - kYear - 1min},
                                         {kYear + 2min, 6 * 24h - kYear - 2min},
                                         {kYear + 3min, 7 * 24h + 10s - kYear - 3min}});
  EXPECT_TRUE(a_week_later == minutes_later);
  const Span first{kStart + kYear, kStart + kYear + 5s};
  EXPECT_EQ(Archive(path_, Archive::kRead).reports(kFirstRegion, first).size(), 50) << "it is 3 minutes old";
}

TEST_F(AnArchive, DropsWhatItStoredUnderADateFarAheadOnceItHasWatchedForAsLongAsItKeeps) {
  const Span misdated{kStart + 365 * 24h, kStart + 365 * 24h + 5s};
  add(misdated);
  for (int step = 0; step < 13; ++step) {
    EXPECT_EQ(Archive(path_, Archive::kRead).reports(kFirstRegion, misdated).size(), 50);
    add({kStart + step * 5s, kStart + (step + 1) * 5s}, {.age = 60s});
  }
  EXPECT_TRUE(Archive(path_, Archive::kRead).reports(kFirstRegion, misdated).empty());
  EXPECT_EQ(Archive(path_, Archive::kRead).reports(kFirstRegion, {kStart + 5s, kStart + 65s}).size(), 600);
}

TEST_F(AnArchive, KeepsWhatCameBeforeASpellOfDatesFarBehind) {
  add({kStart, kStart + 5s});
  for (const Duration behind : {9000 * 24h, 30 * 24h, 10 * 24h, 1h, 0h})
    add({kStart + 5s - behind, kStart + 10s - behind});
  EXPECT_EQ(Archive(path_, Archive::kRead).reports(kFirstRegion, {kStart, kStart + 5s}).size(), 50);
}

TEST_F(AnArchive, DropsWhatItStoredFirstWhenItIsFullWhateverTheDates) {
  for (int step = 0; step < 30; ++step) {
    const WallTime from = kStart + step * 5s - (step < 25 ? 0h : 1h);
    add({from, from + 5s}, {1'000'000}, 100'000);
  }
  EXPECT_EQ(Archive(path_, Archive::kRead).reports(kFirstRegion, {kStart - 1h, kStart}).size(), 250);
}

TEST_F(AnArchive, LeavesAnotherKindOfFileAlone) {
  std::ofstream(path_) << "name,make\nbus-17,acme\n";
  EXPECT_THROW(Archive(path_, Archive::kWrite), Error);
  EXPECT_EQ(std::filesystem::file_size(path_), 22);
}

TEST_F(AnArchive, KeepsEachReportsProfileAndItsGatewaysWord) {
  std::vector<RecordedReport> reports = reports_in({kStart, kStart + 400ms});
  reports[1].report.follows_loss = true;
  reports[2].profile = reports[3].profile = SensorProfile{.min_range_m = 60};
  reports[3].report.sector_is_partial = true;
  std::vector<RecordedReport> found;
  unpack_reports(pack_reports(reports), found);
  std::ranges::sort(found, {}, &RecordedReport::arrives);
  ASSERT_EQ(found.size(), reports.size());
  for (std::size_t index = 0; index < found.size(); ++index) {
    EXPECT_EQ(identity_of(found[index]).profile, identity_of(reports[index]).profile);
    EXPECT_EQ(found[index].report.follows_loss, index == 1);
    EXPECT_EQ(found[index].report.sector_is_partial, index == 3);
  }
}

TEST_F(AnArchive, RefusesABlockWithAnyByteChanged) {
  const Bytes block = pack_reports(reports_in({kStart, kStart + 1s}));
  for (std::size_t index = 0; index < block.size(); ++index) {
    Bytes damaged = block;
    damaged[index] ^= 0xFF;
    std::vector<RecordedReport> out;
    EXPECT_THROW(unpack_reports(damaged, out), Error) << index;
  }
}

TEST(PackedScenes, KeepTheirTrustAndSurviveAFrameThatIsOutOfOrder) {
  std::vector<SceneRecord> scenes;
  for (const int frame : {7, 9, 8, 10}) {
    const SceneObject truck{.id = ObjectId{3},
                            .status = Status::kVerified,
                            .position = {static_cast<float>(frame), 2},
                            .sigma_m = 1};
    scenes.push_back(
        {{SegmentId{1}, static_cast<FrameNumber>(frame), kStart + frame * 100ms, false, false, {truck}},
         frame == 8,
         {{vehicle_id("bus"), Stamp{5, 0.2F, 1}}}});
  }
  records::VehicleNames names;
  std::vector<SceneRecord> found;
  unpack_scenes(pack_scenes(scenes, [](VehicleId) { return "bus"; }), names, found);
  ASSERT_EQ(found.size(), 4);
  for (std::size_t index = 0; index < found.size(); ++index) {
    EXPECT_EQ(found[index].scene.frame, scenes[index].scene.frame);
    EXPECT_EQ(found[index].stale, scenes[index].stale);
    EXPECT_FLOAT_EQ(found[index].scene.objects.at(0).position.x, scenes[index].scene.objects[0].position.x);
    EXPECT_EQ(found[index].vehicles.at(0).stamp, scenes[index].vehicles[0].stamp);
  }
  EXPECT_EQ(names.name_of(vehicle_id("bus")), "bus");
}

TEST(PackedScenes, KeepWhyEachVehicleHadNoWeight) {
  const auto scene_of = [](SegmentId segment, Cause cause) {
    return SceneRecord{{segment, FrameNumber{1}, kStart},
                       false,
                       {{vehicle_id("bus"), Stamp{5, 0.9F}}, {vehicle_id("van"), std::nullopt, {}, cause}}};
  };
  const std::array scenes{scene_of(SegmentId{2}, Cause::kBlinded), scene_of(SegmentId{1}, Cause::kOverdue)};
  records::VehicleNames names;
  std::vector<SceneRecord> found;
  unpack_scenes(pack_scenes(scenes, [](VehicleId) { return "any"; }), names, found);
  ASSERT_EQ(found.size(), 2);
  EXPECT_EQ(found[0].vehicles.at(1).cause(), Cause::kOverdue);
  EXPECT_EQ(found[1].vehicles.at(1).cause(), Cause::kBlinded);
}

}  // namespace
}  // namespace harborline::incidents
