#pragma once

#include <sys/socket.h>

#include <functional>

#include "base/socket_address.h"
#include "wire/datagram.h"

namespace harborline::client {

// A non-blocking UDP socket that sends and receives in batches. What can't be sent is lost, as on the air.
class UdpSocket {
 public:
  // For both IP versions, where the system has both.
  UdpSocket();
  ~UdpSocket();
  UdpSocket(const UdpSocket&) = delete;
  UdpSocket& operator=(const UdpSocket&) = delete;

  // Leaves with the next flush, or when the batch is full.
  void send(const Endpoint& to, ByteView datagram);
  void flush();
  // Takes one batch of what has arrived. True if there may be more.
  bool receive(const std::function<void(ByteView)>& on_datagram);
  // Until there is something to receive. Another thread may send meanwhile.
  void await_input(Duration timeout) const;
  int descriptor() const { return descriptor_; }

 private:
  static constexpr std::size_t kBatch = 32;

  struct Batch {
    Batch();

    std::array<mmsghdr, kBatch> headers{};
    std::array<iovec, kBatch> parts{};
    std::array<SocketAddress, kBatch> addresses{};
    std::array<wire::OpenBuffer, kBatch> payloads{};
  };

  int descriptor_;
  Batch out_;
  Batch in_;
  std::size_t queued_ = 0;
};

}  // namespace harborline::client
