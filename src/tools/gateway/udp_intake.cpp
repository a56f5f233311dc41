#include "gateway/udp_intake.h"

#include "base/socket_address.h"

namespace harborline::gateway {
namespace {

constexpr int kBatch = 64;
// The kernel grants no more than net.core.rmem_max.
constexpr int kBufferBytes = 16 << 20;
// Waking costs more than a message does, so a busy intake wakes this seldom. It adds to their latency.
constexpr Duration kShortestTurn = 500us;

int bound_socket(const HostPort& address) {
  const SocketAddress own = socket_address_of(resolve(address));
  const int descriptor = socket(own.any.sa_family, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0);
  if (descriptor < 0 || bind(descriptor, &own.any, own.size()) != 0) {
    const int cause = errno;
    if (descriptor >= 0) close(descriptor);
    throw Error("can't listen on {}: {}", address.text(), std::strerror(cause));
  }
  const int on = 1;
  setsockopt(descriptor, SOL_SOCKET, SO_RCVBUF, &kBufferBytes, sizeof kBufferBytes);
  setsockopt(descriptor, SOL_SOCKET, SO_RXQ_OVFL, &on, sizeof on);
  return descriptor;
}

}  // namespace

struct UdpIntake::Batch {
  struct Slot {
    iovec part;
    SocketAddress from;
    alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(std::uint32_t))> control;
    std::array<std::uint8_t, 1 << 16> payload;
  };

  void prepare(int index) {
    Slot& slot = slots[index];
    slot.part = {slot.payload.data(), slot.payload.size()};
    headers[index].msg_hdr = {&slot.from, sizeof slot.from,    &slot.part,
                              1,          slot.control.data(), slot.control.size()};
  }

  std::array<mmsghdr, kBatch> headers;
  std::array<Slot, kBatch> slots;
};

UdpIntake::UdpIntake(const UdpInput& input, Losses& losses, OnMessage on_message,
                     std::function<void()> on_lull)
    : prefix_bytes_(input.prefix_bytes),
      losses_(losses),
      on_message_(std::move(on_message)),
      on_lull_(std::move(on_lull)),
      descriptor_(bound_socket(input.listen)),
      thread_([this](const std::stop_token& stop) { run(stop); }) {}

UdpIntake::~UdpIntake() {
  thread_.request_stop();
  bell_.ring();
  thread_.join();
  close(descriptor_);
}

void UdpIntake::run(const std::stop_token& stop) {
  const auto batch = std::make_unique<Batch>();
  for (int index = 0; index < kBatch; ++index) batch->prepare(index);
  while (!stop.stop_requested()) {
    bell_.await(1s, descriptor_);
    const Instant began = BootClock::now();
    const bool has_more = receive(*batch);
    on_lull_();
    if (!has_more) std::this_thread::sleep_until(began + kShortestTurn);
  }
}

bool UdpIntake::receive(Batch& batch) {
  const int count = recvmmsg(descriptor_, batch.headers.data(), kBatch, 0, nullptr);
  for (int index = 0; index < count; ++index) {
    // The first datagram after a drop brings the new count, so no message overtakes the news.
    if (const cmsghdr* control = CMSG_FIRSTHDR(&batch.headers[index].msg_hdr)) {
      std::uint32_t dropped = 0;
      std::memcpy(&dropped, CMSG_DATA(control), sizeof dropped);
      if (dropped_.exchange(dropped) != dropped) losses_.note(BootClock::now());
    }
    const Batch::Slot& slot = batch.slots[index];
    const ByteView datagram(slot.payload.data(), batch.headers[index].msg_len);
    on_message_(endpoint_of(slot.from.any), datagram.subspan(std::min(prefix_bytes_, datagram.size())));
    batch.prepare(index);
  }
  return count == kBatch;
}

}  // namespace harborline::gateway
