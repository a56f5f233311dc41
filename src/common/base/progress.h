#pragma once

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>

#include "base/time.h"

namespace harborline {

// Tells the user, on standard error, how a long command is getting on. A short one says nothing.
class Progress {
 public:
  Progress() = default;
  Progress(const Progress&) = delete;
  Progress& operator=(const Progress&) = delete;
  ~Progress() {
    if (has_bar_) std::fputs(kEraseLine, stderr);
  }

  template <class... Args>
  void show(fmt::format_string<Args...> format, Args&&... args) {
    if (is_due(kLineEvery)) fmt::print(stderr, "{}\n", fmt::format(format, std::forward<Args>(args)...));
  }

  // For work of a known size. A terminal gets a bar, which is erased at the end.
  void show_share(std::string_view work, std::uint64_t done, std::uint64_t total) {
    const std::uint64_t percent = 100 * std::min(done, total) / std::max<std::uint64_t>(total, 1);
    if (!is_terminal_) return show("{}: {}%", work, percent);
    if (!is_due(kBarEvery)) return;
    fmt::print(stderr, "{}[{:<25}] {:3}% {}\r", kEraseLine, std::string(percent / 4, '#'), percent, work);
    has_bar_ = true;
  }

 private:
  static constexpr Duration kLineEvery = 5s;
  static constexpr Duration kBarEvery = 250ms;
  static constexpr const char* kEraseLine = "\x1b[K";

  bool is_due(Duration every) {
    const Instant now = read_clocks().mono;
    if (now - shown_ < every) return false;
    shown_ = now;
    return true;
  }

  bool is_terminal_ = isatty(STDERR_FILENO) != 0;
  bool has_bar_ = false;
  Instant shown_ = read_clocks().mono;
};

}  // namespace harborline
