#pragma once

#include "model/unbound.h"

namespace harborline::wire {

// Listeners whose ids differ only in so many low bits have one duty. Those that ask for `held` take turns at
// it.
inline constexpr int kBitsWithinADuty = 11;

constexpr std::uint64_t duty_of(VehicleId listener) { return raw(listener) >> kBitsWithinADuty; }
constexpr VehicleId listener_for(std::uint64_t duty, std::uint64_t random) {
  return listener_id(duty << kBitsWithinADuty | random % (1U << kBitsWithinADuty));
}

}  // namespace harborline::wire
