#pragma once

#include <absl/container/flat_hash_map.h>
#include <sys/socket.h>

#include <asio/io_context.hpp>
#include <asio/ip/udp.hpp>

#include "base/socket_address.h"
#include "base/time.h"
#include "host/driver.h"
#include "wire/datagram.h"

namespace harborline::node {

struct SocketCounters {
  std::uint64_t bytes_received = 0;
  std::uint64_t bytes_sent = 0;
  std::uint64_t datagrams_sent = 0;
  std::uint64_t receive_drops = 0;  // By the kernel, for want of room.
  std::uint64_t send_drops = 0;
};

// A lane's UDP socket, which moves many datagrams in each system call.
class VehicleSocket {
 public:
  struct Datagram {
    Endpoint from;
    ByteView bytes;
    Duration waited;
  };
  static constexpr std::size_t kBatch = 64;

  // Lanes must bind in order of index. The kernel then hands each datagram to the lane of the region that it
  // names. Throws asio::system_error if the port is taken.
  VehicleSocket(asio::io_context& io, const asio::ip::udp::endpoint& local, host::Lane lane);

  // Up to kBatch of those that are queued, valid until the next call. Sets `now` to just after they were
  // read.
  std::span<const Datagram> receive(Now& now);
  // Has the io_context run a handler when a datagram is queued.
  void wake_on_datagram();

  // As Driver::send_datagrams. They leave when kBatch have gathered, or at the next flush.
  void send(const Endpoint& to, ByteView datagrams);
  void flush();

  SocketCounters counters();
  std::uint16_t port() const { return socket_.local_endpoint().port(); }

 private:
  using Address = decltype(Endpoint::address);

  struct EndpointHash {
    std::size_t operator()(const Endpoint& endpoint) const {
      return absl::HashOf(endpoint.address, endpoint.port);
    }
  };
  struct Slot {
    SocketAddress address;
    iovec span;
    alignas(cmsghdr)
        std::array<std::uint8_t, CMSG_SPACE(sizeof(timespec)) + CMSG_SPACE(sizeof(in6_pktinfo))> control;

    msghdr header(socklen_t address_bytes, std::size_t control_bytes);
  };
  struct Outgoing {
    Endpoint to;
    std::size_t offset = 0;
    std::size_t size = 0;
    std::size_t datagram_bytes = wire::kMaxDatagramBytes;

    std::size_t datagrams() const { return (size + datagram_bytes - 1) / datagram_bytes; }
  };

  void steer_by_region(host::Lane lane);
  void note_local_address(const Endpoint& vehicle, const Address& local, Instant now);
  const Address* local_address_for(const Endpoint& vehicle) const;
  void enlarge_buffers();
  void expect_datagram(std::size_t index);
  void join_runs();
  msghdr describe(const Outgoing& outgoing, Slot& slot);
  void retry_or_drop(const Outgoing& run, int error);
  void count_sent(const Outgoing& outgoing);

  asio::ip::udp::socket socket_;
  bool waking_ = false;
  // The kernel cuts a run of datagrams apart, which some network devices don't allow.
  bool segmenting_ = true;
  Instant last_found_empty_ = read_clocks().mono;
  SocketCounters counters_;
  // On a machine with several addresses, the one that each vehicle sent to lately, and before that. A NAT or
  // a firewall drops an answer that comes from another.
  std::array<absl::flat_hash_map<Endpoint, Address, EndpointHash>, 2> local_addresses_;
  Instant local_addresses_turn_;

  // One byte over, so that a datagram that is too long still looks it.
  std::array<std::array<std::uint8_t, wire::kMaxDatagramBytes + 1>, kBatch> in_bytes_{};
  std::array<Slot, kBatch> in_slots_{};
  std::array<mmsghdr, kBatch> in_headers_{};
  std::array<Datagram, kBatch> received_{};

  Bytes out_bytes_;
  std::vector<Outgoing> outgoing_;
};

}  // namespace harborline::node
