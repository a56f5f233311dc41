#include "cluster/authority_link.h"

#include <sodium.h>

namespace harborline::cluster {

wire::SecretKey link_key_of(const wire::SigningKey& authority) {
  wire::PublicKey unused{};
  std::array<std::uint8_t, crypto_sign_SECRETKEYBYTES> expanded{};
  crypto_sign_seed_keypair(unused.data(), expanded.data(), authority.seed().data());
  wire::SecretKey key;
  crypto_sign_ed25519_sk_to_curve25519(key.bytes.data(), expanded.data());
  return key;
}

bool is_link_key_of(const wire::PublicKey& authority, const wire::PublicKey& key) {
  wire::PublicKey converted{};
  return crypto_sign_ed25519_pk_to_curve25519(converted.data(), authority.data()) == 0 && converted == key;
}

}  // namespace harborline::cluster
