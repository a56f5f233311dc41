#pragma once

#include <deque>
#include <random>

#include "client/core.h"
#include "host/host.h"

namespace harborline::host {

// A cluster's only node, and real clients parked along its roads. Time is simulated, and passes as the node
// works, so its capacity is the same on any machine.
class BusyNode : Driver {
 public:
  static constexpr std::size_t kRegions = 4;
  // It has time for the reports of so many vehicles, if it refuses none.
  static constexpr std::size_t kCapacity = 250;
  // They stand round a truck, out of other parties' sight.
  static constexpr std::size_t kParty = 5;

  enum class Lie : std::uint8_t { kNone, kHides, kInvents };

  struct Car final : client::Driver {
    Car(BusyNode& its_node, std::uint16_t number, RegionId its_region, Vec2 its_truck, bool is_bound);

    void send(const Endpoint& to, ByteView datagram) override;
    std::uint64_t random() override { return node.random(); }
    void deliver(const client::Delivered& scene) override;
    void settle(const DeliveryRecord& record) override;

    BusyNode& node;
    std::uint16_t index;
    RegionId region;
    Vec2 truck;
    client::Core core;
    Duration interval = 100ms;
    Instant next_report;
    Instant last_served{-1h};
    bool silent = false;
    Lie lie = Lie::kNone;
    std::optional<Instant> flagged;

    // Since the last `measure`.
    int fresh = 0;
    int truncated = 0;
    int whole = 0;
    Instant last_fresh;
    Duration longest_gap{};
  };

  explicit BusyNode(std::size_t cores = 1);

  void add_parties(RegionId region, std::size_t count, bool are_bound = true);
  void run(Duration span);
  // Runs with each car's counts begun afresh.
  void measure(Duration span);
  const Counters& counters() const { return host_.counters(); }
  Instant now() const { return now_.mono; }

  std::deque<Car> cars;
  // The share of its time that rounds, frames and commits take for each vehicle that it has lately served.
  double upkeep = 0;
  std::size_t bytes_saved = 0;  // Of tracks, before they are coded.
  bool uses_threads = false;  // That changes nothing but the time that a test takes, unless there is a race.

 private:
  struct Datagram {
    std::uint16_t car = 0;
    Bytes bytes;
    Instant sent;
  };

  void send_datagrams(const Endpoint& to, ByteView datagrams) override;
  void send_message(NodeId to, RegionId region, ByteView message, Delivery delivery) override;
  void send_reply(SessionId session, ByteView reply, Delivery delivery) override;
  void write(replica::DiskWrite write) override;
  std::uint64_t random() override { return random_(); }
  void log(std::string_view /*event*/) override {}
  float idle_cores() override { return static_cast<float>(cores_ - 1 - counters().clerks); }
  void side_by_side(std::size_t count, absl::FunctionRef<void(std::size_t)> part) override;
  Duration processor_time() const override;

  Report report_of(const Car& car) const;
  void take_input();
  Duration with_upkeep(Duration work) const;
  void pass(Duration span);

  std::size_t cores_;
  std::size_t cores_used_ = 1;  // In this turn.
  Now now_{Instant{1h}, from_unix_seconds(1799150000)};
  std::mt19937_64 random_{1};
  std::shared_ptr<const cluster::Cluster> cluster_;
  std::array<std::size_t, kRegions> parties_{};
  std::deque<Datagram> socket_;
  std::vector<Datagram> answers_;
  std::vector<std::pair<RegionId, Bytes>> own_mail_;
  std::optional<replica::WriteId> unsynced_;
  Host host_;
};

}  // namespace harborline::host
