#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <mutex>

#include "base/bytes.h"
#include "base/endpoint.h"
#include "settings/host_port.h"

namespace harborline::gateway {

struct UdpInput {
  HostPort listen;
  std::size_t prefix_bytes = 0;  // That a roadside unit puts before each message.
};

// Reads one port. Any thread may call it.
class UdpIntake {
 public:
  using OnMessage = std::function<void(const Endpoint& from, ByteView message)>;

  // `on_lull` follows each batch. Throws Error if it can't listen.
  UdpIntake(const UdpInput& input, std::function<void()> on_loss, OnMessage on_message,
            std::function<void()> on_lull);
  ~UdpIntake();

  // Passes on a bounded part of what has come, unless another thread is doing so. True if more may be
  // waiting.
  bool read();
  int descriptor() const { return descriptor_; }
  // By the kernel, for want of room.
  std::uint64_t dropped() const { return dropped_; }

 private:
  struct Batch;

  bool receive(Batch& batch);

  std::size_t prefix_bytes_;
  std::function<void()> on_loss_;
  OnMessage on_message_;
  std::function<void()> on_lull_;
  std::mutex mutex_;
  std::unique_ptr<Batch> batch_;
  int descriptor_;
  std::atomic<std::uint32_t> dropped_ = 0;
};

}  // namespace harborline::gateway
