#pragma once

#include <chrono>
#include <cmath>
#include <ctime>

namespace harborline {

using namespace std::chrono_literals;

using Duration = std::chrono::microseconds;

// A monotonic clock that runs while the machine is suspended, as std::chrono::steady_clock does not. A lease
// or a scene from before a suspend would otherwise still look fresh after it.
struct BootClock {
  // NOLINTBEGIN(readability-identifier-naming): the standard names a clock's members.
  using duration = Duration;
  using rep = duration::rep;
  using period = duration::period;
  using time_point = std::chrono::time_point<BootClock>;
  static constexpr bool is_steady = true;
  // NOLINTEND(readability-identifier-naming)

  static time_point now() {
    timespec time{};
    clock_gettime(CLOCK_BOOTTIME, &time);
    return time_point{std::chrono::seconds{time.tv_sec} + Duration{time.tv_nsec / 1000}};
  }
};

// Meaningless on another machine. Every time-out uses it.
using Instant = BootClock::time_point;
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
  return {BootClock::now(), std::chrono::time_point_cast<Duration>(std::chrono::system_clock::now())};
}

}  // namespace harborline
