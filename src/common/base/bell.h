#pragma once

#include <poll.h>
#include <sys/eventfd.h>
#include <unistd.h>

#include <array>
#include <span>

#include "base/error.h"
#include "base/time.h"

namespace harborline {

// Lets any thread wake one that waits for a socket.
class Bell {
 public:
  Bell() : descriptor_(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC)) {
    if (descriptor_ < 0) throw Error("too many files are open");
  }
  ~Bell() { close(descriptor_); }
  Bell(const Bell&) = delete;
  Bell& operator=(const Bell&) = delete;

  void ring() const { eventfd_write(descriptor_, 1); }

  // Until the bell has rung, or the socket has one of poll's `events`.
  void await(Duration timeout, int socket = -1, short events = POLLIN) const {
    std::array<pollfd, 2> watched{{{}, {socket, events}}};
    await(timeout, watched);
  }
  // The same for several sockets. The first entry is for the bell.
  void await(Duration timeout, std::span<pollfd> watched) const {
    watched[0] = {descriptor_, POLLIN};
    const auto microseconds = std::max(timeout, Duration{}).count();
    const timespec limit{microseconds / 1'000'000, microseconds % 1'000'000 * 1000};
    ppoll(watched.data(), watched.size(), &limit, nullptr);
    eventfd_t rings = 0;
    if (watched[0].revents != 0) eventfd_read(descriptor_, &rings);
  }

 private:
  int descriptor_;
};

}  // namespace harborline
