#include "judge/pair.h"

#include <algorithm>
#include <utility>

namespace harborline::judge {

bool Pair::is_sound() const {
  const bool are_counts =
      std::min({strength, piece, length_s, quiet_s, provisional_s, adrift_m, kept, agreed_s, peak}) >= 0;
  const bool only_runs_weigh = has_run() || (strength == 0 && piece == 0);
  const bool pends_on_waiting_time = !is_pending() || provisional_s > 0;
  return are_counts && limit_s > 0 && only_runs_weigh && pends_on_waiting_time;
}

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

}  // namespace harborline::judge
