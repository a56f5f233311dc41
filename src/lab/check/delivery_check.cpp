#include "check/delivery_check.h"

#include <fmt/format.h>

namespace harborline::check {
namespace {

// A vehicle that sends nothing is owed nothing, so a longer silence counts as only this much: after a report
// that was answered, and after one that was not.
constexpr Duration kSilenceWhenServed = 100ms;
constexpr Duration kSilenceWhenWaiting = 1s;
// A vehicle counts as a sender at 10 Hz once two of its reports have been closer than this.
constexpr Duration kLongestAt10Hz = 150ms;

}  // namespace

void DeliveryCheck::add(const DeliveryRecord& delivery) {
  const std::optional<Duration> latency = delivery.degraded ? std::nullopt : delivery.latency;
  const bool fresh = latency && *latency <= kDeadline && !delivery.stale;
  if (delivery.latency && *delivery.latency > kDeadline && !delivery.stale) {
    summary_.breaches.add(
        Breach::kLateAsFresh,
        {delivery.time, delivery.vehicle, fmt::format("after {:.1f} ms", 1000 * seconds(*delivery.latency))});
  }
  const bool hot = hot_.contains(delivery.vehicle);
  Responsiveness& service = hot ? summary_.hot : summary_.city;
  SecondOfLatency& second =
      seconds_[std::chrono::floor<std::chrono::seconds>(delivery.time).time_since_epoch().count()];
  service.latencies.add(latency);
  (hot ? second.hot : second.city).add(latency);
  service.fresh.add(fresh);
  second.not_fresh += fresh ? 0 : 1;
  Wait& wait = waits_.try_emplace(delivery.vehicle, Wait{delivery.time}).first->second;
  const Duration gap = gap_at(wait, delivery, fresh ? latency : std::nullopt);
  if (wait.at_10_hz) {
    second.gap_at_10_hz = std::max(second.gap_at_10_hz, gap);
    service.gap_at_10_hz = std::max(service.gap_at_10_hz, gap);
  }
  second.longest_gap = std::max(second.longest_gap, gap);
  if (gap > service.longest_gap) {
    service.longest_gap = gap;
    service.longest_gap_ended = delivery.time;
  }
}

// How long the vehicle has gone without a fresh scene, when this one comes or else when the report leaves.
Duration DeliveryCheck::gap_at(Wait& wait, const DeliveryRecord& delivery,
                               std::optional<Duration> fresh_after) {
  if (delivery.time < wait.last_report) return {};
  const Duration silence = delivery.time - wait.last_report;
  wait.at_10_hz |= silence > Duration{} && silence < kLongestAt10Hz;
  wait.since_fresh += std::min(silence, wait.served ? kSilenceWhenServed : kSilenceWhenWaiting);
  wait.served = fresh_after.has_value();
  wait.last_report = delivery.time;
  if (!fresh_after) return wait.since_fresh;
  return std::exchange(wait.since_fresh, -*fresh_after) + *fresh_after;
}

}  // namespace harborline::check
