#include <fstream>

#include "base/error.h"
#include "client/frame_file.h"
#include "src/service/replica/timing.h"
#include "tests/base/scratch_folder.h"
#include "tests/client/rig.h"

namespace harborline::client {
namespace {

constexpr auto kOtherSource = 1ULL << 22;

TEST(ClientRestart, DeliversNoFrameAtOrBelowAnEarlierRunsLast) {
  const ScratchFolder scratch;
  FrameFile before(scratch.path() / "frames");
  Rig earlier(20, {.memory = &before});
  for (const std::uint64_t frame : {7ULL, kOtherSource + 1000}) {
    for (Rig::Node& node : earlier.nodes) node.stuck_at = FrameNumber{frame};
    earlier.drive(3);
  }
  FrameFile after(scratch.path() / "frames");
  Rig rig(20, {.memory = &after});
  for (const std::uint64_t frame : {8ULL, kOtherSource + 999, kOtherSource + 1000, kOtherSource + 1001}) {
    EXPECT_TRUE(rig.scenes.empty());
    for (Rig::Node& node : rig.nodes) node.stuck_at = FrameNumber{frame};
    rig.drive(3);
  }
  EXPECT_EQ(rig.scenes.size(), 1);
}

// Its disks have all gone back, and it has reached the same epoch again.
TEST(ClientRestart, DeliversNoFrameTwiceFromARegionThatUsesItsNumbersAgain) {
  const ScratchFolder scratch;
  const auto scenes_of_a_run = [&](std::initializer_list<std::uint64_t> frames) {
    FrameFile file(scratch.path() / "frames");
    Rig rig(20, {.memory = &file});
    for (const std::uint64_t frame : frames) {
      for (Rig::Node& node : rig.nodes) node.stuck_at = FrameNumber{frame};
      rig.drive(3);
    }
    rig.core.keep_last_frames();
    return rig.scenes.size();
  };
  ASSERT_EQ(scenes_of_a_run({1, 2, 260}), 3);
  EXPECT_EQ(scenes_of_a_run({1, 2, 259, 260}), 0);
  EXPECT_EQ(scenes_of_a_run({260, 261}), 1);
}

TEST(ClientRestart, WithNoMemoryBeginsWithASceneThatIsNotDegraded) {
  Rig rig(20, {.earlier_frames_unknown = true});
  const auto scenes_after = [&](bool degraded) {
    for (Rig::Node& node : rig.nodes) node.degraded = degraded;
    rig.scenes.clear();
    rig.drive(3);
    return rig.scenes.size();
  };
  EXPECT_EQ(scenes_after(true), 0);
  EXPECT_GE(scenes_after(false), 3);
  EXPECT_GE(scenes_after(true), 3);
}

// The middle run could write nothing, and its machine then restarted.
TEST(ClientRestart, FramesDoNotGoBackAfterARunThatLeftNoTrace) {
  const ScratchFolder scratch;
  const auto scenes_of_a_run = [&](const char* name, std::uint64_t frame, bool degraded) {
    FrameFile file(scratch.path() / name);
    Rig rig(20, {.memory = &file, .traced_since = Instant{}});
    for (Rig::Node& node : rig.nodes) {
      node.stuck_at = FrameNumber{frame};
      node.degraded = degraded;
    }
    rig.drive(static_cast<int>(replica::kSurelySilentAfter / 100ms));
    return rig.scenes.size();
  };
  ASSERT_EQ(scenes_of_a_run("frames", 10, false), 1);
  ASSERT_EQ(scenes_of_a_run("lost", 30, false), 1);
  EXPECT_EQ(scenes_of_a_run("frames", 20, true), 0);
}

TEST(ClientRestart, TakesDegradedScenesOnANewRoadOnceEveryEarlierLeaseHasRunOut) {
  for (const bool is_a_pair : {false, true}) {
    Rig rig(20, {.traced_since = Instant{}});
    if (is_a_pair) rig.route_to({0, 1});
    for (Rig::Node& node : rig.nodes) node.degraded = true;
    rig.drive(static_cast<int>(Core::kDeposedAnswerFor / 100ms) + 3);
    EXPECT_EQ(rig.scenes.empty(), is_a_pair);
  }
}

TEST(ClientHeld, IsToldOnlyIfItAsksAndKeepsTheLastWordWhileTheDossierIsAway) {
  for (const bool asks : {false, true}) {
    Rig rig(20, {.wants_held = asks});
    for (const std::optional<bool> said : {std::optional(true), std::optional<bool>()}) {
      for (Rig::Node& node : rig.nodes) node.held = said;
      rig.drive(3);
      EXPECT_EQ(rig.held, asks ? std::optional(true) : std::nullopt);
    }
  }
}

class FrameFileTest : public testing::Test {
 protected:
  ScratchFolder scratch_;
  const std::filesystem::path path_ = scratch_.path() / "frames";
  const FrameSeries quay_{.segment = "quay"};
  const FrameSeries pier_{.segment = "pier"};
};

TEST_F(FrameFileTest, KeepsOneEntryForEachCityVehicleAndSegment) {
  for (std::uint64_t run = 1; run <= 3; ++run) {
    FrameFile file(path_);
    file.keep(quay_, FrameNumber{run});
    file.keep(pier_, FrameNumber{run << 30});
  }
  EXPECT_EQ(FrameFile(path_).last(quay_), FrameNumber{3});
  EXPECT_EQ(FrameFile(path_).last(pier_), FrameNumber{3ULL << 30});
  EXPECT_EQ(FrameFile(path_).last({.city = wire::CityId{2}, .segment = quay_.segment}), std::nullopt);
  EXPECT_EQ(FrameFile(path_).last({.vehicle = VehicleId{2}, .segment = quay_.segment}), std::nullopt);
  EXPECT_EQ(std::filesystem::file_size(path_), 64);
}

TEST_F(FrameFileTest, TwoProgramsThatShareItKeepEachOthersSegments) {
  FrameFile first(path_);
  FrameFile second(path_);
  first.keep(quay_, FrameNumber{5});
  second.keep(pier_, FrameNumber{6});
  second.keep(quay_, FrameNumber{4});
  EXPECT_EQ(FrameFile(path_).last(quay_), FrameNumber{5});
  EXPECT_EQ(FrameFile(path_).last(pier_), FrameNumber{6});
}

TEST_F(FrameFileTest, ADamagedEntryNeverBlocksScenes) {
  FrameFile(path_).keep(quay_, FrameNumber{5});
  std::fstream(path_, std::ios::in | std::ios::out).seekp(20) << "high, and then a torn tail";
  EXPECT_EQ(FrameFile(path_).last(quay_), std::nullopt);
  FrameFile(path_).keep(quay_, FrameNumber{6});
  EXPECT_EQ(FrameFile(path_).last(quay_), FrameNumber{6});
}

TEST_F(FrameFileTest, ASecondProgramNeverLowersAnEntry) {
  FrameFile(path_).keep(quay_, FrameNumber{1});
  FrameFile first(path_);
  FrameFile second(path_);
  first.keep(quay_, FrameNumber{9});
  second.keep(quay_, FrameNumber{4});
  EXPECT_EQ(FrameFile(path_).last(quay_), FrameNumber{9});
}

TEST_F(FrameFileTest, AGapLeavesEachSeriesInDoubtUntilItIsKeptAgain) {
  FrameFile(path_).keep(quay_, FrameNumber{5});
  EXPECT_FALSE(FrameFile(path_).may_lack(quay_) || FrameFile(path_).may_lack(pier_));
  std::filesystem::resize_file(path_, 64);
  EXPECT_TRUE(FrameFile(path_).may_lack(quay_) && FrameFile(path_).may_lack(pier_));
  EXPECT_EQ(FrameFile(path_).last(quay_), FrameNumber{5});
  FrameFile(path_).keep(quay_, FrameNumber{6});
  EXPECT_FALSE(FrameFile(path_).may_lack(quay_));
  EXPECT_TRUE(FrameFile(path_).may_lack(pier_));
}

TEST_F(FrameFileTest, KnowsWhatAnEarlierRunKeptElsewhere) {
  FrameFile(scratch_.path() / "other").keep(quay_, FrameNumber{5});
  FrameFile file(path_);
  file.consult(scratch_.path() / "other");
  file.consult(scratch_.path() / "missing");
  EXPECT_EQ(file.last(quay_), FrameNumber{5});
  EXPECT_FALSE(file.has_gaps());
}

TEST_F(FrameFileTest, AfterAGapAClientBeginsWithASceneThatIsNotDegraded) {
  std::ofstream(path_) << "torn";
  const auto scenes_of_a_run = [&](bool degraded) {
    FrameFile file(path_);
    Rig rig(20, {.memory = &file});
    for (Rig::Node& node : rig.nodes) node.degraded = degraded;
    rig.drive(3);
    return rig.scenes.size();
  };
  EXPECT_EQ(scenes_of_a_run(true), 0);
  EXPECT_GT(scenes_of_a_run(false), 0);
  EXPECT_GT(scenes_of_a_run(true), 0);
}

TEST_F(FrameFileTest, APlaceThatWasAskedForMustBeWritable) {
  EXPECT_THROW(FrameFile(path_ / "missing"), Error);
}

// A folder in the file's place stands in for a disk that takes no change.
TEST_F(FrameFileTest, ARunThatCouldWriteNothingLeavesTheNextAGap) {
  const ScratchFolder disk;
  const std::filesystem::path credentials = disk.path() / "car.key";
  const std::filesystem::path frames = disk.path() / "car.key.frames";
  setenv("XDG_STATE_HOME", "/dev/null", 1);  // NOLINT(concurrency-mt-unsafe)
  const auto scenes_of_a_run = [&](std::uint64_t frame, bool degraded) {
    const auto file = default_frame_file(credentials);
    Rig rig(20, {.memory = file.get(), .earlier_frames_unknown = !file});
    for (Rig::Node& node : rig.nodes) {
      node.stuck_at = FrameNumber{frame};
      node.degraded = degraded;
    }
    rig.drive(3);
    return rig.scenes.size();
  };
  ASSERT_EQ(scenes_of_a_run(10, false), 1);
  std::filesystem::rename(frames, disk.path() / "aside");
  std::filesystem::create_directory(frames);
  ASSERT_EQ(scenes_of_a_run(30, false), 1);
  std::filesystem::remove(frames);
  std::filesystem::rename(disk.path() / "aside", frames);
  EXPECT_EQ(scenes_of_a_run(20, true), 0);
  EXPECT_EQ(scenes_of_a_run(20, true), 0);
  EXPECT_EQ(scenes_of_a_run(40, false), 1);
  EXPECT_EQ(scenes_of_a_run(50, true), 1);
}

}  // namespace
}  // namespace harborline::client
