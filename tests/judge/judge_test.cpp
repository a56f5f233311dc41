#include <gtest/gtest.h>

#include <random>

#include "tests/judge/bench.h"

namespace harborline::judge {
namespace {

Look altered(auto change) {
  Look look = agreed(ObjectClass::kCar, {0, 20}, 100);
  change(look.claim);
  return look;
}

// For a make that slips at this rate, and a vehicle that has slipped so many times itself.
double seconds_to_catch_after(float makes_slips, int own_slips, const Look& lie) {
  Bench bench;
  bench.dossier.make_rates[kSlips] = makes_slips;
  for (int slip = 0; slip < own_slips; ++slip)
    bench.play(0.1, {phantom({5 * static_cast<float>(slip), -15})});
  bench.play(5);
  return bench.seconds_to_catch(always(lie));
}

// Cars that the vehicle lists as witnesses do, in an arc behind it.
void add_far_cars(std::uint32_t count, float apart_deg, std::vector<Look>& looks) {
  for (std::uint32_t car = 0; car < count; ++car)
    looks.push_back(
        agreed(ObjectClass::kCar, direction_of(90 + apart_deg * static_cast<float>(car)) * 45, car + 1));
}

TEST(Judge, CatchesEachHarmfulLieInThreeSecondsAtAnyRate) {
  const std::vector lies{std::pair(hidden(), FlagKind::kHidden),
                         {phantom(), FlagKind::kPhantom},
                         {altered([](Figure& claim) { claim.position.y += 3.2F; }), FlagKind::kAltered},
                         {altered([](Figure& claim) { claim.velocity.x = 15; }), FlagKind::kAltered}};
  for (const auto& [lie, kind] : lies) {
    for (const float step_s : {0.02F, 0.1F, 0.2F, 0.5F}) {
      Bench bench;
      bench.step_s = step_s;
      bench.play(2, {truck()});
      const double seconds = bench.seconds_to_catch(always(lie));
      EXPECT_TRUE(seconds > 1.5 && seconds <= 3.01)
          << name_of(kind) << " took " << seconds << " s at steps of " << step_s;
      ASSERT_EQ(bench.dossier.open_flags.size(), 1);
      EXPECT_EQ(bench.dossier.open_flags[0].kind, kind);
    }
  }
}

TEST(Judge, AMissInTheNextLaneTakesNothingFromTheRunOfAHiddenTruck) {
  Bench bench;
  const Look car = agreed(ObjectClass::kCar, {3.5F, 20}, 102);
  Look lorry = truck();
  lorry.reference.axis = lorry.claim.axis = {0, 1};
  bench.play(2, {car, lorry});
  const auto looks_at = [&](int report) {
    return std::vector{report % 10 == 9 ? hidden(car) : car, hidden(lorry)};
  };
  EXPECT_LE(bench.seconds_to_catch(looks_at), 3);
}

TEST(Judge, CatchesAWrongBoxClassOrHeadingInTime) {
  for (const Look& lie :
       {altered([](Figure& claim) { claim.size.length *= 2; }),
        altered([](Figure& claim) { claim.kind = ObjectClass::kPedestrian; }), altered([](Figure& claim) {
          claim.axis = {0, 1};
        })})
    EXPECT_LT(Bench().seconds_to_catch(always(lie)), 10);
}

TEST(Judge, BlamesNobodyOnOneWitnessOrAnEvenSplit) {
  Look alone = hidden();
  alone.others = {1, 1, 1, 0, 0.9F};
  Look split = hidden();
  split.others = {2, 2, 2, 2, 1.8F, 1.8F, 14};
  Look unrefuted = phantom();
  unrefuted.others = {.missed = 1, .missed_weight = 0.9F, .miss_nats = 10};
  for (const Look& look : {alone, split, unrefuted})
    EXPECT_EQ(Bench().seconds_to_catch(always(look)), INFINITY);
}

TEST(Judge, GivesOneAccompliceNoVeto) {
  Look seconded = phantom();
  seconded.others.seen = seconded.others.sure = 1;
  seconded.others.seen_weight = 0.9F;
  EXPECT_LE(Bench().seconds_to_catch(always(seconded)), 3);
}

TEST(Judge, ExcusesAMissBehindARealBoxAndNotBehindARefutedOne) {
  const Look car = hidden(agreed(ObjectClass::kCar, {0, 25}, 100));
  Look screen = agreed(ObjectClass::kTruck, {0, 12}, 102);
  EXPECT_EQ(Bench().seconds_to_catch([&](int) { return std::vector{car, screen}; }), INFINITY);
  screen.others = phantom().others;
  std::vector looks{car, screen};
  Bench bench;
  bench.try_report({bench.sender, {}, {}, {1, 0}, 0.1F, {}, looks});
  EXPECT_GT(bench.vote_on(0).nats, kLeastVoteNats);
}

TEST(Judge, ForgivesALapseOrAGhostOfASecondEveryMinute) {
  Bench bench;
  for (int minute = 0; minute < 10; ++minute) {
    bench.play(1, {hidden()});
    bench.play(29, {truck()});
    bench.play(1, {phantom()});
    bench.play(29);
  }
  EXPECT_EQ(bench.dossier.flags_raised, 0);
  EXPECT_GE(bench.dossier.stamp().trust, 0.9F);
}

// Nobody knows how long it would have lasted, and a lie must not lengthen its own limit.
TEST(Judge, LearnsNothingFromARunThatASilenceCutShort) {
  for (const float silence_s : {0.1F, 10.0F}) {
    Bench bench;
    bench.play(1.3, {phantom()});
    bench.judge_one({}, silence_s);
    bench.dossier = read_dossier(stored(bench.dossier)).value();
    bench.play(3);
    EXPECT_EQ(bench.dossier.tallies[kLongGhosts].sum > 0, silence_s < 1) << silence_s;
  }
}

TEST(Judge, CatchesLiesThatAreToldInPieces) {
  for (const int period : {1, 5, 10}) {
    const auto on_off = [&](int report) {
      return std::vector{report / period % 2 == 0 ? hidden() : truck()};
    };
    EXPECT_LT(Bench().seconds_to_catch(on_off), 12) << period;
  }
  EXPECT_LT(Bench().seconds_to_catch(
                [](int report) { return std::vector<Look>(report % 10 == 0 ? 1 : 0, phantom()); }),
            3.5);
  const auto hopping = [](int report) {
    return std::vector{phantom({static_cast<float>(report / 10 % 6) * 5 - 12, 15})};
  };
  EXPECT_LT(Bench().seconds_to_catch(hopping), 12);
}

TEST(Judge, KeepsAPairsEvidenceThroughTrueReportsAndTakeovers) {
  Dossier dossier;
  float guilt = 0;
  int lapses = 0;
  for (; dossier.open_flags.empty() && lapses < 20; ++lapses) {
    Bench heir;
    heir.dossier = dossier;
    heir.play(0.3, {hidden()});
    heir.play(0.1, {truck()});
    dossier = read_dossier(stored(heir.dossier)).value();
    ASSERT_EQ(dossier.pairs.size(), 1);
    const Pair& pair = dossier.pairs[0];
    EXPECT_GT(pair.guilt(), std::exchange(guilt, pair.guilt()));
    EXPECT_EQ(pair.second_tier(), pair.sum() >= kPromotion);
    if (pair.second_tier()) {
      EXPECT_LE(dossier.trust, std::max(pair.score(), kDownWeightedBelow) + 0.01F);
    }
  }
  EXPECT_TRUE(lapses > 3 && lapses < 15) << lapses;
}

TEST(Judge, BanksNoCreditForASteadyLieWhileAPairIsKept) {
  Bench bench;
  for (int lapse = 0; lapse < 10; ++lapse) {
    bench.play(0.3, {hidden()});
    bench.play(1.7, {truck()});
  }
  ASSERT_GT(bench.dossier.pairs.at(0).alpha(), 2);
  EXPECT_LE(bench.seconds_to_catch(always(hidden())), Bench().seconds_to_catch(always(hidden())));
}

TEST(Judge, IsQuickerOnlyWhereBothTheMakeAndTheVehicleNeverSlip) {
  const auto seconds_to_catch = [](float makes_slips, int own_slips) {
    return seconds_to_catch_after(makes_slips, own_slips, hidden(agreed(ObjectClass::kCar, {0, 20}, 100)));
  };
  const double cautious_s = seconds_to_catch(0.1F, 4);
  EXPECT_LT(seconds_to_catch(0.001F, 0), cautious_s - 0.3);
  EXPECT_EQ(seconds_to_catch(0.1F, 0), cautious_s);
  EXPECT_EQ(seconds_to_catch(0.001F, 4), cautious_s);
  // With too few groups to know the make, its own record decides.
  EXPECT_NEAR(seconds_to_catch(0, 0), 2.4, 0.01);
  EXPECT_EQ(seconds_to_catch(0, 4), cautious_s);
}

TEST(Judge, BlamesAFlawlessSensorForANearPersonItNeverListedOnlyIfItListsOthers) {
  const auto seconds_to_catch = [](bool lists_another, float distance_m) {
    Bench bench;
    bench.dossier.make_rates[kSlips] = 0.001F;
    bench.play(5, std::vector(lists_another ? 1 : 0, agreed(ObjectClass::kPedestrian, {-5, 10}, 102)));
    Look person = hidden(agreed(ObjectClass::kPedestrian, {0, distance_m}, 100));
    person.before = Before::kUnlisted;
    return bench.seconds_to_catch(always(person));
  };
  EXPECT_LE(seconds_to_catch(true, 20), 3.01);
  EXPECT_EQ(seconds_to_catch(false, 20), INFINITY);
  EXPECT_EQ(seconds_to_catch(true, 30), INFINITY);
}

TEST(Judge, LeavesSlackForAFaultInCatchingAPhantomUntilTheMakeOrTheVehicleSlips) {
  const auto seconds_to_catch = [](float makes_slips, int own_slips) {
    return seconds_to_catch_after(makes_slips, own_slips, phantom());
  };
  EXPECT_LT(seconds_to_catch(0, 0), 2.45);
  EXPECT_GT(seconds_to_catch(0.1F, 0), 2.45);
  EXPECT_GT(seconds_to_catch(0, 4), 2.45);
}

TEST(Judge, BlamesAFlawlessSensorForAFarPersonOnlyAtADistanceAtWhichItSawThem) {
  const auto seconds_to_catch = [](float receding_mps) {
    Bench bench;
    bench.dossier.make_rates[kSlips] = 0.001F;
    bench.dossier.make_rates[kMissOpenSmall] = 0.01F;
    bench.play(5, {agreed(ObjectClass::kPedestrian, {0, 36}, 100)});
    const auto walking = [&](int report) {
      Look look = hidden(agreed(ObjectClass::kPedestrian,
                                {0, 36 + receding_mps * kReportS * static_cast<float>(report)}, 100));
      look.reference.velocity = {0, receding_mps};
      look.before = report == 0 ? Before::kListed : Before::kUnlisted;
      return std::vector{look};
    };
    return bench.seconds_to_catch(walking, 6);
  };
  EXPECT_LT(seconds_to_catch(0), 3);
  EXPECT_LT(seconds_to_catch(-1), 3);
  EXPECT_EQ(seconds_to_catch(1), INFINITY);
}

// A bus in the next lane is close to the line of sight, and hides nothing by our geometry.
TEST(Judge, ForgivesFlickerBesideALongVehicleOnlyIfTheMakeLosesObjectsThere) {
  const auto seconds_to_catch = [](float missed_beside_long, float bus_m) {
    Bench bench;
    bench.dossier.make_rates[kMissOpen] = 0.01F;
    bench.dossier.make_rates[kMissBesideLong] = missed_beside_long;
    Look bus = agreed(ObjectClass::kBus, {bus_m, 12}, 102);
    Look lorry = truck();
    bus.reference.axis = bus.claim.axis = lorry.reference.axis = lorry.claim.axis = {0, 1};
    return bench.seconds_to_catch(
        [&](int report) {
          return std::vector{bus, report % 3 == 0 ? hidden(lorry) : lorry};
        },
        10);
  };
  EXPECT_EQ(seconds_to_catch(0.03F, 4.5F), INFINITY);
  EXPECT_LT(seconds_to_catch(0.001F, 4.5F), 5);
  EXPECT_LT(seconds_to_catch(0.03F, 25), 5);
}

TEST(Judge, ForgivesFlickerOfATruckThatManyWitnessesLoseTooButNotASteadyMiss) {
  const auto seconds_to_catch = [](std::uint8_t also_missing, int every) {
    Bench bench;
    bench.dossier.make_rates[kMissOpen] = 0.01F;
    Look dark = truck();
    dark.others = {30, 30, 30, also_missing, 27, 0.9F * static_cast<float>(also_missing)};
    return bench.seconds_to_catch(
        [&](int report) { return std::vector{report % every == 0 ? hidden(dark) : dark}; });
  };
  EXPECT_LT(seconds_to_catch(1, 6), 15);
  EXPECT_EQ(seconds_to_catch(5, 6), INFINITY);
  EXPECT_LT(seconds_to_catch(5, 1), 2.5);
}

// Something that nobody reports may have stopped in the way of both.
TEST(Judge, IsSlowerToBlameASensorThatSlipsForTwoStandingCarsAtOnceButNotForATruck) {
  const auto seconds_to_catch = [](float makes_slips, ObjectClass kind) {
    Bench bench;
    bench.dossier.make_rates[kSlips] = makes_slips;
    return bench.seconds_to_catch([&](int report) {
      std::vector looks{hidden(agreed(kind, {0, 20}, 100)), hidden(agreed(ObjectClass::kCar, {12, 16}, 102))};
      for (Look& look : looks) look.before = report == 0 ? Before::kListed : Before::kUnlisted;
      return looks;
    });
  };
  EXPECT_LT(seconds_to_catch(0.1F, ObjectClass::kTruck), 2.5);
  EXPECT_LT(seconds_to_catch(0, ObjectClass::kCar), 7);
  EXPECT_GT(seconds_to_catch(0.1F, ObjectClass::kCar), 10);
  EXPECT_LT(seconds_to_catch(0.1F, ObjectClass::kCar), 25);
}

TEST(Judge, TakesNoLongerOverAStandingTruckThatWasNeverListedIfTheMakeSlips) {
  const auto seconds_to_catch = [](float makes_slips) {
    Bench bench;
    bench.dossier.make_rates[kSlips] = makes_slips;
    Look far = hidden(agreed(ObjectClass::kTruck, {0, 36}, 100));
    far.before = Before::kUnlisted;
    return bench.seconds_to_catch(always(far));
  };
  EXPECT_LT(seconds_to_catch(0.1F), 4);
  EXPECT_EQ(seconds_to_catch(0.1F), seconds_to_catch(0));
}

TEST(Judge, ForgivesThreeGhostsThatFallNearEachOther) {
  Bench bench;
  for (const float east_m : {0.0F, 1.1F, 0.0F}) {
    bench.play(0.1, {phantom({east_m, 15})});
    bench.play(0.9);
  }
  EXPECT_EQ(bench.dossier.flags_raised, 0);
}

TEST(Judge, CatchesATruckHiddenAmongOtherMisses) {
  std::vector looks{hidden()};
  for (const float heading_deg : {300.0F, 330.0F, 40.0F})
    looks.push_back(hidden(agreed(ObjectClass::kCar, direction_of(heading_deg) * 20, looks.size() + 100)));
  Bench bench;
  bench.cars = 0;
  add_far_cars(16, 11, looks);
  EXPECT_LT(bench.seconds_to_catch([&](int /*report*/) { return looks; }), 10);
}

TEST(Judge, BlamesNoMissOnASensorInsideAnothersBox) {
  Bench bench;
  bench.cars = 0;
  std::vector looks{hidden(), agreed(ObjectClass::kTruck, {3, 0.5F}, 102)};
  add_far_cars(14, 12, looks);
  EXPECT_EQ(bench.seconds_to_catch([&](int /*report*/) { return looks; }), INFINITY);
}

TEST(Judge, CatchesAMoveWhoseSightingComesToLieOnANeighbour) {
  Look lone = agreed(ObjectClass::kCar, {3.5F, 34}, 101);
  lone.before = Before::kUnlisted;
  lone.others = phantom().others;
  lone.since_witnessed_s = 100;
  const auto lie = [&](int report) {
    Look car = hidden(agreed(ObjectClass::kCar, {0, 34}, 100));
    if (report > 0) car.before = Before::kUnlisted;
    return report < 8 ? std::vector{car, lone} : std::vector{car};
  };
  Bench bench;
  EXPECT_LE(bench.seconds_to_catch(lie), 3);
  ASSERT_EQ(bench.dossier.open_flags.size(), 1);
  EXPECT_EQ(bench.dossier.open_flags[0].kind, FlagKind::kAltered);
}

// No miss, but it tells the witnesses' account from the vehicle's, so that other groups can take sides.
Look beyond_its_range() { return hidden(agreed(ObjectClass::kCar, {0, -55}, 102)); }

TEST(Judge, DoesNotTakeTheGhostsOfAMakeThatHasManyForALostPosition) {
  Bench bench;
  MakeModel make = built_in_model();
  make.limits_s[raw(Lie::kPhantom)].fill(15);
  bench.model.put(make);
  bench.fit = {4, 6};
  bench.play(30, {beyond_its_range()});
  EXPECT_GE(bench.dossier.stamp().trust, 0.9F);
  bench.fit = {1, 12};
  bench.play(1, {beyond_its_range()});
  EXPECT_TRUE(bench.dossier.bearings.lost());
}

TEST(Judge, AMakesUsualGhostsAddUpToNoFlagThoughHoppingDoes) {
  const auto seconds_to_catch = [](float long_ghosts, int lasts, int every) {
    Bench bench;
    bench.dossier.make_rates[kLongGhosts] = long_ghosts;
    const auto looks_at = [=](int report) {
      const int ghost = report / every;
      return std::vector(report % every < lasts ? 1 : 0,
                         phantom(direction_of(65 * static_cast<float>(ghost)) * 15));
    };
    return bench.seconds_to_catch(looks_at, 60);
  };
  EXPECT_LT(seconds_to_catch(0, 11, 60), 60);
  EXPECT_EQ(seconds_to_catch(0.027F, 11, 60), INFINITY);
  EXPECT_LT(seconds_to_catch(0.027F, 20, 20), 15);
}

TEST(Judge, CountsLiesBetweenTrueReportsOfAFlood) {
  Bench bench;
  bench.step_s = 0.025F;
  EXPECT_LE(
      bench.seconds_to_catch([](int report) { return std::vector{report % 2 == 0 ? hidden() : truck()}; }),
      3);
}

TEST(Judge, MakesRoomForALieAmongRunsThatNeverConvict) {
  Bench bench;
  std::vector<Look> looks;
  for (std::uint32_t turn = 0; turn < kMaxPairs; ++turn) {
    const Vec2 place = direction_of(27 + 16 * static_cast<float>(turn)) * 11;
    looks.emplace_back(hidden(agreed(ObjectClass::kPedestrian, place, 200 + turn))).before =
        Before::kUnlisted;
  }
  for (std::uint32_t turn = 0; turn < 30; ++turn)
    looks.push_back(agreed(ObjectClass::kCar, direction_of(12 * static_cast<float>(turn)) * 53, 300 + turn));
  bench.play(8, looks);
  ASSERT_EQ(bench.dossier.pairs.size(), kMaxPairs);
  ASSERT_FALSE(bench.dossier.stamp().down_weighted());
  looks.push_back(phantom());
  EXPECT_LE(bench.seconds_to_catch([&](int /*report*/) { return looks; }), 3);
}

// A table of pairs that is full of runs on these, each of which `spoil` makes a disagreement.
std::vector<Look> fill_pairs(Bench& bench, ObjectClass kind, const auto& spoil) {
  std::vector<Look> looks;
  for (std::uint32_t turn = 0; turn < kMaxPairs; ++turn)
    spoil(
        looks.emplace_back(agreed(kind, direction_of(60 + 20 * static_cast<float>(turn)) * 30, 200 + turn)));
  for (std::uint32_t turn = 0; turn < 30; ++turn)
    looks.push_back(agreed(ObjectClass::kCar, direction_of(12 * static_cast<float>(turn)) * 53, 300 + turn));
  bench.play(8, looks);
  EXPECT_EQ(bench.dossier.pairs.size(), kMaxPairs);
  EXPECT_FALSE(bench.dossier.stamp().down_weighted());
  return looks;
}

TEST(Judge, MakesRoomForALieAmongRunsThatAreJustTooWeakToConvict) {
  for (const Look& lie : {phantom(), hidden()}) {
    Bench bench;
    std::vector<Look> looks = fill_pairs(bench, ObjectClass::kCar, [](Look& look) {
      look.claim.has_velocity = look.reference.has_velocity = true;
      look.claim.velocity = {4.55F, 0};
    });
    ASSERT_GT(bench.dossier.pairs.front().strength, 0.8F);
    looks.push_back(lie);
    EXPECT_LE(bench.seconds_to_catch([&](int /*report*/) { return looks; }), 3);
  }
}

TEST(Judge, MakesRoomForALieAmongRunsThatWaitForWitnesses) {
  for (const Look& lie : {phantom(), hidden()}) {
    Bench bench;
    std::vector<Look> looks = fill_pairs(bench, ObjectClass::kPedestrian, [](Look& look) {
      look.others = phantom().others;
      look.since_witnessed_s = 100;
      look.unheard_seen = 3;
    });
    ASSERT_EQ(bench.dossier.pairs.front().state(), PairState::kWaiting);
    looks.push_back(lie);
    EXPECT_LE(bench.seconds_to_catch([&](int /*report*/) { return looks; }), 3);
  }
}

TEST(Judge, RaisesTrustOnlyWithWitnessedAgreement) {
  Bench bench;
  bench.play(1.8, {hidden()});
  const Stamp suspect = bench.dossier.stamp();
  ASSERT_LT(suspect.trust, 0.7F);
  bench.cars = 0;
  bench.play(60);
  bench.judge_one({}, 5);
  EXPECT_LE(bench.dossier.stamp().trust, suspect.trust);
  bench.cars = 8;
  bench.play(60);
  EXPECT_GE(bench.dossier.stamp().trust, 0.9F);
}

TEST(Judge, GivesALostVehicleNoWeightAndLowersItIfItStaysLost) {
  Bench bench;
  bench.play(5);
  bench.fit = {1, 6};
  bench.play(5, {phantom(), beyond_its_range()});
  EXPECT_TRUE(bench.dossier.bearings.lost());
  EXPECT_TRUE(bench.dossier.pairs.empty());
  EXPECT_GE(bench.dossier.stamp().trust, 0.9F);
  EXPECT_LT(bench.seconds_to_catch([](int) { return std::vector{phantom(), beyond_its_range()}; }), 30);
}

// A new leader or holder has only the stored dossier, and numbers its tracks afresh.
TEST(Judge, ComesToTheSameTrustThroughTakeoversAtAnyReports) {
  for (unsigned seed = 0; seed < 50; ++seed) {
    std::mt19937 random(seed);
    Bench calm;
    auto faulty = std::make_unique<Bench>();
    std::vector<Look> looks;
    bool truck_was_listed = false;
    for (int report = 0; report < 200; ++report) {
      if (random() % 12 == 0)
        looks = {random() % 2 == 0 ? hidden() : truck(), random() % 2 == 0 ? phantom({-9, 12}) : truck()};
      if (!looks.empty() && looks.back().object == truck().object) looks.resize(1);
      if (!looks.empty()) {
        looks.front().before = truck_was_listed ? Before::kListed : Before::kUnlisted;
        truck_was_listed |= claims(looks.front());
      }
      calm.judge_one(looks, 0.1F);
      std::vector<Look> renumbered = looks;
      if (random() % 4 == 0) {
        const Bytes bytes = stored(faulty->dossier);
        faulty = std::make_unique<Bench>();
        faulty->dossier = read_dossier(bytes).value();
        for (Look& look : renumbered)
          std::tie(look.object, look.before) = std::pair(ObjectId{500}, Before::kUnknown);
      }
      faulty->judge_one(renumbered, 0.1F);
      ASSERT_EQ(faulty->dossier.stamp(), calm.dossier.stamp()) << "seed " << seed << ", report " << report;
    }
  }
}

TEST(Judge, KeepsADossierBoundedAndAStrongPairAmongJunk) {
  Bench bench;
  const auto among_junk = [](int report) {
    std::vector looks{hidden()};
    for (int junk = 0; junk < 2; ++junk)
      looks.push_back(phantom(direction_of(static_cast<float>(100 + (report * 2 + junk) * 37 % 160)) * 30));
    return looks;
  };
  EXPECT_LE(bench.seconds_to_catch(among_junk), 3);
  EXPECT_LE(bench.dossier.pairs.size(), kMaxPairs);
  EXPECT_LT(stored(bench.dossier).size(), 1200);
}

// Too weak to convict, and strong enough for the second tier.
Pair doubtful_run(Vec2 place) {
  Pair pair{.lie = Lie::kHidden, .object = ObjectClass::kTruck, .family = Family::kLarge, .position = place};
  pair.cues = open_view(3);
  std::tie(pair.strength, pair.length_s, pair.limit_s, pair.peak) = std::tuple(0.75F, 1.8F, 2.3F, 0.46F);
  return pair;
}

TEST(Trust, DoesNotRiseBecauseGhostsCrowdOutADispute) {
  Bench bench;
  bench.play(3);
  bench.dossier.pairs = {doubtful_run({0, 20})};
  bench.play(0.1);
  const float lowered = bench.dossier.trust;
  for (int ghost = 0; ghost < 30; ++ghost) {
    const auto turn = static_cast<float>(ghost);
    bench.play(0.1, {phantom(direction_of(47 * turn) * 12), phantom(direction_of(47 * turn) * 28)});
  }
  bench.play(0.5);
  EXPECT_LE(bench.dossier.trust, lowered);
}

TEST(Trust, NorWhileWitnessesKeepContradictingARun) {
  Bench bench;
  bench.play(3);
  bench.dossier.trust = 0.5F;
  bench.play(0.4, {phantom()});
  const float lowered = bench.dossier.trust;
  bench.play(1, {phantom()});
  EXPECT_LE(bench.dossier.trust, lowered);
}

TEST(Trust, NorWhileThatRunIsTooWeakToConvict) {
  Bench bench;
  Look look = hidden(agreed(ObjectClass::kCar, {0, 45}, 100));
  bench.dossier.make_rates[kSlips] = bench.dossier.make_rates[kMissOpen] = 0.1F;
  bench.play(3);
  bench.play(0.1, {look});
  look.before = Before::kUnlisted;
  bench.play(1, {look});
  ASSERT_LT(bench.dossier.pairs.at(0).strength, kDrift);
  bench.dossier.trust = 0.6F;
  bench.play(1, {look});
  EXPECT_LE(bench.dossier.trust, 0.6F);
}

TEST(Trust, NorWhileADisputedCarIsOutOfViewUntilItIsListed) {
  Bench bench;
  const Look car = agreed(ObjectClass::kCar, {0, 25}, 100);
  const Look screen = agreed(ObjectClass::kTruck, {0, 12}, 102);
  bench.play(3, {car});
  bench.play(1.5, {hidden(car)});
  const float lowered = bench.dossier.trust;
  ASSERT_LT(lowered, 0.75F);
  bench.play(10, {hidden(car), screen});
  EXPECT_LE(bench.dossier.trust, lowered);
  bench.play(2, {car});
  EXPECT_GT(bench.dossier.trust, lowered);
}

TEST(Trust, NorUntilAMovedCarHasStayedInItsPlace) {
  Bench bench;
  const Look right = altered([](Figure& /*claim*/) {});
  bench.play(3, {right});
  bench.play(1.5, {altered([](Figure& claim) { claim.position.y += 3.2F; })});
  const float lowered = bench.dossier.trust;
  ASSERT_LT(lowered, 0.75F);
  bench.play(2, {right});
  EXPECT_LE(bench.dossier.trust, lowered);
  bench.play(4, {right});
  EXPECT_GT(bench.dossier.trust, lowered);
}

}  // namespace
}  // namespace harborline::judge
