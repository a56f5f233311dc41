#include "roster/gateway_key.h"

#include "wire/key_file.h"

namespace harborline::roster {
namespace {

constexpr std::string_view kKind = "gateway";

}  // namespace

wire::Credentials GatewayKey::credentials_of(VehicleId sender) const {
  wire::Credentials credentials{secret, {{.vehicle = sender}, key, signature, true}, seeds};
  // Or all of a gateway's senders would ask one node first.
  const auto first = credentials.seeds.begin();
  std::rotate(first, first + static_cast<std::ptrdiff_t>(raw(sender) % seeds.size()),
              credentials.seeds.end());
  return credentials;
}

void write_gateway_key(const std::filesystem::path& path, const GatewayKey& key) {
  wire::write_key_file(path, kKind, key);
}

GatewayKey read_gateway_key(const std::filesystem::path& path) {
  return wire::read_key_file<GatewayKey>(path, kKind);
}

}  // namespace harborline::roster
