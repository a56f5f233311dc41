#include "check/statistics.h"

namespace harborline::check {
namespace {

constexpr double kZ = 1.96;

}  // namespace

Interval Share::interval() const {
  if (total == 0) return {0, 1};
  const auto trials = static_cast<double>(total);
  const double centre = value() + kZ * kZ / (2 * trials);
  const double reach = kZ * std::sqrt(value() * (1 - value()) / trials + kZ * kZ / (4 * trials * trials));
  const double scale = 1 + kZ * kZ / trials;
  return {std::max(0.0, (centre - reach) / scale), std::min(1.0, (centre + reach) / scale)};
}

double quantile(const std::vector<double>& sorted, double share) {
  if (sorted.empty()) return kNever;
  const auto count = static_cast<double>(sorted.size());
  return sorted[static_cast<std::size_t>(std::clamp(std::ceil(share * count), 1.0, count)) - 1];
}

Interval median_interval(const std::vector<double>& sorted) {
  const double reach = kZ / (2 * std::sqrt(static_cast<double>(std::max<std::size_t>(1, sorted.size()))));
  return {quantile(sorted, 0.5 - reach), quantile(sorted, 0.5 + reach)};
}

}  // namespace harborline::check
