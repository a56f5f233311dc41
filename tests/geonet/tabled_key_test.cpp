// A table of a key's multiples changes no verdict of OpenSSL's.
#include "geonet/tabled_key.h"

#include <absl/strings/escaping.h>
#include <gtest/gtest.h>

#include <random>

#include "geonet/residue.h"

namespace harborline::geonet {
namespace {

Bytes bytes_of(const std::string& digits) {
  const std::string bytes = absl::HexStringToBytes(digits);
  return {bytes.begin(), bytes.end()};
}

TEST(ATabledKey, TakesGoodSignaturesAndNoneWithABitChanged) {
  std::mt19937 random(1);
  for (const Curve curve : {Curve::kNistP256, Curve::kBrainpoolP256}) {
    for (int count = 0; count < 40; ++count) {
      const Key key = Key::generate(curve);
      const auto tabled = TabledKey::of(Key::of_point(curve, key.point()));
      for (std::uint8_t message = 0; message < 20; ++message) {
        Bytes digest = key.digest_of(Bytes{message}, {});
        Signature signature = key.sign(Bytes{message}, {});
        ASSERT_TRUE(tabled->verifies(digest, signature));
        for (Bytes* part : {&digest, &signature.r, &signature.s}) {
          const auto bit = random() % 256;
          (*part)[bit / 8] ^= 1 << bit % 8;
          ASSERT_FALSE(tabled->verifies(digest, signature));
          (*part)[bit / 8] ^= 1 << bit % 8;
        }
      }
    }
  }
}

// With the base point or its opposite for a key, and small factors, sums meet themselves and their opposites.
TEST(ATabledKey, AgreesWithOpenSslAtTheEdges) {
  const std::string base = "6b17d1f2e12c4247f8bce6e563a440f277037d812deb33a0f4a13945d898c296";
  const std::string twice = "7cf27b188d034f7e8a52380304b51ac3c08969e277f21b35a60b48fc47669978";
  const std::string order = "ffffffff00000000ffffffffffffffffbce6faada7179e84f3b9cac2fc63255";
  const std::string zeros(63, '0');
  std::vector<Bytes> edges;
  for (const std::string& digits : {base, twice, order + "0", order + "1", order + "2", zeros + "0",
                                    zeros + "1", "8" + zeros, std::string(64, 'f')})
    edges.push_back(bytes_of(digits));
  int good = 0;
  for (const std::string& point : {"02" + base, "03" + base, "02" + twice, "03" + twice}) {
    const Key key = Key::of_point(Curve::kNistP256, bytes_of(point));
    const auto tabled = TabledKey::of(key);
    for (const Bytes& digest : edges) {
      for (const Bytes& r : edges) {
        for (const Bytes& s : edges) {
          const bool is_good = key.verifies(digest, {key.curve(), r, s});
          ASSERT_EQ(tabled->verifies(digest, {key.curve(), r, s}), is_good);
          ASSERT_FALSE(tabled->verifies(digest, {Curve::kBrainpoolP256, r, s}));
          good += is_good ? 1 : 0;
        }
      }
    }
  }
  EXPECT_GE(good, 9);
}

constexpr Number kPrime = Number::of_hex("ffffffff00000001000000000000000000000000ffffffffffffffffffffffff");

TEST(AResidue, TimesItsInverseIsOneNearEveryPowerOfTwo) {
  using Field = Modulo<kPrime>;
  for (Number power{{2}}; power.is_below(kPrime); power.redouble(1)) {
    for (const Number& residue : {power, power - Number{{1}}, power * -1, Field::residue_of(power) * 63})
      ASSERT_EQ(Field::least(Field::times(residue, Field::inverse(residue))),
                Field::least(Field::residue_of({{1}})));
  }
}

}  // namespace
}  // namespace harborline::geonet
