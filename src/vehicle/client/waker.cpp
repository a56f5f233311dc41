#include "client/waker.h"

#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/timerfd.h>
#include <unistd.h>

#include <cstring>
#include <utility>

#include "base/error.h"

namespace harborline::client {
namespace {

int checked(int result) {
  if (result < 0) throw Error("can't set up the client's waits: {}", std::strerror(errno));
  return result;
}

void watch(int set, int descriptor, std::uint32_t flags = 0) {
  epoll_event event{EPOLLIN | flags};
  checked(epoll_ctl(set, EPOLL_CTL_ADD, descriptor, &event));
}

}  // namespace

Waker::Descriptor::Descriptor(int number) : number_(checked(number)) {}
Waker::Descriptor::~Descriptor() { close(number_); }

Waker::Waker(int socket)
    : readers_(epoll_create1(EPOLL_CLOEXEC)),
      thread_(epoll_create1(EPOLL_CLOEXEC)),
      alarm_(timerfd_create(CLOCK_BOOTTIME, TFD_CLOEXEC)),
      ready_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) {
  // The kernel wakes the first of these that has a waiter.
  watch(*readers_, socket, EPOLLEXCLUSIVE);
  watch(*thread_, socket, EPOLLEXCLUSIVE);
  watch(*readers_, *ready_);
  watch(*thread_, *alarm_);
}

void Waker::set_alarm(Instant due, Instant now) {
  if (std::exchange(alarm_due_, due) == due) return;
  itimerspec setting{};
  if (due != Instant::max()) {
    const auto wait_us = std::max<Duration>(due - now, 1us).count();
    setting.it_value = {wait_us / 1'000'000, wait_us % 1'000'000 * 1000};
  }
  timerfd_settime(*alarm_, 0, &setting, nullptr);
}

void Waker::set_scene_ready(bool ready) {
  if (std::exchange(is_ready_, ready) == ready) return;
  eventfd_t count = 1;
  std::ignore = ready ? eventfd_write(*ready_, count) : eventfd_read(*ready_, &count);
}

void Waker::await(const Descriptor& set, std::optional<Duration> timeout) {
  const auto wait =
      std::chrono::ceil<std::chrono::milliseconds>(std::min<Duration>(timeout.value_or(-1ms), 1h));
  epoll_event event{};
  epoll_wait(*set, &event, 1, static_cast<int>(wait.count()));
}

}  // namespace harborline::client
