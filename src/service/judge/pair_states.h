// The life of a pair.
#pragma once

#include <array>
#include <concepts>
#include <cstdint>

#include "base/ids.h"

namespace harborline::judge {

enum class PairState : std::uint8_t {
  kResting,  // It is new, or between runs. Agreement drains what they have left, and at zero it is dropped.
  kRunning,  // All of its run counts.
  kWaiting,  // Some of its run counts only if those that are not heard uphold it.
  kPending,  // With that it would convict. Its vehicle has no weight until their absence is explained.
  kFlagged,  // It has raised a flag, and raises no other while that is open. Its runs are still followed.
};

enum class PairEvent : std::uint8_t {
  kCounted,    // Witnesses contradict a report.
  kDeferred,   // The same, but what is not heard could overturn them.
  kSuspended,  // The time that waits has brought the run to its limit.
  kDecided,    // Nobody was missing after all, so that time counts.
  kReleased,   // Nobody will know what the missing saw, or true reports have taken that time back.
  kEnded,      // The lie has stopped, its object has gone, or the pair must make room.
  kConvicted,  // Its guilt, or the vehicle's slow sum with its run, has reached 1.
  kLast = kConvicted
};

constexpr unsigned set_of(std::same_as<PairState> auto... states) { return ((1U << raw(states)) | ...); }

constexpr bool is_allowed(PairState from, PairEvent event, PairState to) {
  using enum PairState;
  struct Transition {
    unsigned from, to;
  };
  constexpr unsigned kUnderWay = set_of(kRunning, kWaiting, kPending);
  constexpr unsigned kAny = kUnderWay | set_of(kResting, kFlagged);
  constexpr std::array<Transition, raw(PairEvent::kLast) + 1> kTransitions{{
      {kAny, kUnderWay | set_of(kFlagged)},                    // kCounted
      {kAny, kUnderWay | set_of(kFlagged)},                    // kDeferred
      {set_of(kWaiting), set_of(kPending)},                    // kSuspended
      {set_of(kPending), set_of(kRunning)},                    // kDecided
      {set_of(kPending, kFlagged), kAny & ~set_of(kPending)},  // kReleased
      {kAny, set_of(kResting, kPending, kFlagged)},  // kEnded. A pending one is released as the report ends.
      {kUnderWay, kUnderWay | set_of(kFlagged)},     // kConvicted. A dossier may have no room for the flag.
  }};
  const Transition& transition = kTransitions[raw(event)];
  return (transition.from & set_of(from)) != 0 && (transition.to & set_of(to)) != 0;
}

}  // namespace harborline::judge
