// A sound disk is not taken for a failed one because it has much to write.
#include <gtest/gtest.h>

#include <future>

#include "node/disk_thread.h"
#include "tests/base/scratch_folder.h"

namespace harborline::node {
namespace {

TEST(SlowDisk, WholeCopiesOfManyRegionsAtOnceAreSyncedAFewAtATime) {
  constexpr int kRegions = 70;
  const ScratchFolder scratch;
  std::vector<replica::DiskWrite> copies(kRegions);
  const auto whole = std::make_shared<const Changes>(Changes{{{Table::kOriginal, 1}, Bytes(1 << 20)}});
  for (int region = 0; region < kRegions; ++region)
    copies[region] = {
        static_cast<replica::WriteId>(region + 1), static_cast<RegionId>(region), true, {1}, whole};
  int syncs = 0;
  std::promise<std::string> failure;
  DiskThread disk(scratch.path() / "data", {1});
  disk.start({.on_synced =
                  [&](std::size_t, replica::WriteId through) {
                    ++syncs;
                    if (raw(through) == kRegions) failure.set_value("");
                  },
              .on_failed = [&](const std::string& cause) { failure.set_value(cause); }});
  disk.submit(0, copies);
  ASSERT_EQ(failure.get_future().get(), "");
  EXPECT_GT(syncs, 10);
}

}  // namespace
}  // namespace harborline::node
