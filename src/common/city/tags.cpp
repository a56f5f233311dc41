#include "city/tags.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <fmt/format.h>

#include <charconv>
#include <iomanip>
#include <nlohmann/json.hpp>
#include <optional>
#include <sstream>

#include "base/contains.h"

namespace harborline {
namespace {

using nlohmann::json;

constexpr float kMetresAFoot = 0.3048F;
constexpr float kMetresAnInch = 0.0254F;
constexpr std::pair<std::string_view, float> kUnitsM[] = {{"", 1},
                                                          {"m", 1},
                                                          {"meter", 1},
                                                          {"meters", 1},
                                                          {"metre", 1},
                                                          {"metres", 1},
                                                          {"cm", 0.01F},
                                                          {"mm", 0.001F},
                                                          {"ft", kMetresAFoot},
                                                          {"feet", kMetresAFoot},
                                                          {"foot", kMetresAFoot},
                                                          {"'", kMetresAFoot},
                                                          {"in", kMetresAnInch},
                                                          {"\"", kMetresAnInch},
                                                          {"''", kMetresAnInch}};

// How tables spell an empty cell, once they have been made text.
constexpr std::string_view kBlanks[] = {"", "nan", "none", "null", "<na>"};
constexpr std::string_view kNoes[] = {"no", "false", "f", "n", "0", "0.0"};

std::string plain_key(std::string_view key) {
  return absl::StrReplaceAll(absl::AsciiStrToLower(absl::StripAsciiWhitespace(std::string(key))),
                             {{":", "_"}});
}

std::string scalar_text(const json& value) {
  if (value.is_string()) return value.get<std::string>();
  return value.is_number() || value.is_boolean() ? value.dump() : "";
}

std::string text_of(const json& value) {
  if (!value.is_array()) return scalar_text(value);
  return absl::StrJoin(value, ";", [](std::string* out, const json& item) { *out += scalar_text(item); });
}

// A list may be OpenStreetMap's "a;b", Python's "['a', 'b']", PostgreSQL's "{a,b}" or OGR's "(2:a,b)".
std::vector<std::string> values_in(const std::string& text) {
  absl::string_view rest = text;
  const bool is_ogrs = text.starts_with('(') && text.ends_with(')') && absl::StrContains(text, ':');
  const bool is_bracketed = is_ogrs || (text.starts_with('[') && text.ends_with(']')) ||
                            (text.starts_with('{') && text.ends_with('}'));
  if (is_bracketed) {
    rest.remove_prefix(is_ogrs ? text.find(':') + 1 : 1);
    rest.remove_suffix(1);
  }
  std::vector<std::string> values;
  for (absl::string_view value : absl::StrSplit(rest, absl::ByAnyChar(is_bracketed ? ",;" : ";"))) {
    value = absl::StripAsciiWhitespace(value);
    for (const char* quote : {"'", "\""}) {
      if (is_bracketed && absl::ConsumePrefix(&value, quote)) absl::ConsumeSuffix(&value, quote);
    }
    if (std::string word = absl::AsciiStrToLower(value); !contains(kBlanks, word))
      values.push_back(std::move(word));
  }
  return values;
}

// Takes a number from the front of the text.
std::optional<float> take_number(std::string_view& text) {
  float value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value, std::chars_format::fixed);
  if (error != std::errc{} || !std::isfinite(value)) return std::nullopt;
  text = {end, text.end()};
  return value;
}

// Takes a unit of length from the front of the text.
std::optional<float> take_unit_m(std::string_view& text) {
  const std::string_view name = text.substr(0, text.find_first_of("0123456789"));
  const auto* unit = std::ranges::find(kUnitsM, name, [](const auto& entry) { return entry.first; });
  if (unit == std::end(kUnitsM)) return std::nullopt;
  text.remove_prefix(name.size());
  return unit->second;
}

// Appends a value's number, or both ends of a range such as "2-3 m". False if any of it is something else.
bool append_numbers(const std::string& value, Quantity quantity, std::vector<float>& out) {
  const std::string tidy = absl::StrReplaceAll(value, {{",", "."}, {"\u2212", "-"}});
  std::string_view rest = tidy;
  if (rest.starts_with('+') || rest.starts_with('~')) rest.remove_prefix(1);
  const std::optional<float> first = take_number(rest);
  const std::string after = absl::StrReplaceAll(std::string(rest), {{" ", ""}});
  rest = after;
  std::optional<float> last = first;
  if (rest.starts_with('-')) last = take_number(rest = rest.substr(1));
  const std::optional<float> unit = quantity == Quantity::kMetres ? take_unit_m(rest) : 1;
  if (!first || !last || !unit) return false;
  float inches_m = 0;
  if (*unit == kMetresAFoot && !rest.empty()) {
    inches_m = take_number(rest).value_or(0) * kMetresAnInch;
    if (!rest.empty() && take_unit_m(rest) != kMetresAnInch) return false;
  }
  const auto is_fit = [&](float number) {
    if (quantity == Quantity::kLayer) return std::abs(number) <= kMostLayers && number == std::round(number);
    return quantity == Quantity::kStorey || number >= 0;
  };
  for (const float number : {*first, *last}) out.push_back(number * *unit + inches_m);
  return rest.empty() && is_fit(*first) && is_fit(*last);
}

// QGIS adds these two to what it merges: the name of a feature's source, and that source's file.
bool is_source_name(const json& properties, const std::string& key) {
  const auto path = properties.find("path");
  return key == "layer" && path != properties.end() &&
         absl::StrContains(absl::StrReplaceAll("/" + scalar_text(*path), {{"\\", "/"}}),
                           "/" + scalar_text(properties.at(key)) + ".");
}

}  // namespace

Tags::Tags(const json& properties, Account& account) {
  if (!properties.is_object()) return;
  const auto is_packed = [](const std::string& key) { return plain_key(key).ends_with("tags"); };
  for (const auto& item : properties.items()) {
    if (!is_packed(item.key()) && !is_source_name(properties, item.key()))
      add(item.key(), text_of(item.value()));
  }
  for (const auto& item : properties.items()) {
    if (is_packed(item.key())) unpack(item.key(), item.value(), account);
  }
}

// They are a JSON object, such an object as text, or PostgreSQL's hstore: "key"=>"value","key"=>"value".
void Tags::unpack(const std::string& key, const json& packed, Account& account) {
  const std::string text = text_of(packed);
  const json parsed = text.starts_with('{') ? json::parse(text, nullptr, false) : json();
  if (const json& object = parsed.is_object() ? parsed : packed; object.is_object()) {
    for (const auto& item : object.items()) add(item.key(), text_of(item.value()));
    return;
  }
  if (contains(kBlanks, absl::AsciiStrToLower(text))) return;
  std::istringstream pairs(absl::StrReplaceAll(text, {{"=>NULL", R"(=>"")"}}));
  for (char comma = ','; pairs; pairs >> comma) {
    std::string name;
    std::string value;
    std::array<char, 2> arrow{};
    pairs >> std::quoted(name) >> arrow[0] >> arrow[1] >> std::quoted(value);
    if (!pairs || comma != ',' || arrow != std::array{'=', '>'})
      return account.note(
          "some tags are lost, since the property that packs them is cut short or of no known form", key);
    add(name, value);
  }
}

void Tags::add(std::string_view key, std::string_view text) {
  std::string trimmed(text);
  absl::StripAsciiWhitespace(&trimmed);
  if (!contains(kBlanks, absl::AsciiStrToLower(trimmed))) texts_.emplace(plain_key(key), std::move(trimmed));
}

std::string Tags::text(std::string_view key) const {
  const auto [first, end] = texts_.equal_range(plain_key(key));
  return first == end ? "" : first->second;
}

std::vector<std::string> Tags::values(std::string_view key) const { return values_in(text(key)); }

bool Tags::is_any(std::string_view key, Words words) const {
  return std::ranges::any_of(values(key), [&](const std::string& value) { return contains(words, value); });
}

bool Tags::is_only(std::string_view key, Words words) const {
  const std::vector<std::string> all = values(key);
  return !all.empty() &&
         std::ranges::all_of(all, [&](const std::string& value) { return contains(words, value); });
}

bool Tags::has(std::string_view key) const {
  return std::ranges::any_of(values(key), [](const std::string& value) { return !contains(kNoes, value); });
}

bool Tags::denies(std::string_view key) const {
  return std::ranges::any_of(values(key), [](const std::string& value) { return contains(kNoes, value); });
}

std::vector<float> Tags::numbers(std::string_view key, Quantity quantity, Account& account) const {
  constexpr std::string_view kWanted[] = {"a count", "a length", "a storey's number",
                                          "a whole number from -5 to 5"};
  for (auto [each, end] = texts_.equal_range(plain_key(key)); each != end; ++each) {
    std::vector<float> found;
    const auto append = [&](const std::string& value) { return append_numbers(value, quantity, found); };
    if (std::ranges::all_of(values_in(each->second), append)) return found;
    account.note(
        fmt::format("\"{}\" is ignored where it is not {}", key, kWanted[static_cast<int>(quantity)]),
        each->second);
  }
  return {};
}

}  // namespace harborline
