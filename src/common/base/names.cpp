#include "base/names.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <fmt/format.h>
#include <unicase.h>
#include <uninorm.h>
#include <unistr.h>

#include <algorithm>
#include <memory>

#include "base/contains.h"

namespace harborline {
namespace {

// Escaped, a name of this length still fits a file's.
constexpr std::size_t kLongestNameBytes = 80;

std::optional<std::string> fault_in_name(std::string_view name) {
  if (u8_check(reinterpret_cast<const std::uint8_t*>(name.data()), name.size()) != nullptr)
    return "is not UTF-8: save the file as CSV UTF-8";
  if (std::ranges::any_of(name, absl::ascii_iscntrl)) return "has a line break or another control character";
  if (name.size() > kLongestNameBytes) return fmt::format("is over {} bytes long", kLongestNameBytes);
  return std::nullopt;
}

std::string converted(std::string_view text, const auto& convert) {
  std::size_t size = 0;
  const std::unique_ptr<std::uint8_t, decltype(&free)> result(
      convert(reinterpret_cast<const std::uint8_t*>(text.data()), &size), free);
  if (!result) throw std::bad_alloc();
  return {result.get(), result.get() + size};
}

}  // namespace

std::string composed(std::string_view text) {
  if (std::ranges::all_of(text, absl::ascii_isascii)) return std::string(text);
  return converted(text, [&](const std::uint8_t* bytes, std::size_t* size) {
    return u8_normalize(UNINORM_NFC, bytes, text.size(), nullptr, size);
  });
}

std::string folded(std::string_view text) {
  std::string plain = std::ranges::all_of(text, absl::ascii_isascii)
                          ? absl::AsciiStrToLower(std::string(text))
                          : converted(text, [&](const std::uint8_t* bytes, std::size_t* size) {
                              return u8_casefold(bytes, text.size(), nullptr, UNINORM_NFKC, nullptr, size);
                            });
  absl::RemoveExtraAsciiWhitespace(&plain);
  // A name of spaces alone must not become the spelling of no name at all.
  return plain.empty() ? std::string(text) : plain;
}

std::string unless_blank(std::string text) {
  if (text.find_first_not_of(" \t") == std::string::npos) text.clear();
  return text;
}

std::string unless_placeholder(std::string text) {
  constexpr std::string_view kWords[] = {
      "", "na", "nan", "nil", "none", "null", "nogroup", "notapplicable", "tbd", "undefined", "unknown"};
  std::string word = absl::StrReplaceAll(absl::AsciiStrToLower(text),
                                         {{"\u2013", ""}, {"\u2014", ""}, {"\u2212", ""}, {"\u00a0", ""}});
  std::erase_if(
      word, [](unsigned char letter) { return absl::ascii_ispunct(letter) || absl::ascii_isspace(letter); });
  if (contains(kWords, word)) text.clear();
  return text;
}

std::optional<std::string> fault_in_names(std::string_view name, std::string_view group,
                                          std::string_view make) {
  if (name.empty()) return "the vehicle has no name";
  for (const auto& [field, text] : {std::pair{"name", name}, {"group", group}, {"make", make}}) {
    if (const auto fault = fault_in_name(text)) return fmt::format("the {} {}", field, *fault);
  }
  return std::nullopt;
}

std::string Spellings::find(std::string_view text) const {
  const auto found = first_.find(key_(text));
  return found == first_.end() ? std::string(text) : found->second;
}

}  // namespace harborline
