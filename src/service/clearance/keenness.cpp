#include "clearance/keenness.h"

#include "base/vectorised.h"
#include "clearance/parameters.h"

namespace harborline::clearance {

HARBORLINE_VECTORISED void Keenness::learn(const Keenness& newer, float kept, float memory) {
  for (std::size_t index = 0; index < listed_.size(); ++index) {
    const float lacked = lacked_[index] * kept + newer.lacked_[index];
    const float listed = listed_[index] * kept + newer.listed_[index];
    const float share = memory / std::max(lacked + listed, memory);
    // The floor keeps what fades from becoming a denormal number, which is slow.
    lacked_[index] = std::max(lacked * share, 1e-9F);
    listed_[index] = std::max(listed * share, 1e-9F);
  }
}

HARBORLINE_VECTORISED Keenness::Ranges Keenness::ranges_m(const Keenness& make, const Keenness& all) const {
  Table missed;
  for (std::size_t index = 0; index < missed.size(); ++index) {
    const auto with = [&](const Keenness& record, float prior, float weight) {
      return (record.lacked_[index] + prior * weight) /
             (record.lacked_[index] + record.listed_[index] + weight);
    };
    missed[index] = with(*this, with(make, with(all, 0, kPerfectWeightS), kAllsWeightS), kMakesWeightS);
  }
  // Between the middles of two rings, the share that is missed rises evenly.
  const auto range_in = [&](int row) {
    float nearer = 0;
    for (int ring = 0; ring < kRings; ++ring) {
      const float share = missed[row * kRings + ring];
      if (share > kMostMissed)
        return (static_cast<float>(ring) - 0.5F + (kMostMissed - nearer) / (share - nearer)) * kRingM;
      nearer = share;
    }
    return Rays::kLongestM;
  };
  const float most_m = std::min({range_in(kAllRound), range_in(kPeople), kFarthestM});
  Ranges ranges;
  for (int side = 0; side < kSides; ++side) ranges[side] = std::min(range_in(side), most_m);
  return ranges;
}

}  // namespace harborline::clearance
