// A certificate with its secret key, from which simulated fleets and tests build a small PKI.
#pragma once

#include "geonet/packet.h"

namespace harborline::geonet {

struct Terms {
  WallTime start;
  std::chrono::hours lifetime{168};
  Curve curve = Curve::kNistP256;
  std::vector<Service> services{Service::kCpm, Service::kSdsm};
};

class Signer {
 public:
  static Signer root(const Terms& terms) { return issue(nullptr, true, terms); }
  Signer authority(const Terms& terms) const { return issue(this, true, terms); }
  Signer pseudonym(const Terms& terms) const { return issue(this, false, terms); }

  // Throws Error.
  static Signer load(ByteView saved);
  Bytes save() const;

  const Certificate& certificate() const { return certificate_; }
  // `broadcast` is from broadcast_of. Any thread may call it.
  Bytes signed_packet(ByteView broadcast, WallTime made, bool attaches_certificate,
                      Service service = Service::kCpm) const;

 private:
  Signer(Certificate certificate, Key key) : certificate_(std::move(certificate)), key_(std::move(key)) {}
  static Signer issue(const Signer* issuer, bool is_authority, const Terms& terms);

  Certificate certificate_;
  Key key_;
};

}  // namespace harborline::geonet
