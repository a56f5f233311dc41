#include "wire/certificate.h"

#include <sodium.h>

#include "base/codec.h"

namespace harborline::wire {
namespace {

constexpr std::string_view kGatewayPurpose = "harborline gateway certificate 1";

std::string_view purpose_of(const Certificate& certificate) {
  return certificate.is_version_2() ? "harborline vehicle certificate 2" : "harborline vehicle certificate 1";
}

Bytes signed_part(Certificate certificate) {
  Bytes bytes = encode(certificate);
  bytes.resize(bytes.size() - sizeof(Signature));
  Writer writer(bytes);
  if (certificate.is_version_2()) certificate.sensor_fields(writer);
  return bytes;
}

}  // namespace

Certificate certify(const SigningKey& authority, const Identity& identity, const PublicKey& key) {
  Certificate certificate{identity, key};
  certificate.signature = authority.sign(purpose_of(certificate), signed_part(certificate));
  return certificate;
}

Signature certify_gateway(const SigningKey& authority, const PublicKey& key) {
  return authority.sign(kGatewayPurpose, key);
}

bool verify(const PublicKey& authority, const Certificate& certificate) {
  if (certificate.is_gateways)
    return verify(authority, kGatewayPurpose, certificate.key, certificate.signature);
  return verify(authority, purpose_of(certificate), signed_part(certificate), certificate.signature);
}

Fingerprint fingerprint_of(const Certificate& certificate) {
  const Bytes bytes = encode(std::tuple{certificate.signature, signed_part(certificate)});
  Fingerprint fingerprint{};
  crypto_generichash(fingerprint.data(), fingerprint.size(), bytes.data(), bytes.size(), nullptr, 0);
  return fingerprint;
}

}  // namespace harborline::wire
