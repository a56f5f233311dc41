#include "diagnosis/clock.h"

#include <fmt/format.h>

#include <algorithm>

#include "diagnosis/sender.h"

namespace harborline::diagnosis {
namespace {

// No link delivers before the first, and a report after the second can't be answered in time.
constexpr Duration kEarliest = -50ms;
constexpr Duration kLatest = 2 * kDeadline;
// A line may stand a second from its place, among senders that report once a second.
constexpr Duration kLeastByOrder = 1500ms;
constexpr float kLeastRepeats = 5;
constexpr std::size_t kMostDelays = 512;
// The farthest that the votes reach, and the steps that honest sightings scatter over.
constexpr float kLongestLeadS = 2;
constexpr int kToleranceSteps = 6;
constexpr float kLeastVotes = 20;
// For a few seconds, others may see only the vehicle before or behind it.
constexpr float kLeastLooks = 16;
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
                                     ahead_s > 0 ? "ahead of" : "behind", of_what, hint),
                         Fault::kLate);
}

}  // namespace

void ClockCheck::Delays::add(Duration delay) {
  if (seen++ % stride != 0) return;
  kept.push_back(delay);
  if (kept.size() < kMostDelays) return;
  for (std::size_t index = 0; index < kMostDelays / 2; ++index) kept[index] = kept[2 * index];
  kept.resize(kMostDelays / 2);
  stride *= 2;
}

std::optional<Duration> ClockCheck::Delays::median() const {
  if (kept.empty()) return std::nullopt;
  std::vector<Duration> delays = kept;
  const auto middle = delays.begin() + std::ssize(delays) / 2;
  std::ranges::nth_element(delays, middle);
  return *middle;
}

void ClockCheck::add_delay(Duration arrival_less_measured, bool is_given) {
  (is_given && arrival_less_measured != 0s ? given_ : implied_).add(arrival_less_measured);
}

void ClockCheck::add_sighting(float lead_s) {
  if (std::abs(lead_s) <= kLongestLeadS) leads_s_.add(lead_s);
}

void ClockCheck::add_look(float speed_mps, float sigma_m) {
  speed_mps_ += (speed_mps - speed_mps_) / ++looks_;
  sigma_m_ = sigma_m;
}

void ClockCheck::add_step(WallTime from, WallTime to) {
  ++steps_;
  steps_within_a_whole_second_ += from == to && to.time_since_epoch() % 1s == 0s ? 1 : 0;
}

// At two reports a second, half of the steps are such.
Verdict ClockCheck::by_steps() const {
  if (steps_within_a_whole_second_ < std::max(kLeastRepeats, steps_ / 3)) return Verdict::unknown();
  return Verdict::faulty(
      "its times are in whole seconds, so several reports share one. Send milliseconds too");
}

// The vehicles before and behind make peaks too, so a fault shows as none at zero.
Verdict ClockCheck::by_sightings() const {
  const Votes::Peak peak = leads_s_.peak(kToleranceSteps);
  if (peak.votes < kLeastVotes) return Verdict::unknown();
  if (std::abs(peak.value) < kLeastLeadS || leads_s_.near(0, kToleranceSteps) >= peak.votes / 4)
    return Verdict::sound();
  if (looks_ < kLeastLooks || may_be_a_drift(peak.value * speed_mps_, sigma_m_, looks_))
    return Verdict::doubtful();
  return offset_of(peak.value, "the other vehicles'");
}

Verdict ClockCheck::by_arrivals() const {
  const std::optional<Duration> median = given_.median();
  if (!median) return Verdict::unknown();
  if (*median < kEarliest || *median > kLatest) return offset_of(-seconds(*median), "their arrival");
  return Verdict::sound();
}

Verdict ClockCheck::by_order() const {
  const Duration median = implied_.median().value_or(0s);
  if (implied_.seen < given_.seen || abs(median) < kLeastByOrder) return Verdict::unknown();
  return offset_of(-seconds(median), "the other vehicles'");
}

}  // namespace harborline::diagnosis
