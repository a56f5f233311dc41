#pragma once

#include <chrono>
#include <cmath>

namespace harborline {

using namespace std::chrono_literals;

using Duration = std::chrono::microseconds;
// Monotonic, and meaningless on another machine. Every time-out uses it.
using Instant = std::chrono::time_point<std::chrono::steady_clock, Duration>;
// The time of day. It may be wrong and may jump, so no safety rule rests on it.
using WallTime = std::chrono::sys_time<Duration>;

// Both clocks, read once by a driver and handed to the code that decides.
struct Now {
  Instant mono;
  WallTime wall;
};

// A scene older than this is stale.
inline constexpr Duration kDeadline = 150ms;

constexpr double seconds(Duration span) { return static_cast<double>(span.count()) * 1e-6; }
constexpr double unix_seconds(WallTime time) { return seconds(time.time_since_epoch()); }
inline Duration from_seconds(double value) { return Duration{std::llround(value * 1e6)}; }
inline WallTime from_unix_seconds(double value) { return WallTime{from_seconds(value)}; }

// For drivers alone.
inline Now read_clocks() {
  return {std::chrono::time_point_cast<Duration>(std::chrono::steady_clock::now()),
          std::chrono::time_point_cast<Duration>(std::chrono::system_clock::now())};
}

}  // namespace harborline
