#include "settings/host_port.h"

#include <absl/strings/numbers.h>
#include <netdb.h>

#include "base/socket_address.h"

namespace harborline {

std::string HostPort::text() const {
  return host.find(':') == std::string::npos ? fmt::format("{}:{}", host, port)
                                             : fmt::format("[{}]:{}", host, port);
}

Endpoint resolve(const HostPort& address) {
  const addrinfo hints{.ai_socktype = SOCK_DGRAM};
  addrinfo* found = nullptr;
  if (const int fault =
          getaddrinfo(address.host.c_str(), std::to_string(address.port).c_str(), &hints, &found))
    throw Error("{}: {}", address.host, gai_strerror(fault));
  const Endpoint endpoint = endpoint_of(*found->ai_addr);
  freeaddrinfo(found);
  return endpoint;
}

void read_host_port(TomlSection& section, std::string_view key, HostPort& value) {
  std::string given;
  section.text(key, given);
  if (given.empty()) return;
  const std::size_t colon = given.ends_with(']') ? std::string::npos : given.rfind(':');
  std::string host = given.substr(0, colon);
  const bool is_bracketed = host.starts_with('[') && host.ends_with(']');
  if (is_bracketed) host = host.substr(1, host.size() - 2);
  std::uint32_t port = value.port;
  const bool is_number = colon == std::string::npos || absl::SimpleAtoi(given.substr(colon + 1), &port);
  section.require(is_number && port > 0 && port <= UINT16_MAX && !host.empty() &&
                      host.find_first_of(is_bracketed ? "/ " : "/ :") == std::string::npos,
                  fmt::format("{} is \"{}\", and must be HOST:PORT or [IPV6]:PORT", key, given));
  value = {host, static_cast<std::uint16_t>(port)};
}

}  // namespace harborline
