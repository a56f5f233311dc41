#pragma once

#include <span>

#include "cluster/registry.h"
#include "roster/gateway_key.h"

namespace harborline::drive {

// Whether it has a field for which nodes take only a gateway's word.
inline bool needs_a_gateway(const Report& report) {
  return report.sector_is_partial || report.is_cut_short || report.follows_loss;
}

// A gateway that the cluster lists for the length of one drive. Its key is in no file.
class Carrier {
 public:
  explicit Carrier(const cluster::Directory& directory) : directory_(directory) {}
  Carrier(const Carrier&) = delete;
  // Revokes it, or says how to.
  ~Carrier();

  // Publishes that it speaks for these enrolled vehicles too. Throws Error.
  void take_on(std::span<const VehicleId> vehicles);
  bool carries(VehicleId vehicle) const { return gateway_.vehicles.contains(vehicle); }
  wire::Credentials credentials_of(VehicleId vehicle) const;

 private:
  const cluster::Directory& directory_;
  cluster::Gateway gateway_;
  roster::GatewayKey key_;
  bool is_listed_ = false;
};

}  // namespace harborline::drive
