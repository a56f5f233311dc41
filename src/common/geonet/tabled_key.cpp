#include "geonet/tabled_key.h"

#include "base/prefetch.h"
#include "geonet/residue.h"

namespace harborline::geonet {
namespace {

// y^2 = x^3 + A x + B. Its points form a group of prime order.
struct NistP256 {
  static constexpr Curve kCurve = Curve::kNistP256;
  static constexpr Number kPrime =
      Number::of_hex("ffffffff00000001000000000000000000000000ffffffffffffffffffffffff");
  static constexpr Number kA{{-3}};
  static constexpr Number kOrder =
      Number::of_hex("ffffffff00000000ffffffffffffffffbce6faada7179e84f3b9cac2fc632551");
  static constexpr Number kBaseX =
      Number::of_hex("6b17d1f2e12c4247f8bce6e563a440f277037d812deb33a0f4a13945d898c296");
  static constexpr Number kBaseY =
      Number::of_hex("4fe342e2fe1a7f9b8ee7eb4a7c0f9e162bce33576b315ececbb6406837bf51f5");
};

struct BrainpoolP256 {
  static constexpr Curve kCurve = Curve::kBrainpoolP256;
  static constexpr Number kPrime =
      Number::of_hex("a9fb57dba1eea9bc3e660a909d838d726e3bf623d52620282013481d1f6e5377");
  static constexpr Number kA =
      Number::of_hex("7d5a0975fc2c3057eef67530417affe7fb8055c126dc5c6ce94a4b44f330b5d9");
  static constexpr Number kOrder =
      Number::of_hex("a9fb57dba1eea9bc3e660a909d838d718c397aa3b561a6f7901e0e82974856a7");
  static constexpr Number kBaseX =
      Number::of_hex("8bd2aeb9cb7e57cb2c4b482ffc81b7afb9de27e1e3bd23c23a4453bd9ace3262");
  static constexpr Number kBaseY =
      Number::of_hex("547ef835c3dac4fd97f8461a14611dc9c27745132ded8e545c1d54c72f046997");
};

// Each more doubles a table, and shortens a check by less.
constexpr int kTeethOfAKey = 7;
constexpr int kTeethOfTheBase = 12;

// Of at most 32 bytes.
Number number_of(ByteView big_endian) {
  Number number;
  for (std::size_t index = 0; index < big_endian.size(); ++index)
    number.limbs[8 * index / Number::kBits] |= std::int64_t{big_endian[big_endian.size() - 1 - index]}
                                               << 8 * index % Number::kBits;
  return number;
}

// Residues, as are a Point's.
struct Affine {
  Number x, y;
};

// In Jacobian coordinates: it is at (x / z^2, y / z^3). No coordinate is a sum of over nine products.
template <class C>
struct Point {
  using Field = Modulo<C::kPrime>;

  Number x, y, z;
  bool is_infinite = true;

  static Number times(const Number& a, const Number& b) { return Field::times(a, b); }
  static Number squared(const Number& a) { return Field::squared(a); }

  void redouble() {
    if (is_infinite) return;
    const Number zz = squared(z);
    const Number yy = squared(y);
    Number slope;
    if constexpr (C::kA == Number{{-3}}) {
      slope = times(x - zz, x + zz) * 3;
    } else {
      static const Number kA = Field::residue_of(C::kA);
      slope = squared(x) * 3 + times(kA, squared(zz));
    }
    const Number s = times(x, yy) * 4;
    z = times(y, z) * 2;
    x = squared(slope) - s * 2;
    y = times(slope, s - x) - squared(yy) * 8;
  }

  void add(const Affine& other) {
    if (is_infinite) {
      *this = {other.x, other.y, Field::residue_of({{1}}), false};
      return;
    }
    const Number zz = squared(z);
    const Number run = times(other.x, zz) - x;
    const Number rise = times(times(other.y, z), zz) - y;
    const Number run2 = squared(run);
    const Number rise2 = squared(rise);
    if (Field::is_zero(run2)) {
      is_infinite = !Field::is_zero(rise2);
      return redouble();
    }
    const Number run3 = times(run2, run);
    const Number v = times(x, run2);
    z = times(z, run);
    x = rise2 - run3 - v * 2;
    y = times(rise, v - x) - times(y, run3);
  }

  // Of finite points, with one inversion for all.
  static std::vector<Affine> affine(const std::vector<Point>& points) {
    std::vector<Number> products{Field::residue_of({{1}})};
    products.reserve(points.size() + 1);
    for (const Point& point : points) products.push_back(times(products.back(), point.z));
    Number inverse = Field::inverse(products.back());
    std::vector<Affine> all(points.size());
    for (std::size_t index = points.size(); index-- > 0;) {
      const Point& point = points[index];
      const Number scale = times(inverse, products[index]);
      const Number scale2 = squared(scale);
      inverse = times(inverse, point.z);
      all[index] = {times(point.x, scale2), times(times(point.y, scale), scale2)};
    }
    return all;
  }
};

// Lim and Lee's comb. A factor's bits are laid out in rows, one for each tooth, and each column names an
// entry.
template <class C, int kTeeth>
class Comb {
 public:
  static constexpr int kColumns = (256 + kTeeth - 1) / kTeeth;
  // So each entry is a multiple by less than the order, and is finite.
  static_assert((kTeeth - 1) * kColumns < 254);

  Comb(const Number& x, const Number& y) {
    using Field = Modulo<C::kPrime>;
    std::vector<Point<C>> teeth(kTeeth);
    teeth[0].add({Field::residue_of(x), Field::residue_of(y)});
    for (int tooth = 1; tooth < kTeeth; ++tooth) {
      teeth[tooth] = teeth[tooth - 1];
      for (int column = 0; column < kColumns; ++column) teeth[tooth].redouble();
    }
    std::vector<Point<C>> sums(1);
    sums.reserve(1 << kTeeth);
    for (const Affine& tooth : Point<C>::affine(teeth)) {
      for (std::size_t index = 0, count = sums.size(); index < count; ++index)
        sums.emplace_back(sums[index]).add(tooth);
    }
    sums.erase(sums.begin());
    entries_ = Point<C>::affine(sums);
  }

  // The multiple is the sum of these, each doubled as often as its index. Null stands for nothing.
  std::array<const Affine*, kColumns> terms_of(const Number& factor) const {
    std::array<const Affine*, kColumns> terms{};
    for (int column = 0; column < kColumns; ++column) {
      std::size_t entry = 0;
      for (int tooth = 0; tooth < kTeeth; ++tooth) entry |= factor.bit(tooth * kColumns + column) << tooth;
      if (entry == 0) continue;
      terms[column] = &entries_[entry - 1];
      hint(*terms[column]);
    }
    return terms;
  }

 private:
  std::vector<Affine> entries_;
};

template <class C>
class KeyOn final : public TabledKey {
 public:
  explicit KeyOn(ByteView coordinates)
      : comb_(number_of(coordinates.first(32)), number_of(coordinates.last(32))) {}

  // As in SEC 1, 4.1.4: the x of (digest G + r Q) / s must be r, modulo the order.
  bool verifies(ByteView digest, const Signature& signature) const override {
    using Field = Modulo<C::kPrime>;
    using Factors = Modulo<C::kOrder>;
    static const Comb<C, kTeethOfTheBase> kBase(C::kBaseX, C::kBaseY);
    if (signature.curve != C::kCurve ||
        std::max({digest.size(), signature.r.size(), signature.s.size()}) > 32)
      return false;
    const Number r = number_of(signature.r);
    const Number s = number_of(signature.s);
    if (r == Number{} || s == Number{} || !r.is_below(C::kOrder) || !s.is_below(C::kOrder)) return false;

    const Number inverse = Factors::inverse(Factors::residue_of(s));
    const auto own = comb_.terms_of(Factors::least(Factors::times(r, inverse)));
    const auto base = kBase.terms_of(Factors::least(Factors::times(number_of(digest), inverse)));
    Point<C> sum;
    for (std::size_t column = own.size(); column-- > 0;) {
      sum.redouble();
      if (own[column] != nullptr) sum.add(*own[column]);
      if (column < base.size() && base[column] != nullptr) sum.add(*base[column]);
    }
    if (sum.is_infinite) return false;
    const auto is_at = [&, zz = Field::times(sum.z, sum.z)](const Number& x) {
      return x.is_below(C::kPrime) &&
             Field::least(Field::times(Field::residue_of(x), zz) - sum.x) == Number{};
    };
    return is_at(r) || is_at(r + C::kOrder);
  }

 private:
  Comb<C, kTeethOfAKey> comb_;
};

}  // namespace

std::unique_ptr<const TabledKey> TabledKey::of(const Key& key) {
  if (key.curve() == NistP256::kCurve) return std::make_unique<KeyOn<NistP256>>(key.coordinates());
  if (key.curve() == BrainpoolP256::kCurve) return std::make_unique<KeyOn<BrainpoolP256>>(key.coordinates());
  return nullptr;
}

}  // namespace harborline::geonet
