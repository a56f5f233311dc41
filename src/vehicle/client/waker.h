#pragma once

#include <optional>

#include "base/time.h"

namespace harborline::client {

// Lets a client's thread and its readers sleep until there is work. A datagram wakes a reader if one is
// waiting, and the thread only if none is, so a scene takes one wake.
class Waker {
 public:
  // Throws Error.
  explicit Waker(int socket);

  // The thread's wait: for a datagram, or the alarm.
  void await_work() const { await(thread_, std::nullopt); }
  // It silences the last one. Instant::max() sets none.
  void set_alarm(Instant due, Instant now);

  // A reader's wait: for a datagram, or while a scene is ready. It may take up to a millisecond longer.
  void await_scene(Duration timeout) const { await(readers_, timeout); }
  void set_scene_ready(bool ready);

 private:
  class Descriptor {
   public:
    explicit Descriptor(int number);
    ~Descriptor();
    Descriptor(const Descriptor&) = delete;
    Descriptor& operator=(const Descriptor&) = delete;

    int operator*() const { return number_; }

   private:
    int number_;
  };

  static void await(const Descriptor& set, std::optional<Duration> timeout);

  Descriptor readers_;
  Descriptor thread_;
  Descriptor alarm_;
  Descriptor ready_;
  Instant alarm_due_ = Instant::max();
  bool is_ready_ = false;
};

}  // namespace harborline::client
