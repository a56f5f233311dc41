#include "trust/pair.h"

#include <algorithm>

namespace harborline::trust {

void Pair::lengthen(const Cues& look, float span_s) {
  const bool begins = length_s == 0;
  length_s += span_s;
  const auto fade = [&](float& mean, float value, float memory_s) {
    mean = std::lerp(mean, value, std::min(span_s / std::min(length_s, memory_s), 1.0F));
  };
  for (std::size_t cue = 0; cue < kLateEvidence; ++cue) fade(cues[cue], look[cue], limit_s);
  if (lie != Lie::kHidden) return;
  fade(cues[kLateEvidence], look[kEvidence], kLateS);
  cues[kLeastEvidence] = begins ? look[kEvidence] : std::min(cues[kLeastEvidence], look[kEvidence]);
}

RunFeatures Pair::features(const Rates& rates) const {
  RunFeatures features;
  std::ranges::copy(cues, features.begin());
  features[kLimits] = std::max(limits(), 1.0F);
  features[kVanished] = sudden ? 1 : 0;
  features[kBulk] = family == Family::kLarge ? 2 : family == Family::kCar ? 1 : 0;
  std::ranges::transform(kRunRates, &features[kFirstRate], [&](Rate rate) { return rates[rate]; });
  return features;
}

}  // namespace harborline::trust
