#pragma once

#include "model/report.h"
#include "wire/keys.h"

namespace harborline::wire {

// The authority's word that a key speaks for a vehicle.
struct Certificate {
  Identity identity;
  PublicKey key{};
  Signature signature{};
  // The signature then covers the key alone. The gateway names the sender, and the cluster file says whether
  // it may, and who that is.
  bool is_gateways = false;
  // A gateway's word: this vehicle's floor in its bindings, or one of the two constants of signers.h.
  std::uint64_t withdrawal = 0;

  // Version 2 adds the sensor's fields. It is used only where they say something, so that every other
  // certificate still suits a client that knows version 1 alone.
  bool is_version_2() const {
    return identity.make != kDefaultMake || identity.station != Station::kVehicle || identity.thinned;
  }
  void fields(auto& io) { io(identity.vehicle, identity.group, identity.profile, key, signature); }
  void sensor_fields(auto& io) { io(identity.make, identity.station, identity.thinned); }
};

Certificate certify(const SigningKey& authority, const Identity& identity, const PublicKey& key);
Signature certify_gateway(const SigningKey& authority, const PublicKey& key);
bool verify(const PublicKey& authority, const Certificate& certificate);

// A hash of every field, which costs a hundredth of a check of the signature.
using Fingerprint = std::array<std::uint8_t, 16>;
Fingerprint fingerprint_of(const Certificate& certificate);

}  // namespace harborline::wire
