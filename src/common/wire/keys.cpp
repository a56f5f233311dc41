#include "wire/keys.h"

#include <pthread.h>
#include <sodium.h>

#include "base/codec.h"

namespace harborline::wire {
namespace {

Bytes signed_text(std::string_view purpose, ByteView message) {
  Bytes text = encode(std::string(purpose));
  text.insert(text.end(), message.begin(), message.end());
  return text;
}

// Until it is initialised, libsodium uses its portable code, at a fraction of the speed.
[[maybe_unused]] const int kSodiumStarted = sodium_init();

// A system call for each random number would cost more than sealing a datagram does.
thread_local std::array<std::uint64_t, 128> pool{};
thread_local std::size_t left = 0;
// A child that drew from its copy of the pool would repeat its parent's nonces.
[[maybe_unused]] const int kPoolGuarded = pthread_atfork(nullptr, nullptr, [] { left = 0; });

}  // namespace

Seed random_seed() {
  Seed seed{};
  randombytes_buf(seed.data(), seed.size());
  return seed;
}

std::uint64_t random_number() {
  if (left == 0) {
    randombytes_buf_deterministic(pool.data(), sizeof pool, random_seed().data());
    left = pool.size();
  }
  return pool.at(--left);
}

PublicKey SecretKey::public_key() const {
  PublicKey key{};
  crypto_scalarmult_base(key.data(), bytes.data());
  return key;
}

SigningKey::SigningKey(const Seed& seed) {
  PublicKey unused{};
  crypto_sign_seed_keypair(unused.data(), expanded_.data(), seed.data());
}

Seed SigningKey::seed() const {
  Seed seed{};
  crypto_sign_ed25519_sk_to_seed(seed.data(), expanded_.data());
  return seed;
}

PublicKey SigningKey::public_key() const {
  PublicKey key{};
  crypto_sign_ed25519_sk_to_pk(key.data(), expanded_.data());
  return key;
}

Signature SigningKey::sign(std::string_view purpose, ByteView message) const {
  const Bytes text = signed_text(purpose, message);
  Signature signature{};
  crypto_sign_detached(signature.data(), nullptr, text.data(), text.size(), expanded_.data());
  return signature;
}

bool verify(const PublicKey& signer, std::string_view purpose, ByteView message, const Signature& signature) {
  const Bytes text = signed_text(purpose, message);
  return crypto_sign_verify_detached(signature.data(), text.data(), text.size(), signer.data()) == 0;
}

}  // namespace harborline::wire
