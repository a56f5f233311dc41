#pragma once

#include <algorithm>
#include <array>
#include <utility>

#include "host/driver.h"
#include "region/counters.h"

namespace harborline::host {

// What one region costs its leader, in cores, and how many engines that takes.
class Meter {
 public:
  // Charges the region for as long as it lives.
  class Running {
   public:
    Running(Meter& meter, const Driver& driver)
        : meter_(meter), driver_(driver), began_(driver.stopwatch()) {}
    Running(const Running&) = delete;
    ~Running() { meter_.charge(driver_.stopwatch() - began_); }

   private:
    Meter& meter_;
    const Driver& driver_;
    Duration began_;
  };

  // `cost` is by the last leader's word.
  Meter(float cost, Instant now) : cost_(cost), engines_(engines_for(cost)), read_(now) {}

  void charge(Duration time) { charged_ += time; }
  Duration charged() const { return charged_; }
  // Call it about once a second. Each second that was charged stands for `scale` of a processor's.
  void read(float scale, Instant now) {
    if (now - read_ < kShortestReading) return;
    const float latest =
        scale * static_cast<float>(seconds(std::exchange(charged_, {})) / seconds(now - read_));
    read_ = now;
    cost_ = std::max(latest, (latest + cost_) / 2);
    readings_with_spare_ = engines_for(cost_) < engines_ ? readings_with_spare_ + 1 : 0;
    engines_ =
        readings_with_spare_ < kReadingsToDismiss ? std::max(engines_, engines_for(cost_)) : engines_ - 1;
  }
  float cost() const { return cost_; }
  std::size_t engines() const { return engines_; }

 private:
  // A takeover's first moments say little of the region.
  static constexpr Duration kShortestReading = 600ms;
  // The costs from which it has one clerk, two and three. Lower answer a crowd sooner, and fuse its views
  // more times over.
  static constexpr std::array kCostsForClerks{0.6F, 1.0F, 1.4F};
  // A clerk goes once it has not been needed for so many. Its own cost keeps it from coming and going.
  static constexpr int kReadingsToDismiss = 10;

  static std::size_t engines_for(float cost) {
    return 1 + std::ranges::count_if(kCostsForClerks, [cost](float least) { return cost >= least; });
  }

  float cost_;
  std::size_t engines_;
  int readings_with_spare_ = 0;
  Instant read_;
  Duration charged_{};
};

// A lane can't use more than its core, however much it needs. What it has left undone tells the rest.
class Shortfall {
 public:
  // Call it about once a second, with the cores that the lane has used.
  void read(const region::Counters& counters, float used) {
    const std::uint64_t undone = counters.unjudged_reports + counters.refused[raw(Refusal::kOverloaded)];
    const auto lately_undone = static_cast<float>(undone - std::exchange(undone_, undone));
    const auto lately_accepted =
        static_cast<float>(counters.reports - std::exchange(accepted_, counters.reports));
    share_ = used < kBusy ? 0 : std::min(kSavedByEach * lately_undone / (lately_accepted + 1), kMost);
  }
  // How much more it needed, as a share of what it used.
  float share() const { return share_; }

 private:
  // A lane that drops reports with less has been held up, and would be with less to do too.
  static constexpr float kBusy = 0.8F;
  // Of a report's cost. Judging is about half of it, and a report that is dropped has mostly been sent twice.
  static constexpr float kSavedByEach = 0.5F;
  // More relieves a lane in fewer steps, and takes more from it than it had to give.
  static constexpr float kMost = 0.5F;

  std::uint64_t undone_ = 0;
  std::uint64_t accepted_ = 0;
  float share_ = 0;
};

}  // namespace harborline::host
