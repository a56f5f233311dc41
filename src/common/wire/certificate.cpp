#include "wire/certificate.h"

#include "base/codec.h"

namespace harborline::wire {
namespace {

constexpr std::string_view kPurpose = "harborline vehicle certificate 1";

}  // namespace

Certificate certify(const SigningKey& authority, const Identity& identity, const PublicKey& key) {
  return {identity, key, authority.sign(kPurpose, encode(std::tie(identity, key)))};
}

bool verify(const PublicKey& authority, const Certificate& certificate) {
  return verify(authority, kPurpose, encode(std::tie(certificate.identity, certificate.key)),
                certificate.signature);
}

}  // namespace harborline::wire
