#include "client/scene_pool.h"

#include <gtest/gtest.h>

#include "tests/wire/samples.h"

namespace harborline::client {
namespace {

using namespace wire;

TEST(ScenePool, SharesOnlyWhatTheSameBytesMakeOfTheSameBase) {
  SceneEncoder encoder{"quay-1", Plane(samples::kOrigin)};
  ScenePool pool;
  const Scene first = samples::Street(400, 1).scene();
  encoder.push(first);
  const SharedFrame base = pool.decode(encoder.encode(std::nullopt), nullptr);
  ASSERT_NE(base, nullptr);

  Scene second = samples::Street(400, 2).scene();
  second.frame = FrameNumber{raw(first.frame) + 1};
  encoder.push(second);
  const ByteView delta = encoder.encode(Acknowledged{first.segment, first.frame});
  const SharedFrame decoded = pool.decode(delta, base.get());
  ASSERT_NE(decoded, nullptr);
  EXPECT_EQ(pool.decode(delta, base.get()), decoded);
  EXPECT_EQ(pool.decode(delta, nullptr), nullptr);

  ASSERT_NE(pool.decode(delta, base.get()), nullptr);
  Bytes damaged(delta.begin(), delta.end());
  damaged[damaged.size() / 2] ^= 0xFF;
  EXPECT_EQ(pool.decode(damaged, base.get()), nullptr);
}

}  // namespace
}  // namespace harborline::client
