// A known issue of recovery. It is expected to fail, after its control.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "tests/judge/bench.h"

namespace harborline::judge {
namespace {

// A vehicle whose trust an error of its own has lowered begins to list a phantom, and never stops. Half a
// second later, something else may come onto that spot, which the witnesses then list.
bool does_trust_rise(bool is_borne_out) {
  Bench bench;
  bench.play(3);
  bench.dossier.trust = 0.6F;
  bench.play(0.5, {phantom()});
  const float lowered = bench.dossier.trust;
  Look later = phantom();
  if (is_borne_out) later = agreed(ObjectClass::kPedestrian, later.claim.position, 101);
  bench.play(5, {later});
  return bench.dossier.trust > lowered;
}

// journal/bugs/JH2-a-liars-trust-rises-in-a-mixed-fleet.md
TEST(OpenCosts, ALiarsTrustDoesNotRiseWhileOthersListSomethingOnItsPhantomsSpot) {
  ASSERT_FALSE(does_trust_rise(false));
  const bool rose = does_trust_rise(true);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(rose), "rose");
}

}  // namespace
}  // namespace harborline::judge
