// How often sensors err, in the few ways that a live region keeps count of.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace harborline::sight {

// These numbers are stored. Add to the end.
enum Rate : std::uint8_t {
  // The share of looks that miss an object which two others see, by the kind of view.
  kMissOpen,
  kMissOpenSmall,  // A pedestrian or a rider.
  kMissFar,        // In the open, but far off.
  kMissFarSmall,   //
  // In the rest, a miss counts only once it has lasted.
  kMissOverLower,     // It shows over a lower vehicle.
  kMissBehindLower,   // A lower vehicle is close enough to block the line of sight.
  kMissInPart,        // About half of it shows.
  kMissBesideLong,    // It would be hidden if a long vehicle were round.
  kMissBehindPeople,  //
  // The seconds that runs spend between half a second and a second and a half long, for each witnessed
  // second.
  kLongGhosts,
  kLongErrors,  // Of place, size, class or motion.
  // The mean square error of a place, in square metres, and of a length as a share, for a car at 30 m.
  kPlaceVariance,
  kSizeVariance,
  kLongLapses,     // Like kLongGhosts.
  kSlips,          // The pairs that a vehicle opens, for each second that it agrees about one object.
  kDepthVariance,  // Like kPlaceVariance, along the line of sight alone.
  // Habits, which no sensor model has. For each error, the runs that end with no flag in a witnessed second,
  // and then the seconds that those spend in growing long.
  kFirstHabit,
  kSmallGhosts = kFirstHabit,
  kLongSmallGhosts,
  kVehicleGhosts,
  kLongVehicleGhosts,
  kMoves,
  kLongMoves,
  kRateCount
};

inline constexpr std::array<std::string_view, kFirstHabit> kRateNames{
    "miss_open",          "miss_open_small",   "miss_far",     "miss_far_small",
    "miss_over_lower",    "miss_behind_lower", "miss_in_part", "miss_beside_long",
    "miss_behind_people", "long_ghosts",       "long_errors",  "place_variance",
    "size_variance",      "long_lapses",       "slips",        "depth_variance"};

using Rates = std::array<float, kRateCount>;

// One vehicle's own count. Newer samples fade older ones.
struct Tally {
  float sum = 0;
  float samples = 0;

  void add(float value, float weight, float memory) {
    const float kept = samples + weight > memory && samples > 0 ? (memory - weight) / samples : 1;
    *this = {sum * kept + value, samples * kept + weight};
  }
};

using Tallies = std::array<Tally, kRateCount>;

}  // namespace harborline::sight
