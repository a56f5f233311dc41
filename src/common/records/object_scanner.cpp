#include "records/object_scanner.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <algorithm>
#include <bit>
#include <charconv>
#include <cstring>

#include "records/class_names.h"
#include "records/given_detection.h"

namespace harborline::records {
namespace {

static_assert(std::endian::native == std::endian::little);

using Word = std::uint64_t;
using enum GivenDetection::Key;

constexpr std::size_t kUnknownKey = kKeyCount;
constexpr std::size_t kListStart = kKeyCount + 1;
// Such a number is exact as a double, and fits the parser's integers.
constexpr std::ptrdiff_t kMostWholeDigits = 15;

constexpr Word in_each_byte(std::uint8_t byte) { return Word{0x0101010101010101} * byte; }

Word word_at(const char* at) {
  Word word = 0;
  std::memcpy(&word, at, sizeof word);
  return word;
}

const char* past_spaces(const char* at) {
  while (*at == ' ') ++at;
  return at;
}

const char* past_digits(const char* at) {
  while (*at >= '0' && *at <= '9') ++at;
  return at;
}

// Each of these returns where the value ends, or null if it is not of their kind.

// ASCII with no escapes.
const char* scan_text(const char* at, std::string_view& out) {
  if (*at != '"') return nullptr;
  const char* end = ++at;
  while (*end >= ' ' && *end <= '~' && *end != '"' && *end != '\\') ++end;
  out = {at, end};
  return *end == '"' ? end + 1 : nullptr;
}

const char* scan_whole(const char* at, std::int64_t& out) {
  const char* digits = at + (*at == '-' ? 1 : 0);
  const char* end = digits;
  Word size = 0;
  for (; *end >= '0' && *end <= '9'; ++end) size = 10 * size + static_cast<Word>(*end - '0');
  if (end == digits || end - digits > kMostWholeDigits || (*digits == '0' && end - digits > 1))
    return nullptr;
  out = digits == at ? static_cast<std::int64_t>(size) : -static_cast<std::int64_t>(size);
  return end;
}

[[gnu::noinline]] const char* scan_long_number(const char* at, float& out) {
  at = past_spaces(at);
  std::int64_t whole = 0;
  const char* point = scan_whole(at, whole);
  out = static_cast<float>(static_cast<double>(whole));
  if (point == nullptr || *point != '.') return point;
  const char* end = past_digits(point + 1);
  double value = 0;
  if (end == point + 1 || std::from_chars(at, end, value).ec != std::errc{}) return nullptr;
  out = static_cast<float>(value);
  return end;
}

// A number of up to seven characters, its sign apart, is converted in one word with no branch on its digits.
// The quotient of two exact floats is rounded as the parser would round the text.
[[gnu::always_inline]] inline const char* scan_number(const char* at, float& out) {
  static constexpr std::array<float, 16> kScales{1,  1e1,  1e2,  1e3,  1e4,  1e5,  1e6,  1e7,
                                                 -1, -1e1, -1e2, -1e3, -1e4, -1e5, -1e6, -1e7};
  const unsigned sign = *at == '-' ? 1 : 0;
  const Word digits = word_at(at + sign) ^ in_each_byte('0');
  const Word others = (digits | (digits + in_each_byte(0x80 - 10))) & in_each_byte(0x80);
  const unsigned point = std::countr_zero(others) / 8;
  const unsigned end = std::countr_zero(others & (others - 1)) / 8;
  const bool is_short = (end < 8) & (point > 0) & (end > point + 1) & (at[sign + point] == '.') &
                        (((digits & 0xFF) != 0) | (point == 1));
  if (!is_short) return scan_long_number(at, out);

  const Word before_point = (Word{1} << 8 * point) - 1;
  Word value = ((digits & before_point) | (digits >> 8 & ~before_point)) << 8 * (9 - end);
  value = (value * 10 + (value >> 8)) & 0x00FF00FF00FF00FF;
  value = (value * 100 + (value >> 16)) & 0x0000FFFF0000FFFF;
  value = (value * 10000 + (value >> 32)) & 0xFFFFFFFF;
  out = static_cast<float>(static_cast<std::int32_t>(value)) / kScales[8 * sign + end - point - 1];
  return at + sign + end;
}

const char* past_word(const char* at, std::string_view word) {
  return std::memcmp(at, word.data(), word.size()) == 0 ? at + word.size() : nullptr;
}

const char* past_unknown_value(const char* at) {
  std::string_view text;
  float number = 0;
  if (*at == '"') return scan_text(at, text);
  if (*at == 't' || *at == 'f') return past_word(at, *at == 't' ? "true" : "false");
  return scan_long_number(at, number);
}

const char* scan_class(const char* at, ObjectClass& out) {
  std::string_view text;
  const char* end = scan_text(at, text);
  if (end == nullptr || text.starts_with(' ') || text.ends_with(' ')) return nullptr;
  out = class_named(text);
  return end;
}

const char* scan_id(const char* at, GivenDetection& object) {
  if (std::string_view text; const char* end = scan_text(at, text)) {
    object.set_id(text);
    return end;
  }
  std::int64_t whole = 0;
  const char* end = scan_whole(at, whole);
  object.set_id(whole);
  return end;
}

const char* scan_other_value(const char* at, std::size_t key, GivenDetection& object) {
  at = past_spaces(at);
  if (*at == 'n') return past_word(at, "null");
  if (key == kUnknownKey) return past_unknown_value(at);
  if (key == kClass) return scan_class(at, object.kind);
  return key == kId ? scan_id(at, object) : nullptr;
}

// The text from the end of one value to the start of the next, such as `, "east": ` or `},{"id":`.
struct Lead {
  static constexpr std::size_t kWords = 3;

  bool is_at(const char* at) const {
    Word differences = 0;
    for (std::size_t index = 0; index < kWords; ++index)
      differences |= (word_at(at + index * sizeof(Word)) & mask[index]) ^ text[index];
    return differences == 0;
  }

  std::array<Word, kWords> text{1};  // With no mask, it matches nothing.
  std::array<Word, kWords> mask{};
  std::uint32_t size = 0;
  std::uint8_t key = 0;
  bool opens_object = false;
};

// Nothing for a known key in other letter case.
std::optional<std::size_t> key_named(std::string_view name) {
  const auto* known = std::ranges::find_if(GivenDetection::kKeys, [&](std::string_view key) {
    return key.size() == name.size() &&
           (key == name || absl::EqualsIgnoreCase({key.data(), key.size()}, {name.data(), name.size()}));
  });
  const auto key = static_cast<std::size_t>(known - GivenDetection::kKeys);
  return key == kUnknownKey || *known == name ? std::optional(key) : std::nullopt;
}

// Takes `marks` in order, each with any spaces before it.
const char* past_marks(const char* at, std::string_view marks) {
  for (const char mark : marks) {
    at = past_spaces(at);
    if (*at++ != mark) return nullptr;
  }
  return at;
}

[[gnu::noinline]] bool learn(const char* start, bool is_first, Lead& lead) {
  const char* opened = past_marks(start, is_first ? "[{" : "},{");
  const char* at = opened != nullptr || is_first ? opened : past_marks(start, ",");
  std::string_view name;
  if (at == nullptr || (at = scan_text(past_spaces(at), name)) == nullptr) return false;
  const auto key = key_named(name);
  if (!key || (at = past_marks(at, ":")) == nullptr) return false;
  lead = {.size = static_cast<std::uint32_t>(past_spaces(at) - start),
          .key = static_cast<std::uint8_t>(*key),
          .opens_object = opened != nullptr};
  if (lead.size <= sizeof lead.text) {
    std::memcpy(lead.text.data(), start, lead.size);
    std::memset(lead.mask.data(), 0xFF, lead.size);
  }
  return true;
}

bool close(GivenDetection& object, std::vector<Detection>& out) {
  if (!object.has(kEast) || !object.has(kNorth) || out.size() == kMaxDetections) return false;
  object.fill(out.emplace_back());
  object.id.reset();
  object.kind = ObjectClass::kUnknown;
  object.given = 0;
  return true;
}

}  // namespace

const char* scan_objects(const char* list, std::vector<Detection>& out) {
  // The two latest after each key, since a field may be given for only some objects.
  thread_local std::array<std::array<Lead, 2>, kListStart + 1> thread_leads;
  auto& leads = thread_leads;
  out.clear();
  GivenDetection object;
  std::size_t key = kListStart;
  for (const char* at = list; at != nullptr;) {
    auto& [lead, former] = leads[key];
    if (!lead.is_at(at)) [[unlikely]] {
      if (const char* end = past_marks(at, "}]"); end != nullptr && key != kListStart)
        return close(object, out) ? end : nullptr;
      std::swap(lead, former);
      if (!lead.is_at(at) && !learn(at, key == kListStart, lead)) return nullptr;
    }
    if (lead.opens_object && key != kListStart && !close(object, out)) return nullptr;
    at += lead.size;
    key = lead.key;
    if (key >= kEast && key < GivenDetection::kKeyCount && *past_spaces(at) != 'n') {
      float number = 0;
      at = scan_number(at, number);
      object.set(key, number);
    } else {
      at = scan_other_value(at, key, object);
    }
  }
  return nullptr;
}

}  // namespace harborline::records
