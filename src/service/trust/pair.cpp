#include "trust/pair.h"

#include <algorithm>
#include <utility>

namespace harborline::trust {

void Pair::lengthen(const Cues& look, float span_s) {
  const bool begins = length_s == 0;
  length_s += span_s;
  const auto fade = [&](float& mean, float value, float memory_s) {
    mean = std::lerp(mean, value, std::min(span_s / std::min(length_s, memory_s), 1.0F));
  };
  for (std::size_t cue = 0; cue < (lie == Lie::kHidden ? cues.size() : 1); ++cue) {
    const CueTraits& traits = kCueTraits[cue];
    const float value = look[traits.of.value_or(static_cast<Cue>(cue))];
    switch (traits.keeping) {
      case Keeping::kMean:
        fade(cues[cue], value, limit_s);
        break;
      case Keeping::kLate:
        fade(cues[cue], value, kLateS);
        break;
      case Keeping::kLeast:
        cues[cue] = begins ? value : std::min(cues[cue], value);
        break;
      case Keeping::kFirst:
        cues[cue] = begins ? value : cues[cue];
        break;
      case Keeping::kApart:
        break;
    }
  }
}

void Pair::note_cues(const Cues& look, float span_s, float waited_s) {
  const float counted = std::exchange(length_s, length_s + (waited_s - span_s));
  lengthen(look, span_s);
  length_s = counted;
}

RunFeatures Pair::features(const Rates& rates) const {
  RunFeatures features;
  std::ranges::copy(cues, features.begin());
  if (!sudden) features[kUncountedS] = kMostUncountedS;
  features[kVanished] = sudden ? 1 : 0;
  features[kBulk] = family == Family::kLarge ? 2 : family == Family::kCar ? 1 : 0;
  std::ranges::transform(kRunRates, &features[kFirstRate], [&](Rate rate) { return rates[rate]; });
  return features;
}

}  // namespace harborline::trust
