#pragma once

#include <fmt/format.h>

#include "base/time.h"

namespace harborline {

// Tells the user, on standard error, how a long command is getting on. A short one says nothing.
class Progress {
 public:
  template <class... Args>
  void show(fmt::format_string<Args...> format, Args&&... args) {
    const Instant now = read_clocks().mono;
    if (now < next_) return;
    next_ = now + kGap;
    fmt::print(stderr, "{}\n", fmt::format(format, std::forward<Args>(args)...));
  }

 private:
  static constexpr Duration kGap = 5s;
  Instant next_ = read_clocks().mono + kGap;
};

}  // namespace harborline
