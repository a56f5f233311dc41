#include "wire/aead.h"

#include <sodium.h>

#include <algorithm>
#include <cstring>
#include <functional>

#include "base/error.h"

namespace harborline::wire {
namespace {

constexpr std::size_t kBlockBytes = 64;
// libsodium makes eight blocks at once, or four.
constexpr std::size_t kBatchBytes = 4 * kBlockBytes;
constexpr std::size_t kPadBytes = 16;

using Tag = std::array<std::uint8_t, Aead::kTagBytes>;

constexpr std::size_t rounded_up(std::size_t bytes, std::size_t step) {
  return (bytes + step - 1) / step * step;
}

// The first block is the authenticator's key, and the rest hide the text.
class KeyStream {
 public:
  KeyStream(const CipherKey& key, const Aead::Nonce& nonce, ByteView clear, ByteView text)
      : clear_(clear), text_(text) {
    invariant(clear.size() + text.size() <= Aead::kMostBytes, "a sealed text is short");
    crypto_stream_chacha20_ietf(stream_.data(), rounded_up(kBlockBytes + text.size(), kBatchBytes),
                                nonce.data(), key.data());
  }
  KeyStream(const KeyStream&) = delete;
  ~KeyStream() { sodium_memzero(stream_.data(), kBlockBytes + text_.size()); }

  void apply(std::uint8_t* out) const {
    std::transform(text_.begin(), text_.end(), &stream_[kBlockBytes], out, std::bit_xor{});
  }

  // Of the text as it now is.
  Tag tag() const {
    std::array<std::uint8_t, Aead::kMostBytes + 3 * kPadBytes> padded;
    std::uint8_t* end = padded.data();
    for (const ByteView part : {clear_, text_}) {
      std::fill_n(std::copy(part.begin(), part.end(), end), kPadBytes, 0);
      end += rounded_up(part.size(), kPadBytes);
    }
    const std::array<std::uint64_t, 2> sizes{clear_.size(), text_.size()};
    std::memcpy(end, sizes.data(), sizeof sizes);
    Tag result{};
    crypto_onetimeauth_poly1305(result.data(), padded.data(), end + sizeof sizes - padded.data(),
                                stream_.data());
    return result;
  }

 private:
  ByteView clear_;
  ByteView text_;
  std::array<std::uint8_t, rounded_up(kBlockBytes + Aead::kMostBytes, kBatchBytes)> stream_;
};

}  // namespace

Aead::Aead(const CipherKey& key, const LongNonce& nonce) {
  crypto_core_hchacha20(key_.data(), nonce.data(), key.data(), nullptr);
  std::copy_backward(nonce.begin() + crypto_core_hchacha20_INPUTBYTES, nonce.end(), nonce_.end());
}

Aead::~Aead() { sodium_memzero(key_.data(), key_.size()); }

void Aead::seal(ByteView clear, std::span<std::uint8_t> sealed) const {
  const KeyStream stream(key_, nonce_, clear, sealed.first(sealed.size() - kTagBytes));
  stream.apply(sealed.data());
  std::ranges::copy(stream.tag(), sealed.last(kTagBytes).begin());
}

bool Aead::open(ByteView clear, ByteView sealed, std::uint8_t* text) const {
  if (sealed.size() < kTagBytes) return false;
  const KeyStream stream(key_, nonce_, clear, sealed.first(sealed.size() - kTagBytes));
  if (crypto_verify_16(stream.tag().data(), sealed.last(kTagBytes).data()) != 0) return false;
  stream.apply(text);
  return true;
}

}  // namespace harborline::wire
