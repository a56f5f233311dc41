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

// In pairs: r is over the order, s is, r plus the order is over the prime, and a true x is over the order.
TEST(ATabledKey, AgreesWithOpenSslWhereNumbersWrapRound) {
  struct Case {
    Curve curve;
    std::string point, digest, r, s;
    bool is_good;
  };
  const Case cases[]{
      {Curve::kNistP256, "034bd30be72e158556e9b6d67e6833950ec15bd4e1a5375edab791d9fae1a8c12c",
       "0000000000000000000000000000000000000000000000000000000000000000",
       "ffffffff00000000ffffffffffffffffbce6faada7179e84f3b9cac2fc632554",
       "000000010000000000000180000000000000ffffffffffffffae2eb17f150524", false},
      {Curve::kBrainpoolP256, "02570e6f4617fea8181b6ab87b8f3ac734a278bb25034c5b1e7d3a52f27db86580",
       "a9fb57dba1eea9bc3e660a909d838d718c397aa3b561a6f7901e0e82974856a7",
       "a9fb57dba1eea9bc3e660a909d838d718c397aa3b561a6f7901e0e82974856a8",
       "0000000064acab61208f98800000000000000000000000000000000000000001", false},
      {Curve::kNistP256, "03ed84dc85e16843b95407b50e9f311afe241dae626db159741de07768fe41a882",
       "000000010f21dd6cad4a261738f73d9c17240000000000000000000000000000",
       "0ed904755d9dc91818e811d23f08128b2f330000000000000000000000000001",
       "ffffffff00000000ffffffffffffffffbce6faada7179e84f3b9cac2fc632552", false},
      {Curve::kBrainpoolP256, "03608f3cada40a9d95be9b1387808809502dfeedd1cc2fa30bb3b3ca94b144390f",
       "0000000000000000000000000000000000000000000000000000000000000000",
       "4e79649f00000000000001ffffffffffffff00000000000001ffffffffffffff",
       "a9fb57dba1eea9bc3e660a909d838d718c397aa3b561a6f7901e0e82974856a8", false},
      {Curve::kNistP256, "0386f2c6c6d1d9d016f21263cb1276b4037cc2234beb98d221cabf810cde8e8186",
       "0000000080000000000000000000000000010000000000000100000000000000",
       "000000000000000000000000000000004319055358e8617b0c46353d039cdab3",
       "00000000fffffffeffffff8000000000431a055258e8617b0bc6353d039cdaaf", false},
      {Curve::kBrainpoolP256, "023c12b6abf9e89e2271cd1aa98d95fb3d335ff9ec2c82472bdc39c65c0aed4d7a",
       "00000000fffffffffffffffd1a2d2fa7448c00000000000000ffffffffffffff",
       "00000000000000000000000000000000e2027b801fc479308ff5399a8825fcd1",
       "0000000000000000000001000000000000006510788e41f1a6ffffffffffffff", false},
      {Curve::kNistP256, "034bd30be72e158556e9b6d67e6833950ec15bd4e1a5375edab791d9fae1a8c12c",
       "0000000000000000000000000000000000000000000000000000000000000000",
       "0000000000000000000000000000000000000000000000000000000000000003",
       "000000010000000000000180000000000000ffffffffffffffae2eb17f150524", true},
      {Curve::kBrainpoolP256, "02570e6f4617fea8181b6ab87b8f3ac734a278bb25034c5b1e7d3a52f27db86580",
       "a9fb57dba1eea9bc3e660a909d838d718c397aa3b561a6f7901e0e82974856a7",
       "0000000000000000000000000000000000000000000000000000000000000001",
       "0000000064acab61208f98800000000000000000000000000000000000000001", true},
  };
  for (const Case& one : cases) {
    const Key key = Key::of_point(one.curve, bytes_of(one.point));
    const Signature signature{one.curve, bytes_of(one.r), bytes_of(one.s)};
    EXPECT_EQ(key.verifies(bytes_of(one.digest), signature), one.is_good) << one.r;
    EXPECT_EQ(TabledKey::of(key)->verifies(bytes_of(one.digest), signature), one.is_good) << one.r;
  }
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
