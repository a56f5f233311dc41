// Bugs of the README's known issues. Each test passes only for as long as its inner check fails.
#include <gtest/gtest-spi.h>

#include "client/frame_file.h"
#include "tests/base/scratch_folder.h"
#include "tests/client/rig.h"

namespace harborline::client {
namespace {

std::size_t scenes_of(Rig rig, std::uint64_t frame, bool degraded) {
  for (Rig::Node& node : rig.nodes) {
    node.stuck_at = FrameNumber{frame};
    node.degraded = degraded;
  }
  rig.drive(3);
  return rig.scenes.size();
}

// L9. A run that can write nowhere has no frame file, and its note in shared memory is lost in a restart.
TEST(OpenBugs, FramesDoNotGoBackAfterARunThatCouldWriteNothing) {
  const ScratchFolder scratch;
  const auto run_with_the_file = [&](std::uint64_t frame, bool degraded) {
    FrameFile file(scratch.path() / "frames");
    return scenes_of(Rig(20, {.memory = &file}), frame, degraded);
  };
  ASSERT_EQ(run_with_the_file(10, false), 1);
  ASSERT_EQ(scenes_of(Rig(20, {.earlier_frames_unknown = true}), 30, false), 1);
  const std::size_t older_scenes = run_with_the_file(20, true);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(older_scenes, 0), "older_scenes");
}

}  // namespace
}  // namespace harborline::client
