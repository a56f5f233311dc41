// A thinned sender does not answer for the listings that its gateway lost.
#include <gtest/gtest.h>

#include "tests/fusion/junction.h"

namespace harborline::fusion {
namespace {

class GatewayLoss : public testing::Test, protected Junction {
 protected:
  // It lists the truck once a second. For eight seconds, that report and the next two are lost.
  void lose_listings_of(Driver& driver, bool gateway_says_so) {
    driver.identity.thinned = true;
    driver.tamper = [=, this, offset = kTruck - driver.place](Report& report, int round) {
      report.follows_loss = std::exchange(has_lost_, false) && gateway_says_so;
      std::erase_if(report.objects,
                    [&](const Detection& one) { return one.offset == offset && round % 10 != 0; });
    };
    run(3s);
    for (int second = 0; second < 8; ++second) {
      driver.every = 1000;
      run(300ms);
      driver.every = 1;
      has_lost_ = true;
      run(700ms);
    }
  }

 private:
  bool has_lost_ = false;
};

TEST_F(GatewayLoss, GetsNobodyFlaggedAndFreesNoHiderAfterwards) {
  lose_listings_of(liar(), true);
  EXPECT_TRUE(flags.empty());
  EXPECT_GE(liar().dossier.stamp().trust, 0.9F);
  run(1s);
  liar().tamper = [this](Report& report, int) { hide(report, kTruck); };
  EXPECT_TRUE(time_to_catch(3s));
}

TEST_F(GatewayLoss, PassesForHidingUnlessTheGatewayOwnsToIt) {
  lose_listings_of(liar(), false);
  EXPECT_FALSE(flags.empty());
}

TEST_F(GatewayLoss, BeforeTheGatewayGetsNobodyFlaggedAndFreesNoHiderAfterwards) {
  liar().identity.carried = true;
  lose_listings_of(liar(), false);
  run(2s);
  EXPECT_TRUE(flags.empty());
  ASSERT_TRUE(liar().weight && !liar().weight->down_weighted());
  liar().tamper = [this](Report& report, int) { hide(report, kTruck); };
  EXPECT_TRUE(time_to_catch(3s));
}

TEST(ACarriedHiderThatLeavesGaps, KeepsItsWeightHalfASecondLongerAtMostAndIsFlaggedOnceTheyEnd) {
  const auto weighed_rounds = [](int period) {
    Junction junction;
    Driver& hider = junction.liar();
    hider.identity.thinned = hider.identity.carried = true;
    junction.run(3s);
    hider.tamper = [&](Report& report, int) { junction.hide(report, Junction::kTruck); };
    int weighed = 0;
    for (int round = 1; round < 200; ++round) {
      hider.every = round % period == 0 ? 1000 : 1;
      junction.run(100ms);
      weighed += hider.weight && !hider.weight->down_weighted() ? 1 : 0;
    }
    hider.every = 1;
    junction.run(3s);
    EXPECT_TRUE(hider.dossier.stamp().down_weighted()) << period;
    return weighed;
  };
  const int with_no_gap = weighed_rounds(1000);
  for (const int period : {3, 5, 10, 11, 12, 13, 14, 16, 20, 30})
    EXPECT_LE(weighed_rounds(period), with_no_gap + 5) << "a gap every " << period << " rounds";
}

// An honest sender that has the truck in a part which is lost sends the same.
TEST(AListThatMayLackAPart, CostsAHiderItsWeightAndGetsItFlaggedOnceItIsWhole) {
  for (const bool thinned : {false, true}) {
    for (const bool hides : {false, true}) {
      Junction junction;
      Driver& sender = junction.liar();
      sender.identity.thinned = thinned;
      junction.run(3s);
      bool lacks_a_part = true;
      sender.tamper = [&](Report& report, int) {
        report.follows_loss = lacks_a_part;
        if (hides || lacks_a_part) junction.hide(report, Junction::kTruck);
      };
      junction.run(thinned ? 4s : 3s);
      for (int round = 0; round < 200; ++round, junction.run(100ms)) ASSERT_FALSE(sender.weight) << round;
      EXPECT_EQ(junction.engine->last_view().withheld, Cause::kLostReports);
      EXPECT_TRUE(junction.flags.empty());
      lacks_a_part = false;
      junction.run(3s);
      EXPECT_EQ(junction.flags.size(), hides ? 1 : 0);
      EXPECT_EQ(sender.weight.value().down_weighted(), hides);
    }
  }
}

TEST_F(GatewayLoss, ExcusesNoOtherSender) {
  liar().identity.thinned = true;
  liar().tamper = [this](Report& report, int round) {
    if (round >= 75) hide(report, kTruck);
  };
  lose_listings_of(drivers.at("a"), true);
  EXPECT_TRUE(liar().dossier.stamp().down_weighted());
}

TEST_F(GatewayLoss, CostsASenderThatLacksNothingNoWeight) {
  liar().identity.thinned = true;
  liar().every = 2;
  liar().tamper = [](Report& report, int round) { report.follows_loss = round >= 30; };
  run(2s);
  for (int round = 0; round < 300; ++round) {
    run(100ms);
    ASSERT_TRUE(liar().weight) << round;
  }
}

TEST(GatewayThatPleadsLossAgainAndAgain, KeepsNoHidersWeight) {
  for (const int period : {2, 10, 16, 20, 26, 30, 40, 50, 80}) {
    Junction junction;
    Driver& hider = junction.liar();
    hider.identity.thinned = true;
    hider.every = 2;
    junction.run(3s);
    hider.tamper = [&](Report& report, int round) {
      report.follows_loss = round % period < 2;
      junction.hide(report, Junction::kTruck);
    };
    junction.run(5s);
    int weighed = 0;
    for (int round = 0; round < 200; ++round) {
      junction.run(100ms);
      weighed += hider.weight && !hider.weight->down_weighted() ? 1 : 0;
    }
    EXPECT_EQ(weighed, 0) << "a plea every " << period << " rounds";
  }
}

}  // namespace
}  // namespace harborline::fusion
