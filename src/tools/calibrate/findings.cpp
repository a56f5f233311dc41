#include "calibrate/findings.h"

#include <fmt/format.h>

#include "base/counted.h"
#include "model/promise.h"

namespace harborline::calibrate {
namespace {

constexpr double kDriveS = 600;
constexpr double kHourS = 3600;
// How many standard deviations make a figure sure, on one side. A pass gives flags their consequences, so it
// must be right 19 times in 20. A failure only keeps a make on trial, and four in five will do.
constexpr double kPassSigmas = 1.645;
constexpr double kFailSigmas = 0.84;
constexpr int kLeastLies = 20;

struct Demand {
  double share = 0;  // To be caught in time.
  int told = 0;      // Fewer can't show that share.
};
// `check` leaves moved cars out of promise 5, so they have only a floor.
constexpr Demand demand_on(std::size_t lie) {
  return kPromisedLies[lie].lie == judge::Lie::kMoved ? Demand{0.8, kLeastLies}
                                                      : Demand{kLeastCaughtShare, 100};
}

// Of hidden trucks and phantom pedestrians together. A fit spares a broken make by catching nobody, and then
// its liars would have weight. Production-grade makes reach two thirds or more.
constexpr Demand kSafeDemand{1.0 / 3, 2 * kLeastLies};

constexpr int kBarWidth = 40;
constexpr double kWidestAccused = 0.06;

// Bounds on the mean of a Poisson count, by Wilson and Hilferty's approximation.
double most_for(double count) {
  return (count + 1) * std::pow(1 - 1 / (9 * (count + 1)) + kPassSigmas / (3 * std::sqrt(count + 1)), 3);
}
double least_for(double count) {
  return count == 0 ? 0 : count * std::pow(1 - 1 / (9 * count) - kFailSigmas / (3 * std::sqrt(count)), 3);
}

double share_of(double count, double driven_s) { return 1 - std::exp(-count * kDriveS / driven_s); }

bool is_surely_over_budget(const Accusations& accused) {
  return accused.count > 0 && share_of(least_for(accused.count), accused.driven_s) > kBudget;
}

// With no ground truth, those that were set aside may be honest.
bool rests_on_set_aside(const Accusations& accused) {
  return !accused.set_aside.empty() && share_of(accused.count + static_cast<double>(accused.set_aside.size()),
                                                accused.driven_s) >= kFalseFlagLimit;
}

Findings::Verdict verdict_on(Catches catches, Demand demand) {
  const auto [told, in_time] = catches;
  if (in_time >= demand.share * told) return told >= demand.told ? Findings::kHolds : Findings::kNotShown;
  const bool is_sure = told >= kLeastLies && least_for(told - in_time) > (1 - demand.share) * told;
  return is_sure ? Findings::kFails : Findings::kNotShown;
}

Findings::Verdict verdict_on_teeth(const PromisedCatches& catches) {
  Catches both;
  for (std::size_t lie = 0; lie < catches.size(); ++lie) {
    if (kPromisedLies[lie].lie == judge::Lie::kMoved) continue;
    both.told += catches[lie].told;
    both.in_time += catches[lie].in_time;
  }
  return verdict_on(both, kSafeDemand);
}

std::string bar(double share, double mark) {
  std::string text(static_cast<std::size_t>(std::lround(std::min(share, 1.0) * kBarWidth)), '#');
  text.resize(kBarWidth, '.');
  return text.insert(static_cast<std::size_t>(std::lround(mark * kBarWidth)), "|");
}

std::string plot_of(const Findings& findings) {
  const Accusations& accused = findings.accusations;
  std::string text =
      fmt::format("  {:<22}{} {:.1f}% in ten minutes ({} in {:.1f} h); at most {:.1f}%\n", "accused",
                  bar(accused.in_ten_minutes() / kWidestAccused, kBudget / kWidestAccused),
                  100 * accused.in_ten_minutes(), accused.count, accused.driven_s / kHourS, 100 * kBudget);
  for (std::size_t lie = 0; lie < findings.catches.size(); ++lie) {
    const auto [told, in_time] = findings.catches[lie];
    const double share = static_cast<double>(in_time) / std::max(told, 1);
    text += fmt::format("  {:<22}{} {:.1f}% caught in time ({} of {}); at least {:.0f}%\n",
                        kPromisedLies[lie].name, bar(share, demand_on(lie).share), 100 * share, in_time, told,
                        100 * demand_on(lie).share);
  }
  return text;
}

std::vector<std::string> doubts_of_safety(const Findings& findings) {
  const Accusations& accused = findings.accusations;
  const bool fails = findings.safety() == Findings::kFails;
  std::vector<std::string> reasons;
  if (is_surely_over_budget(accused)) {
    reasons.emplace_back("too many of its vehicles are accused");
  } else if (!fails && accused.in_ten_minutes() > kBudget) {
    reasons.push_back(
        fmt::format("it is over the budget, perhaps by chance, so record about {:.0f} more hours",
                    std::ceil(std::max(accused.driven_s, most_for(0) * kDriveS / kFalseFlagLimit) / kHourS)));
  } else if (!fails && findings.hours_wanted() > 0) {
    reasons.push_back(fmt::format("it needs about {:.0f} more hours of driving", findings.hours_wanted()));
  }
  if (!fails && rests_on_set_aside(accused))
    reasons.emplace_back("too many are accused if those with held flags are honest");
  const Findings::Verdict teeth = verdict_on_teeth(findings.catches);
  if (teeth == Findings::kFails) reasons.emplace_back("it errs so much that few of its liars are caught");
  if (!fails && teeth == Findings::kNotShown) reasons.emplace_back("too few lies could be planted");
  return reasons;
}

std::vector<std::string> doubts_of_timeliness(const Findings& findings) {
  const bool fails = findings.timeliness() == Findings::kFails;
  std::vector<std::string> reasons;
  for (std::size_t lie = 0; lie < findings.catches.size(); ++lie) {
    const Findings::Verdict verdict = verdict_on(findings.catches[lie], demand_on(lie));
    if (verdict == Findings::kFails)
      reasons.push_back(fmt::format("{} is too seldom caught in time", kPromisedLies[lie].name));
    if (!fails && verdict == Findings::kNotShown)
      reasons.push_back(fmt::format("the traffic gave too few chances to plant {}", kPromisedLies[lie].name));
  }
  return reasons;
}

std::vector<std::string> reasons_of(const Findings& findings) {
  std::vector<std::string> reasons;
  if (findings.safety() == findings.verdict()) reasons = doubts_of_safety(findings);
  if (findings.timeliness() == findings.verdict())
    std::ranges::move(doubts_of_timeliness(findings), std::back_inserter(reasons));
  return reasons;
}

std::string grades_of(const Findings& findings) {
  constexpr std::array kWords{"yes", "not yet shown", "NO"};
  const bool is_overshadowed =
      findings.safety() == Findings::kNotShown && findings.verdict() == Findings::kFails;
  return fmt::format(
      "Safe as a witness: {}{}.\nIts lies are caught in time: {}.\n", kWords[findings.safety()],
      is_overshadowed ? fmt::format(", since {}", fmt::join(doubts_of_safety(findings), "; ")) : "",
      kWords[findings.timeliness()]);
}

}  // namespace

double Accusations::in_ten_minutes() const { return count == 0 ? 0 : share_of(count, driven_s); }

bool Accusations::is_within_budget() const { return share_of(std::max(count, 1), driven_s) <= kBudget; }

double Findings::hours_wanted() const {
  if (accusations.in_ten_minutes() > kBudget) return INFINITY;
  const double each_s = accusations.count / std::max(accusations.driven_s, 1.0);
  for (int hours = 0;; ++hours) {
    const double driven_s = accusations.driven_s + hours * kHourS;
    if (share_of(most_for(each_s * driven_s), driven_s) < kFalseFlagLimit) return hours;
  }
}

Findings::Verdict Findings::safety() const {
  if (is_surely_over_budget(accusations)) return kFails;
  return std::max(hours_wanted() == 0 && !rests_on_set_aside(accusations) ? kHolds : kNotShown,
                  verdict_on_teeth(catches));
}

Findings::Verdict Findings::timeliness() const {
  Verdict worst = kHolds;
  for (std::size_t lie = 0; lie < catches.size(); ++lie)
    worst = std::max(worst, verdict_on(catches[lie], demand_on(lie)));
  return worst;
}

std::string text_of(const Findings& findings) {
  std::string text;
  if (findings.accusations.driven_s > 0)
    text = "On vehicles that were held out of the fit, and on planted lies:\n" + plot_of(findings);
  if (const auto& aside = findings.accusations.set_aside; !aside.empty()) {
    text += fmt::format("{} with held flags may be real liars, and {} not counted: {}.\n",
                        counted(aside.size(), "vehicle"), aside.size() == 1 ? "is" : "are",
                        fmt::join(aside, ", "));
  }
  text += grades_of(findings);
  if (findings.verdict() == Findings::kHolds) return text + "Promise 5 holds for this make.\n";
  return text + fmt::format("Promise 5 {} for this make: {}.\n",
                            findings.verdict() == Findings::kFails ? "FAILS" : "is not yet shown",
                            fmt::join(reasons_of(findings), "; "));
}

}  // namespace harborline::calibrate
