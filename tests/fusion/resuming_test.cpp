// The judge takes up again what an outage, or reports that it could not judge, kept from it.
#include <gtest/gtest.h>

#include "tests/fusion/junction.h"

namespace harborline::fusion {
namespace {

class Resuming : public testing::Test, protected Junction {
 protected:
  // Nobody's reports are judged for this long.
  void run_unjudged(Duration span) {
    judging = false;
    run(span);
    judging = true;
  }

  void hide_a_pedestrian() {
    liar().tamper = [this](Report& report, int) { hide(report, kEmptyPlace); };
  }
};

TEST_F(Resuming, AHiderThatBeganUnjudgedIsCaught) {
  things.push_back({ObjectClass::kPedestrian, kEmptyPlace});
  run(3s);
  run_unjudged(500ms);
  hide_a_pedestrian();
  run_unjudged(2s);
  EXPECT_TRUE(time_to_catch(3100ms));
}

TEST_F(Resuming, SoIsOneThatBeganInALongSpellWithoutJudgement) {
  run(3s);
  things.push_back({ObjectClass::kPedestrian, kEmptyPlace});
  run_unjudged(3s);
  hide_a_pedestrian();
  run_unjudged(6s);
  EXPECT_TRUE(time_to_catch(3100ms));
}

TEST_F(Resuming, SoIsOneThatBeganAsANewLeaderCouldNotYetJudge) {
  things.push_back({ObjectClass::kPedestrian, kEmptyPlace});
  run(3s);
  fail_over();
  hide_a_pedestrian();
  run_unjudged(300ms);
  EXPECT_TRUE(time_to_catch(3100ms));
}

TEST_F(Resuming, APhantomAmongSlowWitnessesIsCaughtThoughTheLeaderKeepsChanging) {
  for (const char* name : {"a", "b", "c"}) drivers.at(name).every = 10;
  run(3s);
  liar().tamper = [this](Report& report, int) { report.objects.push_back(phantom(kEmptyPlace)); };
  run(500ms);
  for (int second = 0; second < 3; ++second) {
    fail_over();
    run(1s);
  }
  EXPECT_TRUE(liar().dossier.stamp().down_weighted());
}

TEST_F(Resuming, AThinnedHiderIsCaughtThoughTheLeaderChangesEverySecond) {
  liar().identity.thinned = true;
  run(3s);
  liar().tamper = [this](Report& report, int) { hide(report, kTruck); };
  for (int second = 0; second < 6; ++second) {
    fail_over();
    run(1s);
  }
  EXPECT_TRUE(liar().dossier.stamp().down_weighted());
}

}  // namespace
}  // namespace harborline::fusion
