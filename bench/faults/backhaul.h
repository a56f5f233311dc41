#pragma once

#include "bench/faults/world.h"
#include "link/outbox.h"

namespace harborline::faults {

// In bytes a second, with packets' headers.
struct Bandwidth {
  double shared = INFINITY;
  double each_machine = INFINITY;  // Each way.
  Duration buffer = 50ms;          // The longest that a router lets a packet wait.
};

// The wires between machines, where those are finite. It stands for a TCP that shares them evenly among links
// and keeps the routers' buffers full. What waits for it does so as in a node: a little in the kernel, and
// the rest in the real Outbox.
class Backhaul {
 public:
  class Ends {
   public:
    virtual ~Ends() = default;
    virtual bool is_open(int from, int to) const = 0;
    // The message has left, and spends `queued` in routers.
    virtual void carry(int from, int to, RegionId region, ByteView message, Duration queued) = 0;
    virtual void break_link(int one, int other) = 0;
  };

  Backhaul(World& world, Ends& ends, int machines);

  void send(int from, int to, RegionId region, ByteView message, host::Delivery delivery);
  // What waits for the link is lost.
  void reset(int from, int to) { links_[from * machines_ + to] = {}; }
  // What has been used since the last call, by all and by the busiest machine.
  Bandwidth take_usage();

  Bandwidth bandwidth;

 private:
  struct Piece {
    link::MessageKind kind{};
    RegionId region{};
    Bytes body;
    std::size_t unsent_bytes = 0;
  };
  struct Link {
    link::Outbox outbox;
    std::deque<Piece> kernel;
    std::size_t kernel_bytes = 0;
    link::Joiner joiner;
    std::optional<Duration> stuck_since;
    bool has_shaken_hands = false;
  };
  struct Wire {
    Duration free_at{};
    double bytes = 0;
  };

  void fill_kernel(Link& link) const;
  void pump_after(Duration wait);
  void pump();
  bool send_packet(int from, int to, Link& link);

  World& world_;
  Ends& ends_;
  int machines_;
  std::vector<Link> links_;
  Wire shared_;
  std::vector<Wire> up_;
  std::vector<Wire> down_;
  std::vector<int> turns_;  // The link that has waited longest first.
  bool pumping_ = false;
  Duration counted_from_;
};

}  // namespace harborline::faults
