#include "trust/weather.h"

#include <bit>
#include <utility>

#include "trust/parameters.h"

namespace harborline::trust {
namespace {

// So many other groups show any weather. Fewer lets colluders fake it.
constexpr float kLeastGroups = 2.5F;

// A group is in haze for this long after it lacked a vehicle beyond all that it lists, or lowered its range,
// unless it sees so far, or its list is long enough to have been cut.
constexpr float kHazyS = 20;
constexpr float kClearAirM = 45;
constexpr std::size_t kLongList = 28;
constexpr float kLoweredShare = 0.8F;
constexpr float kGroupsPerHazy = 4.5F;
constexpr float kSureShare = 0.5F;  // Of their mean reach. More catches farther hiders, and accuses more.
constexpr float kThickestM = 10;

// Streets run both ways, so a point is sunward if so many times as many are dazzled there as opposite, and
// this share of the groups more.
constexpr float kTimesOpposite = 2;
constexpr float kDazzledShare = 0.05F;
constexpr float kDazzledByChance = 2;
constexpr float kDazzleKept = 0.995F;  // From one count to the next.

}  // namespace

void Weather::Signs::note(float seen_m, float claimed_m, std::size_t listed, bool lacks, float step_s) {
  best_m = std::max({best_m, kLoweredShare * claimed_m, seen_m});
  reach_m = std::min(seen_m, claimed_m);
  hazy_s = lacks || claimed_m < std::min(best_m, kJudgedRangeM) ? kHazyS : hazy_s - step_s;
  if (reach_m >= kClearAirM || listed >= kLongList) hazy_s = 0;
}

void Weather::count(const Signs& group) {
  counting_.groups += 1;
  counting_.hazy += group.hazy_s > 0 ? 1 : 0;
  counting_.reaches_m += group.hazy_s > 0 ? group.reach_m : 0;
  for (unsigned bits = group.dazzled | std::rotr(group.dazzled, 1); bits != 0; bits &= bits - 1)
    counting_.dazzled[std::countr_zero(bits)] += 1;
}

void Weather::end_count() {
  std::array<float, kPoints>& dazzled = counting_.dazzled;
  for (std::size_t point = 0; point < kPoints; ++point)
    dazzled[point] = std::max(dazzled[point], kDazzleKept * counted_.dazzled[point]);
  sunward_ = 0;
  for (std::size_t point = 0; point < kPoints; ++point) {
    const float by_chance = kTimesOpposite * dazzled[point ^ kPoints / 2] + kDazzledShare * counting_.groups;
    if (dazzled[point] >= std::max(kLeastGroups + 1, by_chance + kDazzledByChance)) sunward_ |= 1U << point;
  }
  counted_ = std::exchange(counting_, {});
}

float Weather::haze_m(const Signs& own) const {
  const float others = counted_.hazy - (own.hazy_s > 0 ? 1.0F : 0.0F);
  if (others < kLeastGroups || kGroupsPerHazy * others < counted_.groups - 1) return INFINITY;
  return std::max(kSureShare * counted_.reaches_m / counted_.hazy, kThickestM);
}

}  // namespace harborline::trust
