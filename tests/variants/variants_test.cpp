// The ablation is fair only if each variant works, and lacks just what its name says.
#include <gmock/gmock.h>

#include "tests/trust/junction.h"
#include "variants/contender.h"
#include "variants/pooled.h"

namespace harborline::variants {
namespace {

using trust::Junction;

// A junction judged by one contender, after a second of honest reports.
class Contest : public Junction {
 public:
  explicit Contest(Contender contender) {
    engine = std::make_unique<trust::Engine>(city, RegionId{0}, contender.adjust({}), contender.examiner());
    run(1s);
  }

  std::optional<Duration> time_to_catch_hider() {
    liar().tamper = [this](Report& report, int) { hide(report, kTruck); };
    return time_to_catch(10s);
  }
};

TEST(Variants, NoneBlamesAnHonestVehicle) {
  for (const Contender& contender : all_contenders()) {
    Contest contest(contender);
    contest.run(10s);
    for (const auto& [name, driver] : contest.drivers)
      EXPECT_FALSE(driver.dossier.stamp().down_weighted()) << contender.name() << ' ' << contender.setting;
  }
}

TEST(Variants, EachThatKeepsPairsCatchesAHiddenTruck) {
  for (const Method method :
       {Method::kProduct, Method::kNoSecondTier, Method::kNoScreening, Method::kNoLeaveOneOut})
    EXPECT_TRUE(Contest({method}).time_to_catch_hider()) << Contender{method}.name();
}

TEST(Variants, SumsAloneCatchAMovedTruckInTime) {
  Contest contest({Method::kNoSecondTier});
  contest.liar().tamper = [&](Report& report, int) { contest.at(report, Contest::kTruck).offset.x += 5; };
  EXPECT_TRUE(contest.time_to_catch(3s));
}

TEST(Variants, OneLieIsDilutedInOneScoreForTheVehicle) {
  EXPECT_FALSE(Contest({Method::kBroadOnly}).time_to_catch_hider());
  EXPECT_FALSE(Contest({Method::kPooled, 0.5F}).time_to_catch_hider());
}

TEST(Variants, ThePooledScoreCatchesAVehicleThatReportsNothing) {
  Contest contest({Method::kPooled, 0.5F});
  contest.liar().tamper = [](Report& report, int) { report.objects.clear(); };
  EXPECT_TRUE(contest.time_to_catch(20s));
}

TEST(Variants, OnlyScreeningSparesThePairsThatAgree) {
  EXPECT_THAT(Contest({Method::kNoSecondTier}).liar().dossier.pairs, testing::IsEmpty());
  Contest unscreened({Method::kNoScreening});
  EXPECT_GE(unscreened.liar().dossier.pairs.size(), unscreened.things.size());
}

TEST(Variants, ALowerSettingConvictsSooner) {
  const auto rash = Contest({Method::kProduct, 0.5F}).time_to_catch_hider();
  ASSERT_TRUE(rash);
  EXPECT_LT(rash, Contest({Method::kProduct, 1.4F}).time_to_catch_hider());
}

TEST(PooledBeta, TheNegativityBiasWeighsAMissAboveAnAgreement) {
  Beta agreed;
  agreed.observe(1, 1, 4);
  Beta missed;
  missed.observe(0, 1, 4);
  EXPECT_FLOAT_EQ(agreed.gained_alpha, 0.5F);
  EXPECT_FLOAT_EQ(missed.gained_beta, 3.2F);
}

}  // namespace
}  // namespace harborline::variants
