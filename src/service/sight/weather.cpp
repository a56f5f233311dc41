#include "sight/weather.h"

#include <utility>

#include "base/codec.h"
#include "sight/parameters.h"

namespace harborline::sight {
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
// Slower remembers a longer fog, and takes a range that is lowered for good for a haze for longer.
constexpr float kUsualFadesMps = 0.01F;
constexpr float kLongestUsualM = kJudgedRangeM / kLoweredShare;
// A region names so many to its neighbours. More lets its haze outweigh more groups in their clear air.
constexpr std::size_t kMostNamed = 8;

using Named = std::vector<std::tuple<GroupId, std::uint8_t>>;

// A group is dazzled once it has lacked something beyond all that it lists on that side for this long.
// Nearer lacks, and those hardly beyond a sighting, are mostly a matter of traffic.
constexpr float kDazzledInS = 0.5F;
constexpr float kNearestDazzleM = 15;
constexpr float kBeyondM = 2;
constexpr float kDazzleFadesS = 100;
// A far sighting undoes that so many times as fast, and then counts this much against the others' word. More
// is later to find a sun that has just come out.
constexpr float kSightingTimes = 2;
constexpr float kSightedSay = 0.25F;
constexpr float kSightFadesS = 10;
// Longer bridges emptier streets, and excuses hiders for longer once the sun has gone.
constexpr float kSunStandsS = 60;

void add(const Weather::ByPoint& says, Weather::ByPoint& sums) {
  std::ranges::transform(sums, says, sums.begin(), std::plus{});
}

}  // namespace

void Weather::Signs::note_claim(float claimed_m, float step_s, float& usual_m) {
  usual_m = std::max(usual_m - kUsualFadesMps * step_s, std::min(claimed_m, kLongestUsualM));
  best_m = std::max(best_m, kLoweredShare * usual_m);
}

void Weather::Signs::note(float seen_m, float claimed_m, std::size_t listed, bool lacks, float step_s) {
  best_m = std::max(best_m, seen_m);
  reach_m = std::min(seen_m, claimed_m);
  hazy_s = lacks || claimed_m < std::min(best_m, kJudgedRangeM) ? kHazyS : hazy_s - step_s;
  if (reach_m >= kClearAirM || listed >= kLongList) hazy_s = 0;
}

void Weather::Signs::note_sides(std::span<const float, kPoints> seen_m, const ByPoint& lacked_m,
                                float step_s) {
  for (std::size_t point = 0; point < kPoints; ++point) {
    const std::size_t before = (point - 1) % kPoints;
    const float shown_m = std::max(seen_m[before], seen_m[point]);
    const bool lacks =
        std::max(lacked_m[before], lacked_m[point]) > std::max(shown_m + kBeyondM, kNearestDazzleM);
    // Near things show through any glare.
    const float sighted = kSightingTimes * square(square(std::min(shown_m / kClearAirM, 1.0F)));
    float& say = dazzle[point];
    const float per_s = (lacks ? 1 : -sighted) / kDazzledInS - say / (say > 0 ? kDazzleFadesS : kSightFadesS);
    say = std::clamp(say + per_s * step_s, -kSightedSay, 1.0F);
  }
}

void Weather::count(GroupId id, const Signs& group, MakeId make) {
  told_.erase(id);
  counting_.groups += 1;
  if (group.hazy_s > 0) {
    counting_.hazy += 1;
    counting_.reaches_m += group.reach_m;
    hazy_[id] = static_cast<std::uint8_t>(group.reach_m);
  }
  counting_.most_dazzle = std::max(counting_.most_dazzle, std::ranges::max(group.dazzle));
  add(group.dazzle, own_dazzle_[make]);
  count_sides(group, make);
}

void Weather::count_sides(const Signs& group, MakeId make) { add(group.dazzle, dazzle_[make]); }

void Weather::end_count(float step_s) {
  for (std::size_t point = 0; point < kPoints; ++point) {
    // Each make is counted apart, or radars would outvote the cameras.
    const auto shows = [&](const auto& make) { return make.second[point] > kLeastGroups; };
    // A neighbour's streets may be in the shade, so its says take no sun away that is shown here.
    const bool shown = std::ranges::any_of(own_dazzle_, shows) || std::ranges::any_of(dazzle_, shows);
    sun_s_[point] = shown ? kSunStandsS : std::max(sun_s_[point] - step_s, 0.0F);
    sun_[point] = static_cast<std::uint8_t>(sun_s_[point]);
  }
  dazzle_.clear();
  own_dazzle_.clear();
  counted_ = std::exchange(counting_, {});
  Named named(hazy_.begin(), std::next(hazy_.begin(), std::min(hazy_.size(), kMostNamed)));
  hazy_.clear();
  word_on_haze_ = kGroupsPerHazy * counted_.hazy > counted_.groups ? encode(named) : Bytes{};
  with_told_ = counted_;
  absl::erase_if(told_, [&](auto& entry) {
    with_told_.groups += 1;
    with_told_.hazy += 1;
    with_told_.reaches_m += entry.second.reach_m;
    return (entry.second.left_s -= step_s) <= 0;
  });
}

void Weather::hear_of_haze(ByteView word) {
  for (const auto& [group, reach_m] : decode<Named>(word).value_or(Named{}))
    told_[group] = {static_cast<float>(reach_m), kVoiceRounds * kReportS};
}

void Weather::hear(const Sun& sun, float ago_s) {
  for (std::size_t point = 0; point < kPoints; ++point)
    sun_s_[point] = std::max(sun_s_[point], static_cast<float>(sun[point]) - ago_s);
}

// Glare reaches into the points on both sides of its own.
bool Weather::is_sunward(Bearing bearing) const {
  const std::size_t nearest = (bearing * kPoints + (1U << 15)) >> 16;
  return (sun_[(nearest - 1) % kPoints] | sun_[nearest % kPoints] | sun_[(nearest + 1) % kPoints]) != 0;
}

float Weather::haze_m(const Signs& own) const {
  const auto by = [&](const Count& count) {
    const float others = count.hazy - (own.hazy_s > 0 ? 1.0F : 0.0F);
    if (others < kLeastGroups || kGroupsPerHazy * others < count.groups - 1) return INFINITY;
    return std::max(kSureShare * count.reaches_m / count.hazy, kThickestM);
  };
  // A neighbour's haze may be a bank, so it says nothing for a group that sees far beyond it.
  return by(square(kSureShare) * own.reach_m <= by(with_told_) ? with_told_ : counted_);
}

}  // namespace harborline::sight
