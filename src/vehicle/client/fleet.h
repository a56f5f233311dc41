#pragma once

#include <filesystem>
#include <memory>

#include "client/air.h"
#include "client/scene_pool.h"
#include "model/records.h"
#include "wire/credentials.h"

namespace harborline::client {

struct FleetOptions {
  std::size_t threads = 2;
  Radio radio;
  std::uint16_t crop_m = 0;  // As a Core's, and the next too.
  Duration scene_interval{};
  bool wants_ground = false;
};

// Bytes are UDP payload, and include what the emulated radio then lost.
struct FleetCounters {
  std::uint64_t reports = 0;
  std::uint64_t resends = 0;
  std::uint64_t datagrams_sent = 0;
  std::uint64_t bytes_sent = 0;
  std::uint64_t datagrams_received = 0;
  std::uint64_t bytes_received = 0;
  std::array<std::uint64_t, kRefusalNames.size()> refusals{};  // As nodes answered, by cause.
  // Whether the fleet itself was the limit: reports that left over kLateSend after they were due.
  std::uint64_t late_sends = 0;
  Duration latest_send{};

  static constexpr Duration kLateSend = 5ms;

  FleetCounters& operator+=(const FleetCounters& other);
};

// For people: traffic per report, refusals, and how punctual the fleet was.
std::string describe(const FleetCounters& counters);

class FleetWorker;

// Many vehicles' clients on a few threads and shared sockets. The load is open-loop: a report leaves when it
// is due, whatever became of the last. Any thread may call, but a vehicle is enrolled before it submits.
class Fleet {
 public:
  // With a `frame_file`, each vehicle's frames go on rising from those of an earlier run.
  explicit Fleet(const FleetOptions& options, const std::filesystem::path& frame_file = {});
  ~Fleet();

  // Introduces the vehicle to the nodes. With `steering`, its first report goes straight to its region, and
  // else through a seed. Enrol all with seeds of one IP version, and one again only to change its key.
  void enrol(wire::Credentials credentials, std::optional<wire::Steering> steering = std::nullopt,
             bool declines_objects = false);
  // Sends the report at `due`, on read_clocks().mono. Submit at least 20 ms ahead. It blocks while
  // kMaxWaitingReports are waiting on the vehicle's thread. A skipped number stands for reports that were
  // lost.
  void submit(VehicleId vehicle, Report report, Instant due, bool skips_a_number = false);

  // One for each report, a faulty one too. Call it often: they are kept until then.
  std::vector<DeliveryRecord> take_deliveries();
  // Waits until every enrolment is done and every report is settled.
  void wait();
  FleetCounters counters() const;

  static constexpr std::size_t kMaxWaitingReports = 50'000;

 private:
  FleetWorker& worker_of(VehicleId vehicle);

  ScenePool scenes_;
  std::vector<std::unique_ptr<FleetWorker>> workers_;
};

}  // namespace harborline::client
