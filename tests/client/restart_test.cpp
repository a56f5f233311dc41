#include <fstream>

#include "base/error.h"
#include "client/frame_file.h"
#include "tests/base/scratch_folder.h"
#include "tests/client/rig.h"

namespace harborline::client {
namespace {

TEST(ClientRestart, DeliversNoFrameAtOrBelowAnEarlierRunsLast) {
  Rig rig;
  rig.frame_before_restart = FrameNumber{1000};
  for (const std::uint64_t frame : {999, 1000, 1001}) {
    EXPECT_TRUE(rig.scenes.empty());
    for (Rig::Node& node : rig.nodes) node.stuck_at = FrameNumber{frame};
    rig.drive(3);
  }
  EXPECT_EQ(rig.scenes.size(), 1);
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
  const wire::PublicKey key_{1};
};

TEST_F(FrameFileTest, KeepsOneEntryForEachSegmentAndKey) {
  for (std::uint64_t run = 1; run <= 3; ++run) {
    FrameFile file(path_, key_);
    file.keep("quay", FrameNumber{run});
    file.keep("pier", FrameNumber{run << 30});
  }
  EXPECT_EQ(FrameFile(path_, key_).last("quay"), FrameNumber{3});
  EXPECT_EQ(FrameFile(path_, key_).last("pier"), FrameNumber{3ULL << 30});
  EXPECT_EQ(FrameFile(path_, {2}).last("quay"), std::nullopt);
  EXPECT_EQ(std::filesystem::file_size(path_), 64);
}

TEST_F(FrameFileTest, TwoProgramsThatShareItKeepEachOthersSegments) {
  FrameFile first(path_, key_);
  FrameFile second(path_, key_);
  first.keep("quay", FrameNumber{5});
  second.keep("pier", FrameNumber{6});
  second.keep("quay", FrameNumber{4});
  EXPECT_EQ(FrameFile(path_, key_).last("quay"), FrameNumber{5});
  EXPECT_EQ(FrameFile(path_, key_).last("pier"), FrameNumber{6});
}

TEST_F(FrameFileTest, ADamagedEntryNeverBlocksScenes) {
  FrameFile(path_, key_).keep("quay", FrameNumber{5});
  std::fstream(path_, std::ios::in | std::ios::out).seekp(20) << "high, and then a torn tail";
  EXPECT_EQ(FrameFile(path_, key_).last("quay"), std::nullopt);
  FrameFile(path_, key_).keep("quay", FrameNumber{6});
  EXPECT_EQ(FrameFile(path_, key_).last("quay"), FrameNumber{6});
}

TEST_F(FrameFileTest, APlaceThatWasAskedForMustBeWritable) {
  EXPECT_THROW(FrameFile(path_ / "missing", key_), Error);
}

}  // namespace
}  // namespace harborline::client
