#include "client/fleet.h"

#include "base/error.h"
#include "client/fleet_worker.h"

namespace harborline::client {

FleetCounters& FleetCounters::operator+=(const FleetCounters& other) {
  reports += other.reports;
  resends += other.resends;
  datagrams_sent += other.datagrams_sent;
  bytes_sent += other.bytes_sent;
  datagrams_received += other.datagrams_received;
  bytes_received += other.bytes_received;
  std::ranges::transform(refusals, other.refusals, refusals.begin(), std::plus{});
  late_sends += other.late_sends;
  latest_send = std::max(latest_send, other.latest_send);
  return *this;
}

std::string describe(const FleetCounters& counters) {
  const auto each = [&](std::uint64_t count) {
    return static_cast<double>(count) / static_cast<double>(std::max<std::uint64_t>(counters.reports, 1));
  };
  std::string text = fmt::format(
      "per report: {:.2f} datagrams and {:.0f} bytes up, {:.2f} and {:.0f} down; {} resends; "
      "{} sent over {} ms late, by at most {:.1f} ms",
      each(counters.datagrams_sent), each(counters.bytes_sent), each(counters.datagrams_received),
      each(counters.bytes_received), counters.resends, counters.late_sends, FleetCounters::kLateSend / 1ms,
      1000 * seconds(counters.latest_send));
  for (std::size_t cause = 0; cause < counters.refusals.size(); ++cause) {
    if (counters.refusals[cause] > 0)
      text += fmt::format("; {} refused as {}", counters.refusals[cause], kRefusalNames[cause]);
  }
  return text;
}

Fleet::Fleet(const FleetOptions& options, const std::filesystem::path& frame_file) {
  if (options.threads == 0) throw Error("a fleet needs at least one thread");
  while (workers_.size() < options.threads)
    workers_.push_back(std::make_unique<FleetWorker>(options, frame_file, scenes_));
}

Fleet::~Fleet() = default;

void Fleet::enrol(wire::Credentials credentials, std::optional<wire::Steering> steering,
                  bool declines_objects) {
  FleetWorker& worker = worker_of(credentials.certificate.identity.vehicle);
  worker.enrol({std::move(credentials), std::move(steering), declines_objects});
}

void Fleet::submit(VehicleId vehicle, Report report, Instant due, bool skips_a_number) {
  worker_of(vehicle).submit({due, vehicle, std::move(report), skips_a_number});
}

std::vector<DeliveryRecord> Fleet::take_deliveries() {
  std::vector<DeliveryRecord> deliveries;
  for (const auto& worker : workers_) worker->take_deliveries(deliveries);
  return deliveries;
}

void Fleet::wait() {
  for (const auto& worker : workers_) worker->wait();
}

FleetCounters Fleet::counters() const {
  FleetCounters total;
  for (const auto& worker : workers_) total += worker->counters();
  return total;
}

FleetWorker& Fleet::worker_of(VehicleId vehicle) { return *workers_[raw(vehicle) % workers_.size()]; }

}  // namespace harborline::client
