#pragma once

#include <deque>

#include "bench/faults/backhaul.h"
#include "host/host.h"

namespace harborline::faults {

// A machine or a vehicle. Machines come first, so a machine's number is its NodeId.
class Station {
 public:
  virtual ~Station() = default;

  virtual void on_datagram(int from, Bytes datagram) = 0;
  virtual void on_message(int /*from*/, RegionId /*region*/, Bytes&& /*message*/) {}
  virtual void on_link_lost(int /*peer*/) {}
};

Endpoint endpoint_of(int station);
int station_at(const Endpoint& endpoint);

struct Weather {
  Duration link_delay = 200us;  // One way, between machines. Each message takes up to twice this.
  Duration radio_delay = 2ms;   // Likewise, for a datagram.
  double loss = 0;              // Of datagrams, and of messages that may be dropped.
  double repeats = 0;           // Of datagrams.
  double stragglers = 0;        // Datagrams, and whole links, held up by as much as half a second.
  Duration uplink_delay{};      // Added to each datagram from a vehicle.
};

// Datagrams as UDP carries them, and links as TCP does: in order, held up by a partition, and lost only when
// the link breaks, which both ends are told of.
class Network final : Backhaul::Ends {
 public:
  enum class Power : std::uint8_t { kOn, kRefusing, kSilent };

  Network(World& world, int machines);

  int attach(Station& station);
  int stations() const { return static_cast<int>(stations_.size()); }

  void send_datagram(int from, int to, ByteView datagram);
  void send_message(int from, int to, RegionId region, ByteView message, host::Delivery delivery);

  // Blocks nest, so that partitions may overlap.
  void block(int from, int to) { ++blocks_[from][to]; }
  void unblock(int from, int to);
  // Added to each message and datagram, in place of what was added before.
  void slow_down(int from, int to, Duration by) { slowed_[from][to] = by; }
  void break_link(int one, int other) override;
  void set_power(int machine, Power power);
  // From the first call on, messages between machines use bandwidth.
  Backhaul& backhaul() {
    return backhaul_ ? *backhaul_ : backhaul_.emplace(world_, static_cast<Ends&>(*this), machines_);
  }

  // When the datagram that is being delivered was sent.
  Duration delivered_was_sent() const { return delivered_was_sent_; }
  // Of all that was sent, and when.
  std::uint64_t fingerprint() const { return fingerprint_; }

  Weather weather;
  bool cuts_refuse = false;  // As a firewall that rejects does, so that a cut looks like a stopped process.

 private:
  struct Message {
    Duration arrives{};
    RegionId region{};
    Bytes bytes;
  };
  struct Link {
    std::deque<Message> in_flight;
    bool pumping = false;  // An event is due, which will look at the first message.
    std::uint64_t pumps = 0;
  };

  Link& link(int from, int to) { return links_[from * machines_ + to]; }
  bool is_open(int from, int to) const override { return blocks_[from][to] == 0 && power_[to] == Power::kOn; }
  void carry(int from, int to, RegionId region, ByteView message, Duration queued) override;
  Duration delay(Duration base);
  void pump_after(int from, int to, Duration wait);
  void pump(int from, int to);

  World& world_;
  int machines_;
  Duration link_timeout_;
  std::vector<Station*> stations_;
  std::vector<std::vector<int>> blocks_;
  std::vector<std::vector<Duration>> slowed_;
  std::vector<Link> links_;
  std::vector<Power> power_;
  std::optional<Backhaul> backhaul_;
  Duration delivered_was_sent_{};
  std::uint64_t fingerprint_ = 0;
};

}  // namespace harborline::faults
