#pragma once

#include <fmt/format.h>

namespace harborline::records {

// Counts the lines of a recording that are left out, and names them on standard error.
class BrokenLines {
 public:
  void add(std::string_view cause) {
    if (count_++ < kMostNamed) fmt::print(stderr, "refused {}\n", cause);
  }
  std::uint64_t count() const { return count_; }

 private:
  // A file of nothing but broken lines must not bury the terminal.
  static constexpr std::uint64_t kMostNamed = 20;

  std::uint64_t count_ = 0;
};

}  // namespace harborline::records
