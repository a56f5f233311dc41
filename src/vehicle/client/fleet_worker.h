#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <queue>
#include <thread>

#include "client/core.h"
#include "client/fleet.h"
#include "client/frame_file.h"
#include "client/udp_socket.h"

namespace harborline::client {

// One of a Fleet's threads, with its socket and its share of the vehicles.
class FleetWorker final : Driver {
 public:
  struct Enrolment {
    wire::Credentials credentials;
    std::optional<wire::Steering> steering;
    bool declines_objects = false;
  };
  struct Submission {
    Instant due;
    VehicleId vehicle{};
    Report report;
    bool skips_a_number = false;
  };

  FleetWorker(const FleetOptions& options, const std::filesystem::path& frame_file, ScenePool& scenes);

  void enrol(Enrolment enrolment);
  void submit(Submission submission);
  void take_deliveries(std::vector<DeliveryRecord>& out);
  void wait();
  FleetCounters counters() const;

 private:
  struct Vehicle {
    std::unique_ptr<Core> core;
    Instant alarm = Instant::max();  // Its earliest entry in alarms_.
    Air::Fades fades;
  };
  using Alarm = std::pair<Instant, std::size_t>;

  // A datagram that is crossing the emulated radio.
  struct InFlight {
    Instant lands;
    std::size_t vehicle = 0;
    std::optional<Endpoint> to;  // Empty on its way to the vehicle.
    Bytes datagram;
  };

  void send(const Endpoint& to, ByteView datagram) override;
  std::uint64_t random() override { return wire::random_number(); }
  void settle(const DeliveryRecord& record) override;
  void refused(Refusal cause) override { ++counters_.refusals.at(raw(cause)); }
  void resent() override { ++counters_.resends; }

  void run(const std::stop_token& stop);
  void exchange();
  void receive();
  void cross_radio(const std::optional<Endpoint>& to, ByteView datagram);
  void land_due(std::deque<InFlight>& queue);
  void land(const std::optional<Endpoint>& to, ByteView datagram);
  void ring_alarms();
  void set_alarm(std::size_t index);
  void send_due_reports();
  void enrol_next();
  Instant next_event() const;

  // Shared with callers, under the mutex.
  mutable std::mutex mutex_;
  std::condition_variable progress_;
  std::vector<Enrolment> new_enrolments_;
  std::vector<Submission> new_submissions_;
  std::vector<DeliveryRecord> deliveries_;
  std::size_t unfinished_ = 0;
  FleetCounters published_;
  std::unique_ptr<UdpSocket> opened_;

  // The thread's own.
  FleetOptions options_;
  ScenePool& scenes_;
  Air air_;
  std::unique_ptr<FrameFile> frames_;
  UdpSocket* socket_ = nullptr;
  Instant now_;
  std::size_t current_ = 0;  // The vehicle whose datagram or alarm is being dealt with.
  std::vector<Vehicle> vehicles_;
  absl::flat_hash_map<VehicleId, std::size_t> by_id_;
  absl::flat_hash_map<wire::RunId, std::size_t> by_run_;
  std::deque<Enrolment> enrolments_;
  std::deque<Submission> submissions_;  // In order of when they are due.
  std::priority_queue<Alarm, std::vector<Alarm>, std::greater<>> alarms_;
  std::array<std::deque<InFlight>, 2> in_flight_;  // For each Air::Way, in order of when they land.
  std::vector<DeliveryRecord> settled_;
  std::size_t finished_ = 0;
  FleetCounters counters_;

  std::jthread thread_;
};

}  // namespace harborline::client
