#include "node/spare_cores.h"

#include <gtest/gtest.h>

namespace harborline::node {
namespace {

TEST(SpareCores, EachPartIsDoneOnceBeforeTheCallReturns) {
  for (std::size_t call = 0; call < 500; ++call) {
    std::vector<int> done(call % 10);
    use_spare_cores(done.size(), [&](std::size_t part) { ++done[part]; });
    ASSERT_EQ(done, std::vector(done.size(), 1));
  }
}

TEST(SpareCores, TheCallerIsChargedForEveryPart) {
  const Duration before = processor_time();
  use_spare_cores(3, [](std::size_t) {
    for (const Duration end = processor_time() + 20ms; processor_time() < end;) {
    }
  });
  EXPECT_GE(processor_time() - before, 60ms);
}

}  // namespace
}  // namespace harborline::node
