#include "gateway/udp_intake.h"

#include <unistd.h>

#include "base/error.h"
#include "base/socket_address.h"

namespace harborline::gateway {
namespace {

constexpr int kBatch = 64;
// The kernel grants no more than net.core.rmem_max.
constexpr int kBufferBytes = 16 << 20;
// Far more than a turn translates, so that in an overload the inbox chooses what is dropped, and not the
// kernel.
constexpr int kBatchesAtOnce = 16;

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

UdpIntake::UdpIntake(const UdpInput& input, std::function<void()> on_loss, OnMessage on_message,
                     std::function<void()> on_lull)
    : prefix_bytes_(input.prefix_bytes),
      on_loss_(std::move(on_loss)),
      on_message_(std::move(on_message)),
      on_lull_(std::move(on_lull)),
      batch_(std::make_unique<Batch>()),
      descriptor_(bound_socket(input.listen)) {
  for (int index = 0; index < kBatch; ++index) batch_->prepare(index);
}

UdpIntake::~UdpIntake() { close(descriptor_); }

bool UdpIntake::read() {
  const std::unique_lock lock(mutex_, std::try_to_lock);
  if (!lock) return false;
  bool has_more = true;
  for (int batch = 0; batch < kBatchesAtOnce && has_more; ++batch) {
    has_more = receive(*batch_);
    on_lull_();
  }
  return has_more;
}

bool UdpIntake::receive(Batch& batch) {
  const int count = recvmmsg(descriptor_, batch.headers.data(), kBatch, 0, nullptr);
  for (int index = 0; index < count; ++index) {
    // The first datagram after a drop brings the new count, so no message overtakes the news.
    if (const cmsghdr* control = CMSG_FIRSTHDR(&batch.headers[index].msg_hdr)) {
      std::uint32_t dropped = 0;
      std::memcpy(&dropped, CMSG_DATA(control), sizeof dropped);
      if (dropped_.exchange(dropped) != dropped) on_loss_();
    }
    const Batch::Slot& slot = batch.slots[index];
    const ByteView datagram(slot.payload.data(), batch.headers[index].msg_len);
    on_message_(endpoint_of(slot.from.any), datagram.subspan(std::min(prefix_bytes_, datagram.size())));
    batch.prepare(index);
  }
  return count == kBatch;
}

}  // namespace harborline::gateway
