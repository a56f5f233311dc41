#include "link/cipher.h"

#include <openssl/evp.h>
#include <sodium.h>

#include "base/error.h"

namespace harborline::link {
namespace {

// Both libraries give the same bytes. Datagrams keep libsodium's code in the cache, and nothing keeps
// OpenSSL's.
constexpr std::size_t kLongBatchBytes = 4 << 10;

}  // namespace

Cipher::Cipher(const SessionKey& key) : key_(key), context_(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free) {
  if (EVP_EncryptInit_ex(context_.get(), EVP_chacha20_poly1305(), nullptr, key.data(), nullptr) != 1)
    throw Error("OpenSSL has no ChaCha20-Poly1305 here");
}

void Cipher::seal(std::span<std::uint8_t> batch) { invariant(run(batch, true), "sealing can't fail"); }

bool Cipher::open(std::span<std::uint8_t> batch) { return batch.size() >= kTagBytes && run(batch, false); }

bool Cipher::run(std::span<std::uint8_t> batch, bool sealing) {
  const std::array<std::uint64_t, 2> count{batches_++, 0};
  const auto* nonce =
      reinterpret_cast<const std::uint8_t*>(count.data());  // It takes the first twelve bytes.
  const auto text_bytes = static_cast<int>(batch.size() - kTagBytes);
  std::uint8_t* text = batch.data();
  std::uint8_t* tag = batch.last(kTagBytes).data();
  if (batch.size() < kLongBatchBytes) {
    return 0 == (sealing ? crypto_aead_chacha20poly1305_ietf_encrypt_detached(
                               text, tag, nullptr, text, text_bytes, nullptr, 0, nullptr, nonce, key_.data())
                         : crypto_aead_chacha20poly1305_ietf_decrypt_detached(
                               text, nullptr, text, text_bytes, tag, nullptr, 0, nonce, key_.data()));
  }
  EVP_CIPHER_CTX* context = context_.get();
  int written = 0;
  return EVP_CipherInit_ex(context, nullptr, nullptr, nullptr, nonce, sealing ? 1 : 0) == 1 &&
         (sealing || EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_SET_TAG, kTagBytes, tag) == 1) &&
         EVP_CipherUpdate(context, text, &written, text, text_bytes) == 1 &&
         EVP_CipherFinal_ex(context, tag, &written) == 1 &&
         (!sealing || EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_GET_TAG, kTagBytes, tag) == 1);
}

}  // namespace harborline::link
