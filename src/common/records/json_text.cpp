#include "records/json_text.h"

#include <algorithm>
#include <nlohmann/json.hpp>

namespace harborline::records {
namespace {

constexpr std::size_t kSpareBytes = 2048;

constexpr std::array<char, 3> three_digits(std::size_t value) {
  const auto digit = [](std::size_t of) { return static_cast<char>('0' + of % 10); };
  return {digit(value / 100), digit(value / 10), digit(value)};
}

}  // namespace

constinit const std::array<JsonText::Digits, 1000> JsonText::kWholes = [] {
  std::array<Digits, 1000> all{};
  for (std::size_t value = 0; value < all.size(); ++value) {
    const std::uint8_t kept = value < 10 ? 1 : value < 100 ? 2 : 3;
    all[value] = {three_digits(value * power_of_ten(3 - kept)), kept};
  }
  return all;
}();

constinit const std::array<JsonText::Digits, 1000> JsonText::kFractions = [] {
  std::array<Digits, 1000> all{};
  for (std::size_t value = 0; value < all.size(); ++value) {
    const std::uint8_t kept = value % 10 != 0 ? 3 : value % 100 != 0 ? 2 : value != 0 ? 1 : 0;
    all[value] = {three_digits(value), kept};
  }
  return all;
}();

bool JsonText::is_plain(std::string_view value) {
  return std::ranges::all_of(
      value, [](unsigned char byte) { return byte >= ' ' && byte <= '~' && byte != '"' && byte != '\\'; });
}

std::string JsonText::quoted(std::string_view value) {
  return nlohmann::json(value).dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

char* JsonText::grow(std::string& out, const char* at, std::size_t room) {
  const auto size = static_cast<std::size_t>(at - out.data());
  out.resize(size + room + kSpareBytes);
  return out.data() + size;
}

char* JsonText::put_large(char* at, std::uint64_t value) {
  return std::to_chars(at, at + kLongestNumber - 1, value).ptr;
}

}  // namespace harborline::records
