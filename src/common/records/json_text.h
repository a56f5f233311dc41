#pragma once

#include <array>
#include <charconv>
#include <cstring>
#include <string>
#include <string_view>

#include "base/time.h"

namespace harborline::records {

// Appends JSON to a string, fast enough for millions of objects a second. Each call takes the literal text
// that goes before the value. The string is whole again once this is destroyed.
//
// No call that stays out of line is given `this`. So a writer that is flattened keeps it in registers, and
// need not load it again after every character that it stores.
class JsonText {
 public:
  explicit JsonText(std::string& out) : out_(out), at_(out.data() + out.size()), end_(at_) {}
  JsonText(const JsonText&) = delete;
  JsonText& operator=(const JsonText&) = delete;
  ~JsonText() { out_.resize(at_ - out_.data()); }

  // Also leaves room for a number.
  JsonText& raw(std::string_view text) {
    if (static_cast<std::size_t>(end_ - at_) < text.size() + kLongestNumber) [[unlikely]] {
      at_ = grow(out_, at_, text.size() + kLongestNumber);
      end_ = out_.data() + out_.size();
    }
    std::memcpy(at_, text.data(), text.size());
    at_ += text.size();
    return *this;
  }
  // Begins an item of the list that is open.
  JsonText& item() { return at_[-1] == '[' ? *this : raw(","); }
  JsonText& boolean(std::string_view before, bool value) { return raw(before).raw(value ? "true" : "false"); }
  JsonText& text(std::string_view before, std::string_view value) {
    return is_plain(value) ? raw(before).raw("\"").raw(value).raw("\"") : raw(before).raw(quoted(value));
  }
  JsonText& integer(std::string_view before, std::uint64_t value) {
    at_ = put_whole(raw(before).at_, value);
    return *this;
  }
  JsonText& hexadecimal(std::string_view before, std::uint32_t value) { return chars(before, value, 16); }
  // The shortest text that reads back as the same number.
  JsonText& exact(std::string_view before, float value) { return chars(before, value); }

  // Rounded, and without trailing zeros.
  template <int kDecimals>
  JsonText& fixed(std::string_view before, double value) {
    const double scaled = value * static_cast<double>(power_of_ten(kDecimals));
    if (!(std::abs(scaled) < 1e18)) return raw(before).raw("null");
    return units<kDecimals>(before, static_cast<std::int64_t>(scaled + std::copysign(0.5, scaled)));
  }
  JsonText& time(std::string_view before, WallTime value) {
    return units<6>(before, value.time_since_epoch().count());
  }

 private:
  static constexpr std::size_t kLongestNumber = 32;
  static constexpr std::uint64_t power_of_ten(int exponent) {
    return exponent == 0 ? 1 : 10 * power_of_ten(exponent - 1);
  }

  // Three digits are copied at once, and only some of them kept, so that no branch depends on them.
  struct Digits {
    std::array<char, 3> text;
    std::uint8_t kept;
  };
  static const std::array<Digits, 1000> kWholes;     // Without leading zeros.
  static const std::array<Digits, 1000> kFractions;  // Trailing zeros are not kept.

  static bool is_plain(std::string_view value);
  static std::string quoted(std::string_view value);
  // Returns where `at` has moved to.
  static char* grow(std::string& out, const char* at, std::size_t room);
  static char* put_large(char* at, std::uint64_t value);

  static char* put_whole(char* at, std::uint64_t value) {
    if (value >= kWholes.size()) return put_large(at, value);
    std::memcpy(at, &kWholes[value], sizeof(Digits));
    return at + kWholes[value].kept;
  }

  JsonText& chars(std::string_view before, auto... number) {
    raw(before);
    at_ = std::to_chars(at_, at_ + kLongestNumber, number...).ptr;
    return *this;
  }

  template <int kDecimals>
  JsonText& units(std::string_view before, std::int64_t value) {
    constexpr int kGroups = (kDecimals + 2) / 3;
    char* at = raw(before).at_;
    *at = '-';
    const auto size = static_cast<std::uint64_t>(std::abs(value));
    at_ = at = put_whole(at + (value < 0 ? 1 : 0), size / power_of_ten(kDecimals));
    *at++ = '.';
    const std::uint64_t fraction = size % power_of_ten(kDecimals) * power_of_ten(3 * kGroups - kDecimals);
    std::uint64_t scale = power_of_ten(3 * kGroups - 3);
#pragma GCC unroll 3
    for (int group = 0; group < kGroups; ++group, scale /= 1000, at += 3) {
      const Digits& digits = kFractions[fraction / scale % 1000];
      std::memcpy(at, &digits, sizeof digits);
      at_ = digits.kept > 0 ? at + digits.kept : at_;
    }
    return *this;
  }

  std::string& out_;
  char* at_;
  char* end_;
};

}  // namespace harborline::records
