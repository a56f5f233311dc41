#pragma once

#include <charconv>
#include <cstring>
#include <string>
#include <string_view>

#include "base/time.h"

namespace harborline::records {

// Appends JSON to a string, fast enough for millions of objects a second. Each call takes the literal text
// that goes before the value. The string is whole again once this is destroyed.
class JsonText {
 public:
  explicit JsonText(std::string& out) : out_(out), size_(out.size()) {}
  JsonText(const JsonText&) = delete;
  JsonText& operator=(const JsonText&) = delete;
  ~JsonText() { out_.resize(size_); }

  JsonText& raw(std::string_view text) {
    std::memcpy(room_for(text.size()), text.data(), text.size());
    size_ += text.size();
    return *this;
  }
  // Begins an item of the list that is open.
  JsonText& item() { return out_[size_ - 1] == '[' ? *this : raw(","); }
  JsonText& boolean(std::string_view before, bool value) { return raw(before).raw(value ? "true" : "false"); }
  JsonText& text(std::string_view before, std::string_view value);
  JsonText& integer(std::string_view before, std::uint64_t value, int base = 10) {
    return chars(before, value, base);
  }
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

  char* room_for(std::size_t size) {
    constexpr std::size_t kSpare = 2048;
    if (size_ + size > out_.size()) out_.resize(size_ + size + kSpare);
    return out_.data() + size_;
  }

  JsonText& chars(std::string_view before, auto... number) {
    char* at = raw(before).room_for(kLongestNumber);
    size_ = std::to_chars(at, at + kLongestNumber, number...).ptr - out_.data();
    return *this;
  }

  template <int kDecimals>
  JsonText& units(std::string_view before, std::int64_t value) {
    char* at = raw(before).room_for(kLongestNumber);
    *at = '-';
    at += value < 0 ? 1 : 0;
    const auto size = static_cast<std::uint64_t>(std::abs(value));
    at = std::to_chars(at, at + kLongestNumber - 1, size / power_of_ten(kDecimals)).ptr;
    if (std::uint64_t fraction = size % power_of_ten(kDecimals); fraction != 0) {
      *at = '.';
      for (int place = kDecimals; place > 0; --place, fraction /= 10)
        at[place] = static_cast<char>('0' + fraction % 10);
      for (at += kDecimals + 1; at[-1] == '0';) --at;
    }
    size_ = at - out_.data();
    return *this;
  }

  std::string& out_;
  std::size_t size_;
};

}  // namespace harborline::records
