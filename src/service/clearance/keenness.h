// How far sensors see people now, by what they list and lack of the things that others see in their plain
// view. Fog, darkness, a low sun, a blind side, a wall that no map has and a poor make all show in that.
#pragma once

#include <cstring>

#include "clearance/parameters.h"
#include "clearance/rays.h"

namespace harborline::clearance {

class Keenness {
 public:
  static constexpr int kSides = 16;  // Of the compass.
  using Ranges = std::array<float, kSides>;

  struct Sample {
    float weight = 0;
    bool is_person = false;  // Or a rider.
    bool is_listed = false;
  };

  // An object was in plain view for so long.
  void add(Heading heading, float range_m, Sample sample, float seconds);
  // The newer evidence takes the place of the older, beyond `memory` of it. That fades to `kept` anyway.
  void learn(const Keenness& newer, float kept, float memory);
  // Where it has little evidence, a witness is like its make, and a make is like all. With none, it is able.
  Ranges ranges_m(const Keenness& make, const Keenness& all) const;

 private:
  static constexpr int kRings = 8;
  static constexpr float kRingM = Rays::kLongestM / kRings;
  // There is a row of rings for each side, one for all sides, and one for people alone.
  static constexpr int kAllRound = kSides;
  static constexpr int kPeople = kSides + 1;
  static constexpr int kRows = kSides + 2;
  // By how many rings away, for what is lacked and for what is listed.
  static constexpr auto kSpreads = [] {
    std::array<std::array<float, 2 * kRings - 1>, 2> spreads{};
    float share = 1;
    for (int away = 0; away < kRings; ++away, share *= kRingShare)
      spreads[0][kRings - 1 + away] = spreads[1][kRings - 1 - away] = share;
    spreads[0][kRings - 2] = kNearerShare;
    return spreads;
  }();
  using Table = std::array<float, std::size_t{kRows} * kRings>;

  Table lacked_{};
  Table listed_{};
};

// What is listed says something of nearer rings too, and what is lacked, of farther ones and of the one
// before.
inline void Keenness::add(Heading heading, float range_m, Sample sample, float seconds) {
  using Row [[gnu::vector_size(sizeof(float) * kRings)]] = float;
  const int ring =
      std::min(static_cast<int>(range_m * (sample.is_person ? 1 : kPersonRangeShare) / kRingM), kRings - 1);
  Row rings;
  std::memcpy(&rings, &kSpreads[sample.is_listed ? 1 : 0][kRings - 1 - ring], sizeof rings);
  rings *= sample.weight * seconds;
  Table& table = sample.is_listed ? listed_ : lacked_;
  const auto add_to = [&](std::size_t row) {
    Row sums;
    std::memcpy(&sums, &table[row * kRings], sizeof sums);
    sums += rings;
    std::memcpy(&table[row * kRings], &sums, sizeof sums);
  };
  const unsigned side = heading * kSides / Rays::kRays;
  for (const unsigned near : {side - 1, side, side + 1}) add_to(near % kSides);
  add_to(kAllRound);
  if (sample.is_person) add_to(kPeople);
}

}  // namespace harborline::clearance
