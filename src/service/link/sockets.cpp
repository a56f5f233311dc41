#include "link/sockets.h"

#include <linux/sockios.h>
#include <sys/ioctl.h>
#include <sys/resource.h>

namespace harborline::link {
namespace {

// An end that only listens learns this soon that its peer lost power. Less costs packets on quiet links.
constexpr int kProbeAfterS = 1;
// TCP doubles its wait after each lost retransmission, so a link would stay silent long after a cut had
// healed. This is the lowest limit that Linux takes. More spares a congested path.
constexpr int kMostRetransmitWaitMs = 1000;
// TCP_RTO_MAX_MS, which older headers lack. Kernels before 6.15 refuse it, and go on doubling.
constexpr int kTcpRtoMaxMs = 44;

void set_tcp_option(Socket& socket, int option, int value) {
  setsockopt(socket.native_handle(), IPPROTO_TCP, option, &value, sizeof value);
}

}  // namespace

asio::ip::address address_of(const Endpoint& endpoint) {
  const asio::ip::address_v6 address(endpoint.address);
  if (address.is_v4_mapped()) return asio::ip::make_address_v4(asio::ip::v4_mapped, address);
  return address;
}

void tune(Socket& socket, Duration patience) {
  asio::error_code ignored;  // A socket that is already broken says so at its next read.
  socket.non_blocking(true, ignored);
  set_tcp_option(socket, TCP_NODELAY, 1);
  set_tcp_option(socket, TCP_USER_TIMEOUT, static_cast<int>(patience / 1ms));
  set_tcp_option(socket, kTcpRtoMaxMs, kMostRetransmitWaitMs);
}

void limit_unsent(Socket& socket, std::size_t bytes) {
  set_tcp_option(socket, TCP_NOTSENT_LOWAT, static_cast<int>(bytes));
}

std::size_t unsent_bytes(Socket& socket) {
  int bytes = 0;
  ioctl(socket.native_handle(), SIOCOUTQNSD, &bytes);
  return bytes;
}

void probe_when_quiet(Socket& socket) {
  asio::error_code ignored;
  socket.set_option(Socket::keep_alive(true), ignored);
  set_tcp_option(socket, TCP_KEEPIDLE, kProbeAfterS);
  set_tcp_option(socket, TCP_KEEPINTVL, kProbeAfterS);
}

void reset(Socket& socket) {
  asio::error_code ignored;
  socket.set_option(Socket::linger(true, 0), ignored);
  socket.close(ignored);
}

void allow_many_sockets() {
  rlimit files{};
  getrlimit(RLIMIT_NOFILE, &files);
  files.rlim_cur = files.rlim_max;
  setrlimit(RLIMIT_NOFILE, &files);
}

}  // namespace harborline::link
