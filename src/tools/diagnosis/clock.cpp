#include "diagnosis/clock.h"

#include <fmt/format.h>

#include <algorithm>

namespace harborline::diagnosis {
namespace {

// No link delivers before the first, and a report after the second can't be answered in time.
constexpr Duration kEarliest = -50ms;
constexpr Duration kLatest = 2 * kDeadline;
constexpr std::size_t kMostDelays = 512;
// The farthest that the votes reach, and the steps that honest sightings scatter over.
constexpr float kLongestLeadS = 2;
constexpr int kToleranceSteps = 6;
constexpr float kLeastVotes = 20;
// At walking pace, an honest error of position looks like a lead of up to this.
constexpr float kLeastLeadS = 0.3F;

Verdict offset_of(double ahead_s, const char* of_what) {
  const double size_s = std::abs(ahead_s);
  const auto is_near = [&](double known_s) { return std::abs(size_s - known_s) < 0.5; };
  const char* hint = is_near(18)                                                 ? ": GPS time, perhaps"
                     : is_near(37)                                               ? ": TAI, perhaps"
                     : size_s > 900 && is_near(std::round(size_s / 1800) * 1800) ? ": local time, perhaps"
                                                                                 : "";
  return Verdict::faulty(fmt::format("its times are {:.2f} s {} {}{}", size_s,
                                     ahead_s > 0 ? "ahead of" : "behind", of_what, hint));
}

}  // namespace

void ClockCheck::add_delay(Duration arrival_less_measured) {
  if (delays_seen_++ % stride_ != 0) return;
  delays_.push_back(arrival_less_measured);
  if (delays_.size() < kMostDelays) return;
  for (std::size_t index = 0; index < kMostDelays / 2; ++index) delays_[index] = delays_[2 * index];
  delays_.resize(kMostDelays / 2);
  stride_ *= 2;
}

void ClockCheck::add_sighting(float lead_s) {
  if (std::abs(lead_s) <= kLongestLeadS) leads_s_.add(lead_s);
}

// The vehicles before and behind make peaks too, so a fault shows as none at zero.
Verdict ClockCheck::by_sightings() const {
  const Votes::Peak peak = leads_s_.peak(kToleranceSteps);
  if (peak.votes < kLeastVotes) return Verdict::unknown();
  if (std::abs(peak.value) < kLeastLeadS || leads_s_.near(0, kToleranceSteps) >= peak.votes / 4)
    return Verdict::sound();
  return offset_of(peak.value, "the other vehicles'");
}

Verdict ClockCheck::by_arrivals() const {
  if (delays_.empty()) return Verdict::unknown();
  std::vector<Duration> delays = delays_;
  const auto median = delays.begin() + std::ssize(delays) / 2;
  std::ranges::nth_element(delays, median);
  if (*median < kEarliest || *median > kLatest) return offset_of(-seconds(*median), "their arrival");
  return Verdict::sound();
}

}  // namespace harborline::diagnosis
