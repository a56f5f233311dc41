#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "tests/check/clean_run.h"

namespace harborline::check {
namespace {

// The liar's phantom stands, and is unverified. In one scene, spray that all three honest vehicles list is
// verified so far from it.
std::uint64_t phantoms_verified_with_spray_at(float apart_m) {
  constexpr Vec2 kPhantom{5, -6};
  constexpr int kStep = 20;
  const Vec2 spray = kPhantom + Vec2{apart_m, 0};
  CleanRun run;
  for (TruthFrame& frame : run.truth) {
    for (Lie& lie : frame.lies)
      lie = {lie.liar, LieKind::kPhantom, "ghost", ObjectClass::kCar, {}, kPhantom, true, true};
  }
  for (RecordedReport& recorded : run.reports) {
    Report& report = recorded.report;
    if (report.measured != CleanRun::time_at(kStep)) continue;
    const Vec2 place = recorded.vehicle == "liar" ? kPhantom : spray;
    report.objects.push_back(
        {.kind = ObjectClass::kCar, .offset = place - run.city.plane().to_plane(report.position)});
  }
  std::vector<SceneObject>& shown = run.scenes[kStep].scene.objects;
  shown.push_back({ObjectId{2}, ObjectClass::kCar, Status::kUnverified, 3, kPhantom});
  shown.push_back({ObjectId{3}, ObjectClass::kCar, Status::kVerified, 2, spray});
  return run.summary().breaches[Breach::kPhantomVerified].count;
}

// Expected to fail: journal/bugs/CK5-check-takes-spray-for-a-phantom.md.
TEST(Spray, ThatPassesOverAPhantomIsNotTakenForIt) {
  ASSERT_EQ(phantoms_verified_with_spray_at(3), 0);
  const std::uint64_t breaches = phantoms_verified_with_spray_at(0.8F);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(breaches, 0), "breaches");
}

}  // namespace
}  // namespace harborline::check
