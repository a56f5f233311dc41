// True time, chance and the trace: what every part of one simulated run shares.
#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <stdexcept>
#include <string_view>
#include <utility>
#include <vector>

#include "base/state.h"
#include "bench/faults/dice.h"
#include "bench/faults/tally.h"

namespace harborline::faults {

// A broken rule. It ends the run.
class Breach : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

template <class... Args>
void require(bool holds, fmt::format_string<Args...> breach, Args&&... args) {
  if (!holds) [[unlikely]]
    throw Breach(fmt::format(breach, std::forward<Args>(args)...));
}

// Folds bytes into a running hash.
inline std::uint64_t mix(std::uint64_t hash, ByteView bytes) {
  const std::string_view text(reinterpret_cast<const char*>(bytes.data()), bytes.size());
  return hash * 0x9E3779B97F4A7C15 + std::hash<std::string_view>{}(text);
}

// Its own dice draw the story and the faults. What the product's behaviour draws on has dice apart, so that
// one message more or less does not make a seed another story.
class World : public Dice {
 public:
  World(std::uint64_t seed, bool tracing)
      : Dice(seed), network(~seed), machines(~seed * 3), sensors(~seed * 5), tracing_(tracing) {}

  // Since the run began. No node or vehicle can read it.
  Duration now() const { return now_; }
  void after(Duration wait, std::function<void()> action) {
    events_.push_back({now_ + std::max(wait, Duration{}), ++scheduled_, std::move(action)});
    std::push_heap(events_.begin(), events_.end(), later);
  }
  void run_for(Duration span) {
    const Duration end = now_ + span;
    for (int at_one_instant = 0; !events_.empty() && events_.front().due <= end;) {
      std::pop_heap(events_.begin(), events_.end(), later);
      const Appointment event = std::move(events_.back());
      events_.pop_back();
      at_one_instant = event.due == now_ ? at_one_instant + 1 : 0;
      require(at_one_instant < kLivelock, "progress: time has stopped");
      now_ = event.due;
      event.action();
    }
    now_ = end;
  }

  template <class... Args>
  void trace(fmt::format_string<Args...> format, Args&&... args) const {
    if (tracing_)
      fmt::print("{:10.6f} {}\n", seconds(now_), fmt::format(format, std::forward<Args>(args)...));
  }

  // A sync, a message between machines or a machine's work takes this long from now.
  void note_wait(Duration span) {
    if (span >= kHoldUp) overdue_until_ = std::max(overdue_until_, now_ + span);
  }
  // The end of the latest wait that could have held a commit up.
  Duration overdue_until() const { return overdue_until_; }

  // More than any sync or message takes with no fault. What fails counts as a wait of this length.
  static constexpr Duration kHoldUp = 10ms;

  Dice network;
  Dice machines;
  Dice sensors;
  Tally tally;
  std::size_t crowd_limit = SIZE_MAX;  // Every machine's.
  State first_state;                   // Every region's.
  bool costly = false;                 // Machines believe that one vehicle takes much of a core.
  bool strained = false;               // Clocks drift, and there are more kinds of fault.
  bool narrow = false;                 // The backhaul has little more than the usual bandwidth.
  bool sparse = false;                 // Some cars report less often, or thin their lists.
  bool has_lost_commits = false;       // From then on, nothing is held against the ledger.
  bool coded = false;                  // Leaders code each round, as they do for more vehicles than these.

 private:
  static constexpr int kLivelock = 100'000;

  struct Appointment {
    Duration due{};
    std::uint64_t order = 0;
    std::function<void()> action;
  };
  static constexpr auto later = [](const Appointment& a, const Appointment& b) {
    return std::tie(a.due, a.order) > std::tie(b.due, b.order);
  };

  bool tracing_;
  Duration now_{};
  Duration overdue_until_{};
  std::uint64_t scheduled_ = 0;
  std::vector<Appointment> events_;
};

// One machine's or vehicle's clocks.
struct Clocks {
  static constexpr WallTime kStart{std::chrono::seconds{1'800'000'000}};

  // Two may drift apart by twice this.
  static constexpr double kMostDrift = 0.0005;

  Now read(const World& world) const {
    return {booted + world.now() + from_seconds(seconds(world.now()) * drift), kStart + error + world.now()};
  }
  Duration until(Instant instant, const World& world) const {
    const Duration span = instant - read(world).mono;
    // A slow clock must have got there by then.
    return drift < 0 && span > 0s && span < 1h ? span + span / 1000 + 1us : span;
  }
  void reboot(World& world) {
    booted = Instant{world.machines.between(Duration{10s}, Duration{1000s})};
    if (world.strained) drift = world.machines.chance(0.5) ? kMostDrift : -kMostDrift;
  }

  Instant booted;
  Duration error{};  // Of the time of day.
  double drift = 0;  // Of the monotonic clock.
};

}  // namespace harborline::faults
