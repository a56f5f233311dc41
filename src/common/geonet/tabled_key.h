#pragma once

#include "geonet/ecdsa.h"

namespace harborline::geonet {

// A public key with 10 KB of its multiples, which spare a check of a signature six doublings in seven. Making
// them costs about as much as two checks without. See journal/the-gateways-speed.md.
class TabledKey {
 public:
  // Null for a curve of 384 bits.
  static std::unique_ptr<const TabledKey> of(const Key& key);
  virtual ~TabledKey() = default;

  virtual bool verifies(ByteView digest, const Signature& signature) const = 0;
};

}  // namespace harborline::geonet
