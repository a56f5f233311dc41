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
  kFlashing
};
enum class Sending : std::uint8_t { kWhole, kThinned, kSlow };
enum class Fault : std::uint8_t { kNone, kTakeover, kPause, kUnjudged };

struct Case {
  Lie lie{};
  Sending liar{};
  Sending witnesses{};
  int phase = 0;  // Of the senders' turns, in rounds.
  Fault fault{};
  Duration outage{};
  Duration period = 1h;  // The fault comes again at each multiple of this in the lie's judged time.
};

struct Outcome {
  Duration to_catch{};  // With weight.
  bool rose = false;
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
    float least = liar().dossier.stamp().trust;
    interrupt();
    Outcome outcome{1800ms};
    for (; outcome.to_catch < 9s && !liar().dossier.stamp().down_weighted(); outcome.to_catch += 100ms) {
      if (outcome.to_catch % case_.period == 0s) interrupt();
      run(100ms);
      outcome.rose |= liar().dossier.stamp().trust > least;
      least = std::min(least, liar().dossier.stamp().trust);
    }
    return outcome;
  }

 private:
  static constexpr Vec2 kCar{-4, -22};

  // By ETSI's rules: a person twice a second, and a standing vehicle once.
  static void thin(Report& report, int turn) {
    std::erase_if(report.objects, [&](const Detection& object) {
      const int own = object.offset.y > 10 ? static_cast<int>(std::abs(object.offset.x)) : 0;
      return (turn + own) % (object.kind == ObjectClass::kPedestrian ? 5 : 10) != 0;
    });
  }

  void lie(Report& report, int round) {
    switch (case_.lie) {
      case Lie::kFlashing:
        if ((round + case_.phase) % 10 < 3) report.objects.push_back(phantom(kEmptyPlace));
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

  void interrupt() {
    if (case_.fault == Fault::kNone) return;
    judging = case_.fault != Fault::kUnjudged;
    hearing = !judging;
    run(case_.outage);
    if (case_.fault == Fault::kTakeover) fail_over({}, case_.outage);
    if (case_.fault == Fault::kPause) engine->note_outage(now);
    judging = hearing = true;
  }

  Case case_;
  bool lying_ = false;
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

Outcome thinned_phantom_through(Fault fault, Duration period) {
  return Trial({Lie::kPhantomCar, Sending::kThinned, Sending::kWhole, 3, fault, 300ms, period}).outcome();
}

// These two are expected to fail: journal/bugs/IC1-repeated-outages-end-a-thinned-phantoms-run.md.
TEST(RepeatedOutages, RaiseNoThinnedLiarsTrust) {
  ASSERT_FALSE(thinned_phantom_through(Fault::kPause, 1h).rose);
  const bool rose = thinned_phantom_through(Fault::kPause, 2s).rose;
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(rose), "rose");
}

TEST(RepeatedOutages, FreeNoThinnedLiar) {
  ASSERT_LE(seconds(thinned_phantom_through(Fault::kNone, 1s).to_catch), 3);
  const bool caught = thinned_phantom_through(Fault::kTakeover, 1s).to_catch < 9s;
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(caught), "caught");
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
