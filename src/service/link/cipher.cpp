#include "link/cipher.h"

#include <openssl/evp.h>

#include "base/error.h"

namespace harborline::link {

Cipher::Cipher(const SessionKey& key) : context_(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free) {
  if (EVP_EncryptInit_ex(context_.get(), EVP_chacha20_poly1305(), nullptr, key.data(), nullptr) != 1)
    throw Error("OpenSSL has no ChaCha20-Poly1305 here");
}

void Cipher::seal(std::span<std::uint8_t> batch) { invariant(run(batch, true), "sealing can't fail"); }

bool Cipher::open(std::span<std::uint8_t> batch) { return batch.size() >= kTagBytes && run(batch, false); }

bool Cipher::run(std::span<std::uint8_t> batch, bool sealing) {
  EVP_CIPHER_CTX* context = context_.get();
  const std::array<std::uint64_t, 2> nonce{batches_++, 0};  // It takes the first twelve bytes.
  const auto text_bytes = static_cast<int>(batch.size() - kTagBytes);
  std::uint8_t* tag = batch.last(kTagBytes).data();
  int written = 0;
  return EVP_CipherInit_ex(context, nullptr, nullptr, nullptr,
                           reinterpret_cast<const std::uint8_t*>(nonce.data()), sealing ? 1 : 0) == 1 &&
         (sealing || EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_SET_TAG, kTagBytes, tag) == 1) &&
         EVP_CipherUpdate(context, batch.data(), &written, batch.data(), text_bytes) == 1 &&
         EVP_CipherFinal_ex(context, tag, &written) == 1 &&
         (!sealing || EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_GET_TAG, kTagBytes, tag) == 1);
}

}  // namespace harborline::link
