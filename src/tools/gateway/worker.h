#pragma once

#include <thread>

#include "base/bell.h"
#include "broadcast/riders.h"
#include "client/udp_socket.h"
#include "gateway/inbox.h"
#include "gateway/shard.h"
#include "gateway/udp_intake.h"

namespace harborline::gateway {

// A shard's thread, and its socket to the nodes. The workers also take turns at the UDP ports, since a
// further thread for that would have to wait for one of their cores.
class Worker final : Outlet {
 public:
  Worker(const roster::GatewayKey& key, geonet::Verifier verifier, Commons& commons,
         broadcast::Riders& riders);

  void run(const std::stop_token& stop, std::deque<UdpIntake>& ports);

  // While it does not run, and nothing is added. It first takes all that was sorted by the last key.
  void change_key(const roster::GatewayKey& key, broadcast::Riders& riders);

  // These are for any thread. What is added may wait until the next call to wake.
  void add(Parcel parcel) { inbox_.add(std::move(parcel)); }
  void wake();
  Tally tally() const;
  bool is_warming_up(Instant now) const { return shard_.is_warming_up(now); }
  Instant last_turn() const { return last_turn_; }

 private:
  void send(const Endpoint& to, ByteView datagram) override { socket_.send(to, datagram); }
  std::uint64_t random() override { return wire::random_number(); }
  void locate(std::size_t member, SegmentId segment, Instant now) override {
    riders_->note(member, segment, now);
  }

  // True if more is waiting.
  bool turn(Instant began, std::deque<UdpIntake>& ports);
  void take_parcels(std::size_t most, Instant now);
  void publish_tally(Instant now);

  Losses& losses_;
  broadcast::Riders* riders_;
  Inbox inbox_;
  Bell bell_;
  std::atomic<bool> is_idle_ = false;
  std::atomic<Instant> last_turn_ = BootClock::now();
  mutable std::mutex mutex_;
  Tally published_;

  // The thread's own.
  client::UdpSocket socket_;
  Shard shard_;
  std::vector<Parcel> parcels_;
  Instant publish_at_;
};

}  // namespace harborline::gateway
