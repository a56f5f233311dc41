// Asks for each road's scene ten times a second, as a sender that lists nothing and has no weight. So the
// client's own rules find the leaders, order the frames and age the scenes. It has no I/O and no clock.
#pragma once

#include <functional>

#include "broadcast/leaders_time.h"
#include "broadcast/node_book.h"
#include "client/core.h"
#include "roster/gateway_key.h"

namespace harborline::broadcast {

class Listeners final : client::Driver {
 public:
  static constexpr Duration kPeriod = 100ms;
  // The roads take turns in slots. Shorter ones spread the load more evenly, and wake everyone more.
  static constexpr Duration kSlot = 5ms;

  struct World {
    std::function<void(const Endpoint&, ByteView)> send;
    std::function<std::uint64_t()> random;
    // `stands_by` is the leader's word that another gateway has the road's duty. Returns whether this one
    // could do it.
    std::function<bool(std::size_t road, const client::Delivered&, bool stands_by)> deliver;
    // Gateways that give the same for a road take turns at it. Empty for none.
    std::function<std::string(std::size_t road)> duty;
    std::function<bool(std::size_t road)> wants_ground;
  };

  Listeners(const roster::GatewayKey& key, std::span<const roster::Road> roads, NodeBook& nodes, World world);

  void on_datagram(ByteView datagram, Now now);
  // Returns when to call it next.
  Instant tick(Now now);

 private:
  struct Listener {
    roster::Road road;
    std::unique_ptr<client::Core> core;
    bool has_duty = false;
    Instant able_until;  // It asks for the turn only while it could use it.
  };

  void send(const Endpoint& to, ByteView datagram) override { world_.send(to, datagram); }
  std::uint64_t random() override { return world_.random(); }
  void told_held(bool held) override { stands_by_ = held; }
  void deliver(const client::Delivered& scene) override;

  NodeBook& nodes_;
  World world_;
  std::vector<Listener> listeners_;
  absl::flat_hash_map<wire::RunId, std::size_t> by_run_;
  std::size_t receiving_ = 0;
  Now received_;
  bool stands_by_ = false;
  LeadersTime time_;
  std::size_t slot_ = 0;
  Instant next_slot_;
};

}  // namespace harborline::broadcast
