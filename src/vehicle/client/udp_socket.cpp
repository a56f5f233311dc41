#include "client/udp_socket.h"

#include <poll.h>
#include <unistd.h>

#include "base/error.h"

namespace harborline::client {
namespace {

// The kernel grants no more than net.core.rmem_max.
constexpr int kBufferBytes = 4 << 20;

// Linux sends to IPv4 addresses from an IPv6 socket too. A kernel may be built without IPv6.
int open_socket() {
  constexpr int kType = SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC;
  const int descriptor = socket(AF_INET6, kType, 0);
  if (descriptor < 0) return socket(AF_INET, kType, 0);
  const int only = 0;
  setsockopt(descriptor, IPPROTO_IPV6, IPV6_V6ONLY, &only, sizeof only);
  return descriptor;
}

}  // namespace

UdpSocket::Batch::Batch() {
  for (std::size_t index = 0; index < kBatch; ++index) {
    parts[index] = {payloads[index].data(), payloads[index].size()};
    headers[index].msg_hdr = {.msg_iov = &parts[index], .msg_iovlen = 1};
  }
}

UdpSocket::UdpSocket() : descriptor_(open_socket()) {
  if (descriptor_ < 0) throw Error("can't open a UDP socket: {}", std::strerror(errno));
  for (const int buffer : {SO_RCVBUF, SO_SNDBUF})
    setsockopt(descriptor_, SOL_SOCKET, buffer, &kBufferBytes, sizeof kBufferBytes);
}

UdpSocket::~UdpSocket() { close(descriptor_); }

void UdpSocket::send(const Endpoint& to, ByteView datagram) {
  SocketAddress& address = out_.addresses[queued_] = socket_address_of(to);
  out_.headers[queued_].msg_hdr.msg_name = &address;
  out_.headers[queued_].msg_hdr.msg_namelen = address.size();
  out_.parts[queued_].iov_len = datagram.size();
  std::ranges::copy(datagram, out_.payloads[queued_].begin());
  if (++queued_ == kBatch) flush();
}

void UdpSocket::flush() {
  // A datagram that fails is skipped, so that one unreachable node doesn't hold up the rest.
  for (std::size_t sent = 0; sent < queued_;)
    sent += std::max(1, sendmmsg(descriptor_, &out_.headers[sent], queued_ - sent, 0));
  queued_ = 0;
}

bool UdpSocket::receive(const std::function<void(ByteView)>& on_datagram) {
  const int count = recvmmsg(descriptor_, in_.headers.data(), kBatch, 0, nullptr);
  for (int index = 0; index < count; ++index)
    on_datagram({in_.payloads[index].data(), in_.headers[index].msg_len});
  return count == kBatch;
}

void UdpSocket::await_input(Duration timeout) const {
  pollfd watched{descriptor_, POLLIN};
  const auto microseconds = std::max(timeout, Duration{}).count();
  const timespec limit{microseconds / 1'000'000, microseconds % 1'000'000 * 1000};
  ppoll(&watched, 1, &limit, nullptr);
}

}  // namespace harborline::client
