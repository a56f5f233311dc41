// ECDSA as IEEE 1609.2 uses it, on OpenSSL.
#pragma once

#include <openssl/types.h>

#include <memory>

#include "base/bytes.h"

namespace harborline::geonet {

// In the order of the standard's choices of key and of signature.
enum class Curve : std::uint8_t { kNistP256, kBrainpoolP256, kBrainpoolP384, kNistP384 };

// The bytes of a coordinate, and of the hash that goes with the curve.
constexpr std::size_t width_of(Curve curve) { return curve < Curve::kBrainpoolP384 ? 32 : 48; }

// SHA-256 or SHA-384.
Bytes hash_of(ByteView bytes, Curve curve);

struct Signature {
  Curve curve{};
  Bytes r, s;
};

// A signature covers the hash of the data, and then `context`, which is the hash of its signer's certificate.
// One thread at a time may use a key.
class Key {
 public:
  // Both throw Error if the bytes are no such key. A point is compressed, as in SEC 1.
  static Key of_point(Curve curve, ByteView point);
  static Key of_secret(Curve curve, ByteView secret);
  static Key generate(Curve curve);

  Curve curve() const { return curve_; }
  Bytes point() const;
  Bytes coordinates() const;  // x, and then y.
  Bytes secret() const;
  Bytes digest_of(ByteView data, ByteView context) const;
  bool verifies(ByteView digest, const Signature& signature) const;
  bool verifies(ByteView data, ByteView context, const Signature& signature) const;
  Signature sign(ByteView data, ByteView context) const;

 private:
  Key(Curve curve, EVP_PKEY* owned);

  Curve curve_;
  std::shared_ptr<EVP_PKEY> key_;
  std::unique_ptr<EVP_PKEY_CTX, void (*)(EVP_PKEY_CTX*)> verifying_;
};

}  // namespace harborline::geonet
