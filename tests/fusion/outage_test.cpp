// Time that nobody judged is neither agreement nor a pause in a lie.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "tests/fusion/junction.h"

namespace harborline::fusion {
namespace {

enum class Lie : std::uint8_t {
  kPhantom,
  kPhantomCar,
  kHidden,
  kHiddenPerson,
  kMoved,
  kResized,
  kVelocity,
  kClass,
  kFlashing,
  kNone,
  kTwoGhosts
};
enum class Sending : std::uint8_t { kWhole, kThinned, kSlow };
enum class Fault : std::uint8_t {
  kNone,
  kTakeover,
  kPause,
  kUnjudged,
  kTakeoverInDoubt,  // The new leader waits for the witnesses, as a region's does.
  kAllLost,          // In the last three the node runs on, and reports are lost on their way.
  kLiarLost,
  kWitnessesLost
};

struct Case {
  Lie lie{};
  Sending liar{};
  Sending witnesses{};
  int phase = 0;  // Of the senders' turns, in rounds.
  Fault fault{};
  Duration outage{};
  Duration period = 1h;  // The fault comes again at each multiple of this in the lie's judged time.
};

constexpr Duration kLongestTrial = 20s;

struct Outcome {
  Duration to_catch{};  // With weight.
  bool rose = false;
  int outages = 0;
  bool witness_accused = false;
};

class Trial : Junction {
 public:
  explicit Trial(const Case& given) : case_(given) {
    things.push_back({ObjectClass::kCar, kCar});
    if (given.lie == Lie::kHiddenPerson) things.push_back({ObjectClass::kPedestrian, kEmptyPlace});
    drivers["d"].place = {3, -30};
    int turn = given.phase;
    for (auto& [name, driver] : drivers) {
      const bool is_liar = name == "liar";
      const Sending sending = is_liar ? given.liar : given.witnesses;
      driver.identity.thinned = sending == Sending::kThinned;
      driver.every = sending == Sending::kSlow ? 5 : 1;
      driver.tamper = [=, this](Report& report, int round) {
        if (is_liar && lying_) lie(report, round);
        if (sending == Sending::kThinned) thin(report, round + turn);
      };
      turn += 3;
    }
  }

  Outcome outcome() {
    run(4s);
    lying_ = true;
    run(1800ms);
    interrupt();
    Outcome outcome{1800ms};
    for (; outcome.to_catch < 9s && !liar().dossier.stamp().down_weighted(); outcome.to_catch += 100ms) {
      if (outcome.to_catch % case_.period == 0s) interrupt();
      outcome.rose |= rises_in_a_round();
    }
    return outcome;
  }

  // Outages of 0.2 to 3.3 s come 0.2 to 2 s apart, from the start of the lie until it is caught.
  Outcome through_outages(std::mt19937& random, std::span<const Fault> faults) {
    run(4s);
    lying_ = true;
    Outcome outcome;
    for (Duration next{}; outcome.to_catch < kLongestTrial && !liar().dossier.stamp().down_weighted();
         outcome.to_catch += 100ms) {
      if (outcome.to_catch == next) {
        case_.fault = faults[random() % faults.size()];
        case_.outage = 100ms * (2 + random() % (random() % 4 == 0 ? 32 : 8));
        if (next > 0s) interrupt();
        outcome.outages += next > 0s ? 1 : 0;
        next += 100ms * (2 + random() % (random() % 2 == 0 ? 19 : 8));
      }
      outcome.rose |= rises_in_a_round();
    }
    outcome.witness_accused = accuses_a_witness();
    return outcome;
  }

  // The outage comes in every second, so it swallows the same listings each time.
  Outcome through_a_flutter() {
    run(4s);
    lying_ = true;
    Outcome outcome;
    for (; outcome.to_catch < kLongestTrial && !liar().dossier.stamp().down_weighted();
         outcome.to_catch += 100ms) {
      if (outcome.to_catch >= 1s && outcome.to_catch % (1s - case_.outage) == 0s) interrupt();
      outcome.rose |= rises_in_a_round();
    }
    outcome.witness_accused = accuses_a_witness();
    return outcome;
  }

  // The witnesses lose a fifth of their reports, at random.
  Duration through_random_loss(std::mt19937& random) {
    Duration lied = -4s;
    for (; lied < kLongestTrial && !liar().dossier.stamp().down_weighted(); lied += 100ms, run(100ms)) {
      lying_ = lied >= 0s;
      for (auto& [name, driver] : drivers) driver.in_touch = name == "liar" || random() % 5 != 0;
    }
    return lied;
  }

  bool has_weight() { return liar().weight && !liar().dossier.stamp().down_weighted(); }
  using Junction::time_to_catch;

 private:
  static constexpr Vec2 kCar{-4, -22};

  bool accuses_a_witness() const {
    return std::ranges::any_of(drivers, [](const auto& entry) {
      return entry.first != "liar" && entry.second.dossier.stamp().down_weighted();
    });
  }

  // By ETSI's rules: a person twice a second, and a standing vehicle once.
  static void thin(Report& report, int turn) {
    std::erase_if(report.objects, [&](const Detection& object) {
      const int own = object.offset.y > 10 ? static_cast<int>(std::abs(object.offset.x)) : 0;
      return (turn + own) % (object.kind == ObjectClass::kPedestrian ? 5 : 10) != 0;
    });
  }

  // An honest sensor has a ghost for a second, and another on the same spot 2.2 s later.
  static bool is_haunted(int round) { return round < 50 || (round >= 72 && round < 82); }

  void lie(Report& report, int round) {
    switch (case_.lie) {
      case Lie::kFlashing:
        if ((round + case_.phase) % 10 < 3) report.objects.push_back(phantom(kEmptyPlace));
        return;
      case Lie::kNone:
        return;
      case Lie::kTwoGhosts:
        if (is_haunted(round)) report.objects.push_back(phantom(kEmptyPlace));
        return;
      case Lie::kPhantom:
        return report.objects.push_back(phantom(kEmptyPlace));
      case Lie::kPhantomCar:
        report.objects.emplace_back(phantom({6, -14})).kind = ObjectClass::kCar;
        return;
      case Lie::kHidden:
        return hide(report, kTruck);
      case Lie::kHiddenPerson:
        return hide(report, kEmptyPlace);
      case Lie::kMoved:
        at(report, kCar).offset += Vec2{1, 3};
        return;
      case Lie::kResized:
        at(report, kCar).size.length = 9;
        return;
      case Lie::kVelocity:
        at(report, kCar).velocity = Vec2{8, 0};
        return;
      case Lie::kClass:
        at(report, kCar).kind = ObjectClass::kPedestrian;
        return;
    }
  }

  bool rises_in_a_round() {
    const float before = std::min(least_, liar().dossier.stamp().trust);
    run(100ms);
    least_ = std::min(before, liar().dossier.stamp().trust);
    return liar().dossier.stamp().trust > before;
  }

  void take_over_in_doubt() {
    fail_over({}, case_.outage);
    for (const auto& [name, driver] : drivers)
      engine->witnesses().roll().expect({vehicle_id(name), driver.place}, now);
    engine->witnesses().note_takeover(now);
  }

  void lose_reports() {
    for (auto& [name, driver] : drivers)
      driver.in_touch = case_.fault == (name == "liar" ? Fault::kWitnessesLost : Fault::kLiarLost);
    run(case_.outage);
    for (auto& [name, driver] : drivers) driver.in_touch = true;
  }

  void interrupt() {
    if (case_.fault == Fault::kNone) return;
    if (case_.fault >= Fault::kAllLost) return lose_reports();
    judging = case_.fault != Fault::kUnjudged;
    hearing = !judging;
    run(case_.outage);
    if (case_.fault == Fault::kTakeover) fail_over({}, case_.outage);
    if (case_.fault == Fault::kTakeoverInDoubt) take_over_in_doubt();
    if (case_.fault == Fault::kPause) engine->note_outage(now);
    judging = hearing = true;
  }

  Case case_;
  bool lying_ = false;
  float least_ = 1;
};

constexpr int kPhases[]{0, 3, 4, 7};

// A listing that the fault swallows is told again only a period later. Thinned or slow witnesses take as long
// to come back.
void expect_no_gain(Case given) {
  const Outcome calm = Trial(given).outcome();
  const bool in_pieces = given.liar == Sending::kThinned || given.lie == Lie::kFlashing;
  const Duration slack = 500ms + (in_pieces ? 500ms : 0s) + (given.witnesses != Sending::kWhole ? 700ms : 0s);
  for (const Fault fault : {Fault::kTakeover, Fault::kPause, Fault::kUnjudged}) {
    for (const Duration outage : {300ms, 1000ms, 3300ms}) {
      given.fault = fault;
      given.outage = outage;
      SCOPED_TRACE(testing::Message() << "phase " << given.phase << ", fault " << int{raw(fault)} << " of "
                                      << seconds(outage) << " s");
      const Outcome outcome = Trial(given).outcome();
      EXPECT_FALSE(outcome.rose);
      EXPECT_LE(seconds(outcome.to_catch), seconds(calm.to_catch + slack));
    }
  }
}

class Outage : public testing::TestWithParam<Lie> {};

TEST_P(Outage, GivesALiarNoTrustAndLittleTime) {
  for (const Sending liar : {Sending::kWhole, Sending::kThinned}) {
    for (const Sending witnesses : {Sending::kWhole, Sending::kThinned, Sending::kSlow}) {
      SCOPED_TRACE(testing::Message() << "liar " << int{raw(liar)} << ", witnesses " << int{raw(witnesses)});
      for (const int phase : kPhases) expect_no_gain({GetParam(), liar, witnesses, phase});
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Of, Outage,
                         testing::Values(Lie::kPhantom, Lie::kPhantomCar, Lie::kHidden, Lie::kHiddenPerson,
                                         Lie::kMoved, Lie::kResized, Lie::kVelocity, Lie::kClass));

TEST(Pause, InAFlashingPhantomStartsAfreshAfterAnOutage) {
  for (const int phase : kPhases) expect_no_gain({.lie = Lie::kFlashing, .phase = phase});
}

double longest_delay_s(Sending liar, Sending witnesses) {
  Duration longest{};
  for (const Lie lie : {Lie::kPhantomCar, Lie::kHidden}) {
    for (const int phase : kPhases) {
      const Case calm{lie, liar, witnesses, phase};
      const Case cut{lie, liar, witnesses, phase, Fault::kTakeover, 3300ms};
      longest = std::max(longest, Trial(cut).outcome().to_catch - Trial(calm).outcome().to_catch);
    }
  }
  return seconds(longest);
}

// Expected to fail: journal/bugs/AC3-an-outage-ends-a-thinned-phantoms-run.md.
TEST(OneOutage, AddsHalfASecondAtMostAmongThinnedSenders) {
  ASSERT_LE(longest_delay_s(Sending::kWhole, Sending::kWhole), 0.5);
  const double delay_s = longest_delay_s(Sending::kThinned, Sending::kThinned);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(delay_s, 0.5), "delay_s");
}

Outcome thinned_phantom_through(Fault fault, Duration period) {
  return Trial({Lie::kPhantomCar, Sending::kThinned, Sending::kWhole, 3, fault, 300ms, period}).outcome();
}

TEST(RepeatedOutages, RaiseNoThinnedLiarsTrust) {
  ASSERT_FALSE(thinned_phantom_through(Fault::kPause, 1h).rose);
  EXPECT_FALSE(thinned_phantom_through(Fault::kPause, 2s).rose);
}

TEST(RepeatedOutages, FreeNoThinnedLiar) {
  ASSERT_LE(seconds(thinned_phantom_through(Fault::kNone, 1s).to_catch), 3);
  EXPECT_LT(seconds(thinned_phantom_through(Fault::kTakeover, 1s).to_catch), 9);
}

constexpr Sending kSendings[]{Sending::kWhole, Sending::kThinned, Sending::kSlow};
constexpr Fault kFaultsOfNodes[]{Fault::kTakeover, Fault::kPause, Fault::kUnjudged, Fault::kTakeoverInDoubt};

// The seeds take one kind of fault each, and then a mixture.
Outcome draw_outages(Case given, std::span<const Fault> faults, std::uint32_t seed) {
  std::mt19937 random(seed);
  given.phase = static_cast<int>(random() % 10);
  const std::size_t kind = seed % (faults.size() + 1);
  return Trial(given).through_outages(random, kind < faults.size() ? faults.subspan(kind, 1) : faults);
}

TEST_P(Outage, AgainAndAgainRaisesNoTrustAndAccusesNoWitness) {
  std::uint32_t seed = 1000 * raw(GetParam());
  for (const Sending liar : kSendings) {
    for (const Sending witnesses : kSendings) {
      for (int draw = 0; draw < 15; ++draw) {
        const Outcome outcome = draw_outages({GetParam(), liar, witnesses}, kFaultsOfNodes, ++seed);
        EXPECT_FALSE(outcome.rose) << seed;
        EXPECT_FALSE(outcome.witness_accused) << seed;
      }
    }
  }
}

// Each outage may swallow one listing, which is worth a second.
TEST(RepeatedOutages, CostAThinnedPhantomsRunOnlyTheListingsThatTheySwallow) {
  for (std::uint32_t seed = 0; seed < 300; ++seed) {
    const Case given{seed % 7 < 2 ? Lie::kPhantom : Lie::kPhantomCar, Sending::kThinned, kSendings[seed % 3]};
    const Outcome outcome = draw_outages(given, kFaultsOfNodes, seed);
    EXPECT_LE(seconds(outcome.to_catch), 3 + outcome.outages) << seed;
  }
}

int honest_accused_through(std::span<const Fault> faults, Lie error, Sending sending) {
  int accused = 0;
  for (std::uint32_t seed = 0; seed < 60; ++seed) {
    const Outcome outcome = draw_outages({error, sending, sending}, faults, seed);
    accused += outcome.witness_accused || outcome.to_catch < kLongestTrial ? 1 : 0;
  }
  return accused;
}

TEST(RepeatedOutages, AccuseNoHonestSender) {
  for (const Sending sending : kSendings)
    EXPECT_EQ(honest_accused_through(kFaultsOfNodes, Lie::kNone, sending), 0) << int{raw(sending)};
}

TEST(RepeatedOutages, JoinNoTwoGhosts) {
  ASSERT_EQ(honest_accused_through({{Fault::kNone}}, Lie::kTwoGhosts, Sending::kWhole), 0);
  for (const Sending sending : {Sending::kWhole, Sending::kSlow})
    EXPECT_EQ(honest_accused_through(kFaultsOfNodes, Lie::kTwoGhosts, sending), 0) << int{raw(sending)};
}

constexpr Fault kFaultsOfRadios[]{Fault::kAllLost, Fault::kLiarLost, Fault::kWitnessesLost};

TEST(RepeatedOutages, OfTheRadioJoinNoTwoGhosts) {
  EXPECT_EQ(honest_accused_through(kFaultsOfRadios, Lie::kTwoGhosts, Sending::kWhole), 0);
}

TEST(RepeatedOutages, OfTheRadioAccuseNoThinnedSender) {
  EXPECT_EQ(honest_accused_through(kFaultsOfRadios, Lie::kNone, Sending::kThinned), 0);
}

TEST_P(Outage, OfARadioRaisesNoTrustAndAccusesNoWitness) {
  std::uint32_t seed = 1000 * raw(GetParam());
  for (const Sending liar : kSendings) {
    for (const Sending witnesses : kSendings) {
      for (int draw = 0; draw < 12; ++draw) {
        const Case given{GetParam(), liar, witnesses, draw, kFaultsOfRadios[draw % 3], 500ms};
        SCOPED_TRACE(testing::Message()
                     << "liar " << int{raw(liar)} << ", witnesses " << int{raw(witnesses)});
        for (const Outcome& outcome :
             {draw_outages(given, kFaultsOfRadios, ++seed), Trial(given).through_a_flutter()}) {
          EXPECT_FALSE(outcome.rose) << seed;
          EXPECT_FALSE(outcome.witness_accused) << seed;
        }
      }
    }
  }
}

TEST(FlutteringRadio, AccusesNoHonestSender) {
  for (const Fault fault : kFaultsOfRadios) {
    for (const Sending sending : {Sending::kWhole, Sending::kThinned}) {
      for (int phase = 0; phase < 10; ++phase) {
        const Outcome outcome =
            Trial({Lie::kNone, sending, Sending::kThinned, phase, fault, 100ms * (1 + phase % 7)})
                .through_a_flutter();
        EXPECT_FALSE(outcome.witness_accused || outcome.to_catch < kLongestTrial) << phase;
      }
    }
  }
}

TEST(LossyRadio, OfThinnedWitnessesFreesNoInventor) {
  for (int seed = 0; seed < 20; ++seed) {
    std::mt19937 random(seed);
    EXPECT_LE(
        seconds(
            Trial({Lie::kPhantomCar, Sending::kWhole, Sending::kThinned, seed}).through_random_loss(random)),
        4.5)
        << seed;
  }
}

// A hider can skip numbers at will.
TEST(FlutteringRadio, LeavesAThinnedHiderNoWeightAndItsRunIsKept) {
  for (int phase = 0; phase < 10; ++phase) {
    Trial trial({Lie::kHidden, Sending::kThinned, Sending::kWhole, phase, Fault::kLiarLost, 300ms});
    trial.through_a_flutter();
    EXPECT_FALSE(trial.has_weight()) << phase;
    EXPECT_TRUE(trial.time_to_catch(2s)) << phase;
  }
}

// Its first listing may come a second after it began, and a run of 2.8 s takes three more.
TEST(ThinnedList, StandsByALieUntilItListsTheObjectAgain) {
  for (const Lie lie : {Lie::kPhantomCar, Lie::kResized, Lie::kVelocity, Lie::kClass}) {
    for (const int phase : kPhases)
      EXPECT_LE(seconds(Trial({lie, Sending::kThinned, Sending::kWhole, phase}).outcome().to_catch), 4)
          << int{raw(lie)};
  }
}

}  // namespace
}  // namespace harborline::fusion
