#pragma once

#include "host/router.h"
#include "wire/gateway.h"

namespace harborline::host {

// Who asked, and by what way.
struct Caller {
  ReturnPath path;
  Instant arrived;  // At the first node.
  std::uint8_t hops = 0;
};

// A lane's dealings with vehicles: what it lets in, and how answers get back.
class Door {
 public:
  Door(Context& context, const wire::SecretKey& key);

  wire::Gateway& gateway() { return gateway_; }

  // Nothing if the client's steering, with this digest, is already right.
  std::optional<wire::Steering> steering(Route route, std::uint32_t client_digest) const;
  void answer(VehicleId vehicle, const ReturnPath& path, const wire::Answer& answer);
  void pass_on(const RelayedAnswer& relayed);

 private:
  void seal_and_send(VehicleId vehicle, const Endpoint& endpoint, const wire::Answer& answer);

  Context& context_;
  wire::Gateway gateway_;
  Bytes datagrams_;
};

}  // namespace harborline::host
