#pragma once

#include <array>
#include <compare>
#include <cstdint>

namespace harborline {

// An IP address and port. An IPv4 address is held in its IPv6-mapped form.
struct Endpoint {
  std::array<std::uint8_t, 16> address{};
  std::uint16_t port = 0;

  auto operator<=>(const Endpoint&) const = default;
  void fields(auto& io) { io(address, port); }
};

}  // namespace harborline
