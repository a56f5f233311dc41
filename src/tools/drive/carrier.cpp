#include "drive/carrier.h"

#include "binding/gateways.h"
#include "cluster/revocations.h"
#include "wire/signers.h"

namespace harborline::drive {

Carrier::~Carrier() {
  if (!is_listed_) return;
  try {
    admin::Publication next(directory_);
    binding::revoke_gateway(next, gateway_.name);
    next.publish();
  } catch (const std::exception& error) {
    std::fputs(fmt::format("The gateway {} is still listed, until `harborline gateways revoke` ends it: {}\n",
                           gateway_.name, error.what())
                   .c_str(),
               stderr);
  }
}

void Carrier::take_on(std::span<const VehicleId> vehicles) {
  if (vehicles.empty()) return;
  admin::Publication next(directory_);
  if (!is_listed_) {
    gateway_.key_number = static_cast<std::uint32_t>(wire::random_number());
    gateway_.name = fmt::format("drive-{:08x}", gateway_.key_number);
    const wire::SigningKey authority = directory_.authority();
    const cluster::Issuer issuer(authority, next.before().cluster);
    key_.secret = issuer.key_of_gateway(gateway_);
    key_.key = key_.secret.public_key();
    key_.signature = wire::certify_gateway(authority, key_.key);
    key_.seeds = issuer.seeds_from(gateway_.key_number);
  }
  gateway_.vehicles.insert(vehicles.begin(), vehicles.end());
  next.draft().gateways[key_.key] = gateway_;
  next.note(is_listed_ ? cluster::kGatewayChanged : cluster::kGatewayAdded, gateway_.name,
            binding::description_of(gateway_));
  next.publish();
  is_listed_ = true;
}

wire::Credentials Carrier::credentials_of(VehicleId vehicle) const {
  wire::Credentials credentials = key_.credentials_of(vehicle);
  credentials.certificate.withdrawal = wire::kHasNoPseudonyms;
  return credentials;
}

}  // namespace harborline::drive
