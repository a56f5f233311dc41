// No failure raises trust: a liar's is never higher than in a run that judges the same reports undisturbed.
#include <gtest/gtest.h>

#include <random>

#include "tests/region/street.h"

namespace harborline::region {
namespace {

enum class Lie : std::uint8_t { kHiddenTruck, kHiddenPedestrian, kPhantomPedestrian, kMovedTruck };
enum class Fault : std::uint8_t { kNone, kTakeover, kCrash, kHandoff, kPause };

constexpr int kLieBegins = 20;  // In reports of the liar's, like every time here.
constexpr int kReports = 120;
constexpr float kSpeedMps = 10;

// What the liar's dossier says after each of its reports.
class Drive : Street {
 public:
  Drive(Lie lie, Fault fault, int seed) : lie_(lie), random_(seed) {
    const int first_fault = kLieBegins - 2 + static_cast<int>(random_() % 25);
    // The liar leaves the west region about 10 m past the boundary.
    start_m_ = fault == Fault::kHandoff ? 25 - kSpeedMps * static_cast<float>(first_fault) / 10 : -300;
    for (int report = 0, next_fault = first_fault; report < kReports; ++report) {
      for (std::size_t car = 0; car < kCars.size(); ++car) {
        send_report(car, report);
        wait(25ms);
      }
      if (report == next_fault && fault != Fault::kNone && fault != Fault::kHandoff) {
        strike(fault);
        if (fault != Fault::kPause) next_fault += 1 + static_cast<int>(random_() % 8);
      }
      trust.push_back(liars_trust());
      lost.push_back(lost_);
    }
    handoffs = sites[0].counters.handoffs;
  }

  std::vector<float> trust;
  std::vector<int> lost;  // The liar's first report to a new leader finds no witness there yet, and a crash
                          // also takes its last.
  std::uint64_t handoffs = 0;

 private:
  static constexpr std::array<std::pair<std::string_view, Vec2>, 4> kCars{
      {{"liar", {-15, -6}}, {"a", {15, -6}}, {"b", {-15, 6}}, {"c", {15, 6}}}};

  void strike(Fault fault) {
    // The traffic keeps moving, and nobody reports.
    if (fault == Fault::kPause) return wait(1500ms);
    if (fault == Fault::kTakeover) {
      if (sites[0].pending) wait(5ms);
      apply_changes(sites[0].region->prepare_commit(now), sites[0].committed);
    } else {
      ++lost_;
    }
    ++lost_;
    fail_over(0);
  }

  void send_report(std::size_t car, int number) {
    const auto& [name, station] = kCars.at(car);
    const Vec2 centre{start_m_ + kSpeedMps * static_cast<float>(seconds(now.mono - began_)), 0};
    Report report = report_at(centre + station);
    report.speed_mps = kSpeedMps;
    const auto list = [&, from = station](ObjectClass kind, Vec2 place) {
      report.objects.push_back(
          {.kind = kind, .offset = place - from, .velocity = Vec2{kSpeedMps, 0}, .heading_deg = 90});
    };
    for (const auto& [other, place] : kCars) {
      if (other != name) list(ObjectClass::kCar, place);
    }
    const auto tells = [&](Lie lie) { return car == 0 && number >= kLieBegins && lie_ == lie; };
    const bool about_truck = lie_ == Lie::kHiddenTruck || lie_ == Lie::kMovedTruck;
    if (about_truck && !tells(Lie::kHiddenTruck))
      list(ObjectClass::kTruck, {0, tells(Lie::kMovedTruck) ? 3.5F : 0});
    if (lie_ == Lie::kHiddenPedestrian ? !tells(lie_) : tells(Lie::kPhantomPedestrian))
      list(ObjectClass::kPedestrian, {});
    std::size_t& site = steered_.at(car);
    Reception reception = send(site, name, report);
    if (std::holds_alternative<Elsewhere>(reception)) reception = send(1 - site, name, report);
    site = std::get<Accepted>(reception).next == region_of(0) ? 0 : 1;
  }

  float liars_trust() const {
    for (const Site& site : sites) {
      const auto& held = site.region->holdings().all();
      if (const auto found = held.find(vehicle_id("liar")); found != held.end())
        return found->second.dossier.stamp().trust;
    }
    return trust.empty() ? 0 : trust.back();
  }

  Lie lie_;
  std::mt19937 random_;
  Instant began_ = now.mono;
  float start_m_ = 0;
  int lost_ = 0;
  std::array<std::size_t, kCars.size()> steered_{};
};

class SameReports : public testing::TestWithParam<std::tuple<Lie, Fault>> {};

TEST_P(SameReports, TrustIsNeverHigherThanWithoutTheFaultBeyondARoundsDelay) {
  const auto [lie, fault] = GetParam();
  const Drive calm(lie, Fault::kNone, 0);
  ASSERT_LE(calm.trust.back(), kDownWeightedBelow) << "there must be a fall to compare";
  for (int seed = 0; seed < 25; ++seed) {
    const Drive faulty(lie, fault, seed);
    EXPECT_EQ(faulty.handoffs > calm.handoffs, fault == Fault::kHandoff);
    for (int report = kLieBegins; report < kReports; ++report) {
      const auto until = calm.trust.begin() + report + 1;
      const int delay = std::min(1 + faulty.lost.at(report), report);
      ASSERT_LE(faulty.trust.at(report), *std::max_element(until - 1 - delay, until))
          << "seed " << seed << ", " << report - kLieBegins << " reports into the lie";
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Of, SameReports,
                         testing::Combine(testing::Values(Lie::kHiddenTruck, Lie::kHiddenPedestrian,
                                                          Lie::kPhantomPedestrian, Lie::kMovedTruck),
                                          testing::Values(Fault::kTakeover, Fault::kCrash, Fault::kHandoff,
                                                          Fault::kPause)));

}  // namespace
}  // namespace harborline::region
