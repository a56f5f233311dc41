#include "wire/aead.h"

#include <gtest/gtest.h>
#include <sodium.h>

#include <algorithm>
#include <numeric>

namespace harborline::wire {
namespace {

template <class Range>
Range counting(Range bytes, std::size_t from) {
  std::iota(bytes.begin(), bytes.end(), static_cast<std::uint8_t>(from));
  return bytes;
}

void expect_both_ways(const Aead& aead, const Bytes& clear, const Bytes& text, const Bytes& expected) {
  Bytes sealed = text;
  sealed.resize(expected.size());
  aead.seal(clear, sealed);
  ASSERT_EQ(sealed, expected);
  ASSERT_TRUE(aead.open(clear, sealed, sealed.data()));
  sealed.resize(text.size());
  ASSERT_EQ(sealed, text);
}

TEST(Aead, GivesLibsodiumsBytesAtEveryLength) {
  ASSERT_GE(sodium_init(), 0);
  for (std::size_t size = 0; size <= Aead::kMostBytes && !HasFailure(); ++size) {
    const auto key = counting(CipherKey{}, size);
    const auto nonce = counting(Aead::Nonce{}, 3 * size);
    const auto long_nonce = counting(Aead::LongNonce{}, 5 * size);
    const Bytes clear = counting(Bytes(std::min(size % 151, Aead::kMostBytes - size)), 7);
    const Bytes text = counting(Bytes(size), 11 * size);
    Bytes expected(size + Aead::kTagBytes);
    crypto_aead_chacha20poly1305_ietf_encrypt(expected.data(), nullptr, text.data(), size, clear.data(),
                                              clear.size(), nullptr, nonce.data(), key.data());
    expect_both_ways({key, nonce}, clear, text, expected);
    crypto_aead_xchacha20poly1305_ietf_encrypt(expected.data(), nullptr, text.data(), size, clear.data(),
                                               clear.size(), nullptr, long_nonce.data(), key.data());
    expect_both_ways({key, long_nonce}, clear, text, expected);
  }
}

TEST(Aead, RefusesAnyChangedBitOrCutAndWritesNothing) {
  const Aead aead(counting(CipherKey{}, 1), counting(Aead::LongNonce{}, 2));
  Bytes clear = counting(Bytes(11), 3);
  Bytes sealed = counting(Bytes(90), 4);
  aead.seal(clear, sealed);
  Bytes text(sealed.size());
  for (Bytes* part : {&clear, &sealed}) {
    for (std::size_t bit = 0; bit < 8 * part->size(); ++bit) {
      part->at(bit / 8) ^= 1U << bit % 8;
      EXPECT_FALSE(aead.open(clear, sealed, text.data()));
      part->at(bit / 8) ^= 1U << bit % 8;
    }
  }
  for (std::size_t size = 0; size < sealed.size(); ++size)
    EXPECT_FALSE(aead.open(clear, ByteView(sealed).first(size), text.data()));
  EXPECT_EQ(text, Bytes(sealed.size()));
  EXPECT_TRUE(aead.open(clear, sealed, text.data()));
}

}  // namespace
}  // namespace harborline::wire
