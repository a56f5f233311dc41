#include "calibrate/limits.h"

namespace harborline::calibrate {
namespace {

using trust::Lie;

constexpr double kDriveS = 600;
// The tail is drawn through two lengths that many drives reach, so that the few liars in a recording don't
// set it.
constexpr double kRareShare = 0.08;
constexpr double kCommonShare = 0.4;
// Runs reach twice a length 2^-power as often. A tail drawn from few runs is kept within these powers.
constexpr double kPowers[]{2.5, 7};
constexpr double kLongestLimitS = 60;

// The false flags allowed in a ten-minute drive, in order of harm.
double budget_of(Lie lie, Family family) {
  if (lie == Lie::kHidden && family == Family::kLarge) return 0.006;
  if (lie == Lie::kPhantom && family == Family::kPedestrian) return 0.012;
  if (lie == Lie::kMoved && !is_small(family)) return 0.003;
  return 0.001;
}

double rare_length_s(std::vector<float> longest_s, double drives, double budget) {
  std::ranges::sort(longest_s, std::greater{});
  const auto count = static_cast<double>(longest_s.size());
  const double rare = std::min(std::max(kRareShare * count, 2.0), count);
  const double common = std::min(std::max(kCommonShare * count, 2 * rare), count);
  const double rare_s = longest_s[static_cast<std::size_t>(rare) - 1];
  const double common_s = longest_s[static_cast<std::size_t>(common) - 1];
  if (rare_s == 0) return 0;
  const double steepness =
      std::log(common / rare) / std::log((rare_s + 1e-3) / std::max(common_s, rare_s / 4));
  return rare_s * std::pow(rare / (budget * drives), 1 / std::clamp(steepness, kPowers[0], kPowers[1]));
}

}  // namespace

void fit_limits(const MakeRecord& record, trust::MakeModel& model) {
  for (std::size_t lie = 0; lie < trust::kLieCount; ++lie) {
    for (std::size_t family = 0; family < kFamilyCount; ++family) {
      std::vector<float> longest_s;
      longest_s.reserve(record.drives.size());
      for (const auto& [drive, runs] : record.drives) longest_s.push_back(runs[lie][family]);
      const double budget = budget_of(static_cast<Lie>(lie), static_cast<Family>(family));
      const double limit_s =
          std::min(rare_length_s(std::move(longest_s), record.driven_s / kDriveS, budget), kLongestLimitS);
      model.limits_s[lie][family] =
          std::max(model.limits_s[lie][family], static_cast<float>(std::round(limit_s * 10) / 10));
    }
  }
}

}  // namespace harborline::calibrate
