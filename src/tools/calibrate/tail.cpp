#include "calibrate/tail.h"

#include <algorithm>
#include <cmath>
#include <numbers>

namespace harborline::calibrate {
namespace {

// More withstands more liars, and leaves out more of the worst honest sensors.
constexpr double kTrimmedShare = 0.04;
// The longer of the two lengths is one that this many runs reach, and this many for each vehicle. More is
// steadier against liars, and extrapolates farther.
constexpr double kLeastLongRuns = 20;
constexpr double kLongRunsPerVehicle = 0.3;
// The shorter is reached by at least this many times as many.
constexpr double kSpread = 25;

// How many standard deviations a normal variable exceeds with this chance.
double deviations_for(double chance) {
  double low = -10;
  double high = 10;
  for (int step = 0; step < 50; ++step) {
    const double middle = (low + high) / 2;
    (std::erfc(middle / std::numbers::sqrt2) / 2 > chance ? low : high) = middle;
  }
  return low;
}

// Squaring makes one long run outweigh many short ones.
double suspicion(const RunCounts& runs) {
  double total = 0;
  for (const auto& [length, count] : runs) total += static_cast<double>(count) * length * length;
  return total;
}

// Element n counts the runs of at least n reports.
std::vector<double> survivors(const std::vector<RunCounts>& vehicles) {
  std::vector<double> at_least(2);
  for (const RunCounts& runs : vehicles) {
    for (const auto& [length, count] : runs) {
      at_least.resize(std::max<std::size_t>(at_least.size(), length + 1));
      at_least[length] += count;
    }
  }
  for (std::size_t length = at_least.size() - 1; length > 0; --length)
    at_least[length - 1] += at_least[length];
  return at_least;
}

}  // namespace

std::optional<double> rare_length(std::vector<RunCounts> vehicles, double allowed_runs) {
  const auto fleet = static_cast<double>(vehicles.size());
  std::ranges::stable_sort(vehicles, {}, suspicion);
  vehicles.resize(vehicles.size() - static_cast<std::size_t>(std::ceil(fleet * kTrimmedShare)));
  const std::vector<double> at_least = survivors(vehicles);

  const auto longest_reached_by = [&](double runs) {
    return std::ranges::partition_point(at_least, [&](double count) { return count >= runs; }) -
           at_least.begin() - 1;
  };
  const auto longer = longest_reached_by(std::max(kLeastLongRuns, kLongRunsPerVehicle * fleet));
  if (longer < 3) return std::nullopt;
  const auto shorter = std::max<std::ptrdiff_t>(longest_reached_by(kSpread * at_least[longer]), 2);
  if (at_least[shorter] <= at_least[longer] || at_least[shorter] >= at_least[0]) return std::nullopt;

  // A run of n reports stands for lengths from n - 1/2.
  const auto log_length = [](std::ptrdiff_t length) { return std::log(static_cast<double>(length) - 0.5); };
  const auto deviations = [&](double runs) { return deviations_for(runs / at_least[0]); };
  const double sigma = (log_length(longer) - log_length(shorter)) /
                       (deviations(at_least[longer]) - deviations(at_least[shorter]));
  return std::exp(log_length(longer) + sigma * (deviations(allowed_runs) - deviations(at_least[longer])));
}

}  // namespace harborline::calibrate
