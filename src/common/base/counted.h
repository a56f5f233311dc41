#pragma once

#include <fmt/format.h>

namespace harborline {

// "1 node" or "3 nodes".
inline std::string counted(std::size_t count, std::string_view noun) {
  return fmt::format("{} {}{}", count, noun, count == 1 ? "" : "s");
}

}  // namespace harborline
