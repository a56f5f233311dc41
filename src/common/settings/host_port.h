#pragma once

#include "base/endpoint.h"
#include "settings/toml_section.h"

namespace harborline {

struct HostPort {
  std::string host;
  std::uint16_t port = 0;

  std::string text() const;
};

// Its first address. It may block, and throws Error.
Endpoint resolve(const HostPort& address);

// Reads HOST:PORT or [IPV6]:PORT. The port may be left out if `value` has one.
void read_host_port(TomlSection& section, std::string_view key, HostPort& value);

}  // namespace harborline
