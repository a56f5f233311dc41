// Arithmetic modulo a prime of 256 bits. Its time depends on the numbers, so it is only for public ones.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <string_view>

namespace harborline::geonet {

// A signed number in limbs of 56 bits, the lowest first. Their spare bits let sums do without carries.
struct Number {
  static constexpr int kLimbs = 5;
  static constexpr int kBits = 56;
  static constexpr std::int64_t kMask = (std::int64_t{1} << kBits) - 1;

  std::array<std::int64_t, kLimbs> limbs{};

  static constexpr Number of_hex(std::string_view digits) {
    Number number;
    for (const char digit : digits)
      number = (number * 16 + Number{{digit - (digit < 'a' ? '0' : 'a' - 10)}}).carried();
    return number;
  }

  constexpr Number operator+(Number other) const {
    for (int limb = 0; limb < kLimbs; ++limb) other.limbs[limb] += limbs[limb];
    return other;
  }
  constexpr Number operator*(int factor) const {
    Number product = *this;
    for (std::int64_t& limb : product.limbs) limb *= factor;
    return product;
  }
  constexpr Number operator-(const Number& other) const { return *this + other * -1; }
  // The same number, with all limbs but the last within kMask. The calls below need that form.
  constexpr Number carried() const {
    Number number = *this;
    for (int limb = 1; limb < kLimbs; ++limb) {
      number.limbs[limb] += number.limbs[limb - 1] >> kBits;
      number.limbs[limb - 1] &= kMask;
    }
    return number;
  }

  constexpr bool operator==(const Number&) const = default;
  constexpr bool is_negative() const { return limbs.back() < 0; }
  constexpr bool is_below(const Number& other) const { return (*this - other).carried().is_negative(); }
  constexpr std::size_t bit(int index) const { return limbs[index / kBits] >> index % kBits & 1; }
  // At most kBits times.
  constexpr void halve(int times) {
    for (int limb = 1; limb < kLimbs; ++limb)
      limbs[limb - 1] = limbs[limb - 1] >> times | (limbs[limb] << (kBits - times) & kMask);
    limbs.back() >>= times;
  }
  constexpr void redouble(int times) {
    for (int limb = kLimbs - 1; limb > 0; --limb)
      limbs[limb] = (limbs[limb] << times & kMask) | limbs[limb - 1] >> (kBits - times);
    limbs[0] = limbs[0] << times & kMask;
  }
};

// A residue x is held as any number that is congruent to x R, where R = 2^280, which is Montgomery's form.
template <const Number& kPrime>
struct Modulo {
  // a b / R. Each may be a sum or difference of up to 64 products or numbers of 256 bits. Then a b / R is
  // within a thousandth of the prime, and so the result is no further outside [0, prime). It is carried.
  [[gnu::noinline]] static Number times(const Number& a, const Number& b) {
    return reduced([&](int i, int j) { return static_cast<__int128>(a.limbs[i]) * b.limbs[j]; });
  }
  [[gnu::noinline]] static Number squared(const Number& a) {
    return reduced([&](int i, int j) {
      return i > j ? 0 : static_cast<__int128>(a.limbs[i]) * (i < j ? 2 * a.limbs[j] : a.limbs[j]);
    });
  }
  // The sum of term(i, j) at each limb i + j, over R.
  [[gnu::always_inline]] static Number reduced(const auto& term) {
    constexpr int kLimbs = Number::kLimbs;
    Number multiple;  // Of the prime, whose addition clears the low limbs.
    Number product;
    __int128 column = 0;
#pragma GCC unroll 9
    for (int limb = 0; limb < 2 * kLimbs - 1; ++limb) {
#pragma GCC unroll 5
      for (int part = 0; part < kLimbs; ++part) {
        if (part > limb || limb - part >= kLimbs) continue;
        column += term(part, limb - part);
        if (part < limb) column += static_cast<__int128>(multiple.limbs[part]) * kSparse.limbs[limb - part];
      }
      if (limb < kLimbs) {
        multiple.limbs[limb] =
            static_cast<std::int64_t>(static_cast<std::uint64_t>(column) * kClearing) & Number::kMask;
        if (!kEndsInOnes) column += static_cast<__int128>(multiple.limbs[limb]) * kPrime.limbs[0];
      } else {
        product.limbs[limb - kLimbs] = static_cast<std::int64_t>(column) & Number::kMask;
      }
      column >>= Number::kBits;
    }
    product.limbs.back() = static_cast<std::int64_t>(column);
    return product;
  }

  // The congruent number in [0, prime). It takes a step for each multiple of the prime.
  static constexpr Number least(Number number) {
    for (number = number.carried(); number.is_negative();) number = (number + kPrime).carried();
    while (!number.is_below(kPrime)) number = (number - kPrime).carried();
    return number;
  }
  // Of a product.
  static bool is_zero(const Number& product) { return product == Number{} || product == kPrime; }
  static Number residue_of(const Number& number) { return times(number, kRSquared); }

  // Of a residue that is not zero, by Kaliski's binary method. With x for the number that is held,
  // x t = v 2^k and x r = -u 2^k, or both the other way round, and u t + v r is the prime.
  static Number inverse(const Number& residue) {
    Number u = kPrime;
    Number v = least(residue);
    Number r;
    Number t{{1}};
    int k = 0;
    int sign = 1;
    while (v != Number{{1}}) {
      if (v.bit(0) == 1) {
        if (v.is_below(u)) {
          std::swap(u, v);
          std::swap(r, t);
          sign = -sign;
        }
        v = (v - u).carried();
        t = (t + r).carried();
      }
      const int zeros = std::min(std::countr_zero(static_cast<std::uint64_t>(v.limbs[0])), Number::kBits);
      v.halve(zeros);
      r.redouble(zeros);
      k += zeros;
    }
    // Each step multiplies by 2^(280 - part), which makes R^2 / x of 2^k / x.
    for (const int part : {k / 2, k - k / 2})
      t = times(t, residue_of_power(Number::kLimbs * Number::kBits - part));
    return t * sign;
  }

 private:
  // Two to a power of at most 280.
  static Number residue_of_power(int power) {
    const auto small = [](int part) {
      Number number;
      number.limbs[part / Number::kBits] = std::int64_t{1} << part % Number::kBits;
      return residue_of(number);
    };
    return times(small(power / 2), small(power - power / 2));
  }

  // Such a prime is one less than a number with few bits. Taking the multiple away only clears bits that are
  // dropped.
  static constexpr bool kEndsInOnes = kPrime.limbs[0] == Number::kMask;
  static constexpr Number kSparse = kEndsInOnes ? (kPrime + Number{{1}}).carried() : kPrime;
  // -1 / prime, modulo a limb, by Newton's method.
  static constexpr std::uint64_t kClearing = [] {
    std::uint64_t inverse = 1;
    for (int step = 0; step < 6; ++step) inverse *= 2 - kPrime.limbs[0] * inverse;
    return -inverse & Number::kMask;
  }();
  static constexpr Number kRSquared = [] {
    Number number{{1}};
    for (int step = 0; step < 2 * Number::kLimbs * Number::kBits; ++step) number = least(number * 2);
    return number;
  }();
};

}  // namespace harborline::geonet
