#pragma once

#include <fmt/format.h>

#include <stdexcept>
#include <string_view>

namespace harborline {

// A fault that the user can mend. The message names the file, the line and the cause, where there are any.
class Error : public std::runtime_error {
 public:
  template <class... Args>
  explicit Error(fmt::format_string<Args...> format, Args&&... args)
      : std::runtime_error(fmt::format(format, std::forward<Args>(args)...)) {}
};

[[noreturn]] void fail_invariant(std::string_view rule, const char* file, int line);

// Stops the process, in every build. Never use it on what a vehicle sent.
inline void invariant(bool holds, std::string_view rule, const char* file = __builtin_FILE(),
                      int line = __builtin_LINE()) {
  if (!holds) [[unlikely]]
    fail_invariant(rule, file, line);
}

}  // namespace harborline
