#include <gtest/gtest.h>
#include <hwy/targets.h>

#include "base/codec.h"
#include "tests/fusion/junction.h"

namespace harborline::fusion {
namespace {

// Each vehicle lacks or falsifies other fields, and one is slow.
std::vector<Bytes> scenes_with(std::int64_t instructions) {
  hwy::SetSupportedTargetsForTest(instructions);
  Junction junction;
  junction.noise_m = 0.3F;
  for (int index = 0; index < 25; ++index) {
    const auto step = static_cast<float>(index);
    junction.things.push_back(
        {static_cast<ObjectClass>(index % kObjectClassCount), {3 * step - 40, -25 - step}, {step / 2, 0}});
  }
  const auto alter = [&](const char* name, auto change) {
    junction.drivers.at(name).tamper = [=](Report& report, int) {
      std::ranges::for_each(report.objects, change);
    };
  };
  alter("liar", [](Detection& object) { object.velocity = Vec2{-9, 4}; });
  alter("a", [](Detection& object) { object.velocity.reset(); });
  alter("b", [](Detection& object) { object = {.kind = object.kind, .offset = object.offset}; });
  junction.drivers.at("c").every = 3;
  std::vector<Bytes> scenes;
  for (int round = 0; round < 40; ++round) {
    junction.run(100ms);
    for (const SceneObject& object : junction.scene())
      scenes.emplace_back(encode(object)).push_back(object.borne_out.bits());
  }
  hwy::SetSupportedTargetsForTest(0);
  return scenes;
}

TEST(Processors, AllCutTheSameScenesWhateverTheWidthOfTheirVectors) {
  const std::vector<Bytes> expected = scenes_with(0);
  ASSERT_GT(expected.size(), 1000);
  for (const std::int64_t instructions : hwy::SupportedAndGeneratedTargets())
    EXPECT_TRUE(scenes_with(instructions) == expected) << hwy::TargetName(instructions);
}

}  // namespace
}  // namespace harborline::fusion
