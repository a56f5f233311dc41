// Takes a flagged vehicle's signed messages to the region that has its flag. It has no I/O and no clock.
#pragma once

#include <deque>

#include "client/core.h"
#include "gateway/outlet.h"

namespace harborline::gateway {

// One sender's latest signed messages.
class Trail {
 public:
  // More covers all of a flag's seconds for longer lists, and holds more for each sender.
  static constexpr std::size_t kMostBytes = 64 << 10;
  // Of the messages in one request, with their certificates. A longer one goes alone.
  static constexpr std::size_t kMostBytesAtOnce = 6 << 10;

  // A message is kept only once its list has been passed on, so that no other can crowd it out.
  void add(WallTime date, const Bytes& packet, const Bytes& certificate, Instant now);
  void keep(WallTime date);
  void forget_old(Instant now);
  bool is_empty() const { return kept_.empty(); }
  // Appends those that came after so many, and returns how many have come.
  std::uint64_t copy_after(std::uint64_t count, std::deque<Original>& out) const;

 private:
  struct Kept {
    Instant came;
    WallTime date;
    Bytes packet;
    std::shared_ptr<const Bytes> certificate;
  };

  std::deque<Kept> unused_;
  std::deque<Kept> kept_;
  std::size_t bytes_ = 0;
  std::uint64_t forgotten_ = 0;
};

class Couriers {
 public:
  struct Address {
    wire::Credentials credentials;
    wire::Steering steering;
    LatLon position;  // In that region.
    std::vector<wire::PublicKey> revoked_keys;
  };

  explicit Couriers(Outlet& outlet);
  ~Couriers();

  // Each message is sent until the region has stored it.
  void send(const Trail& trail, Address address);
  // The same unasked, in case the region has a flag. False if it is too busy for that now.
  bool offer(const Trail& trail, Address address);
  void on_datagram(wire::RunId run, ByteView datagram, Instant now);
  // Call it by next_deadline.
  void tick(Now now);
  Instant next_deadline() const { return couriers_.empty() ? Instant::max() : next_tick_; }

 private:
  struct Courier;

  std::span<const std::unique_ptr<Courier>> at_work() const;

  Outlet& outlet_;
  std::vector<std::unique_ptr<Courier>> couriers_;  // Oldest first.
  Instant next_tick_;
};

}  // namespace harborline::gateway
