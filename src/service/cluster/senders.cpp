// Who may speak for whom.
#include "cluster/cluster.h"
#include "model/unbound.h"

namespace harborline::cluster {

bool Cluster::has_no_key(VehicleId vehicle) const {
  const auto sole = sole_keys.find(vehicle);
  return sole != sole_keys.end() ? !sole->second : shown_revoked.contains(vehicle);
}

bool Cluster::is_revoked(VehicleId vehicle, const wire::PublicKey& key) const {
  const auto sole = sole_keys.find(vehicle);
  const auto gateway = gateways.find(key);
  if (gateway == gateways.end())
    return (sole != sole_keys.end() && sole->second != key) || revoked_keys.contains({vehicle, key});
  // A vehicle's new key of its own takes nothing from its gateways.
  return gateway->second.is_revoked || has_no_key(vehicle) ||
         !(is_unbound(vehicle) || gateway->second.vehicles.contains(vehicle));
}

std::optional<Identity> Cluster::holder_of(const wire::Certificate& certificate) const {
  const VehicleId vehicle = certificate.identity.vehicle;
  const auto gateway = gateways.find(certificate.key);
  if (certificate.is_gateways != (gateway != gateways.end()) || is_revoked(vehicle, certificate.key))
    return std::nullopt;
  if (certificate.is_gateways && !withdrawals.allow_bindings(vehicle, certificate.withdrawal))
    return std::nullopt;
  const auto listed = vehicles.find(vehicle);
  Identity identity = certificate.is_gateways ? Identity{vehicle} : certificate.identity;
  if (listed) identity = listed->identity();
  identity.carried = certificate.is_gateways;
  if (const auto group = identity.carried ? gateway->second.group : std::nullopt)
    identity.group = group_id(*group, {});
  identity.on_trial = trial_makes.contains(identity.make) || trial_groups.contains(identity.group);
  return identity;
}

}  // namespace harborline::cluster
