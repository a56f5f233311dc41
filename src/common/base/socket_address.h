// Endpoints as the operating system and people write them.
#pragma once

#include <netinet/in.h>

#include <string>

#include "base/endpoint.h"

namespace harborline {

union SocketAddress {
  sockaddr_in6 v6;  // First, so that `{}` zeroes all of the union.
  sockaddr_in v4;
  sockaddr any;

  socklen_t size() const { return any.sa_family == AF_INET ? sizeof v4 : sizeof v6; }
};

bool is_ipv4(const Endpoint& endpoint);
// In the endpoint's own family.
SocketAddress socket_address_of(const Endpoint& endpoint);
// `address` is the start of a sockaddr_in or a sockaddr_in6.
Endpoint endpoint_of(const sockaddr& address);
// "10.0.0.7:7400" or "[fd00::7]:7400".
std::string to_string(const Endpoint& endpoint);

}  // namespace harborline
