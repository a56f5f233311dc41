#pragma once

#include <optional>

#include "sim/random.h"
#include "sim/scenario.h"

namespace harborline::sim {

// One sender's way to the service.
class Radio {
 public:
  Radio(const RadioSpec& spec, Random random) : spec_(spec), random_(random) {}

  const RadioSpec& spec() const { return spec_; }
  // From measuring a report until it arrives, or nothing if it is lost.
  std::optional<Duration> carry() {
    fading_ = random_.chance(fading_ ? kFadeGoesOn : spec_.loss_share * (1 - kFadeGoesOn));
    if (fading_) return std::nullopt;
    return kProcessing +
           (spec_.delay_s > 0 ? from_seconds(spec_.delay_s * random_.lognormal(kDelaySigma)) : Duration{});
  }

 private:
  static constexpr Duration kProcessing = 5ms;
  static constexpr float kFadeGoesOn = 0.4F;  // The chance that a loss follows a loss.
  static constexpr float kDelaySigma = 0.8F;

  RadioSpec spec_;
  Random random_;
  bool fading_ = false;  // The last report was lost.
};

}  // namespace harborline::sim
