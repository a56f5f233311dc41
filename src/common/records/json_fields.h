// Reads JSON objects whose fields are known. Faults are thrown as Error, with only their cause.
#pragma once

#include <simdjson.h>

#include <array>
#include <optional>
#include <string>

#include "base/time.h"
#include "model/object_class.h"
#include "records/line_reader.h"

namespace harborline::records {

using JsonElement = simdjson::dom::element;

// Valid until this thread parses another.
JsonElement parse_json(std::string_view line, std::size_t most_bytes = kMaxLineBytes);

// The value of one field. Null is the same as absent. The typed reads throw if it is absent.
class Field {
 public:
  Field() = default;
  Field(std::string_view key, std::optional<JsonElement> value) : key_(key), value_(value) {}

  std::string_view key() const { return key_; }
  explicit operator bool() const { return value_.has_value(); }
  template <class T>
  std::optional<T> if_it_is() const {
    T value{};
    return value_ && value_->get(value) == simdjson::SUCCESS ? std::optional<T>(value) : std::nullopt;
  }

  double number() const { return as<double>("a number"); }
  float real() const { return static_cast<float>(std::clamp(number(), -1e30, 1e30)); }
  float real_or(float absent) const { return value_ ? real() : absent; }
  std::uint64_t count() const { return as<std::uint64_t>("a whole number"); }
  std::uint32_t small_count_or_zero() const {
    return value_ ? static_cast<std::uint32_t>(std::min<std::uint64_t>(count(), UINT32_MAX)) : 0;
  }
  bool is_true() const { return value_ && as<bool>("true or false"); }
  std::string_view text() const { return as<std::string_view>("text"); }
  simdjson::dom::array list() const { return as<simdjson::dom::array>("a list"); }
  JsonElement element() const { return as<JsonElement>("an object"); }
  WallTime time() const;
  ObjectClass object_class() const;      // Unknown, unless it names one.
  bool is_word(const char* word) const;  // In any letter case, and with any spaces around it.
  std::string name() const;              // Text, or a number as text.

  [[noreturn]] void refuse(std::string_view expected) const;

 private:
  template <class T>
  T as(std::string_view expected) const {
    T value{};
    if (!value_ || value_->get(value) != simdjson::SUCCESS) refuse(expected);
    return value;
  }

  std::string_view key_;
  std::optional<JsonElement> value_;
};

// Puts the value in the field of that name, if there is one. A key in other letter case stands in for an
// absent one.
void assign(std::span<Field> fields, std::string_view key, JsonElement value);

// Picks the named fields out of an object in one pass, which is quickest if they come in this order. Inlined
// and unrolled, it compares each key with a constant.
template <std::size_t N>
[[gnu::always_inline]] inline std::array<Field, N> pick(JsonElement element,
                                                        const std::string_view (&keys)[N]) {
  simdjson::dom::object object;
  if (element.get(object) != simdjson::SUCCESS) throw Error("expected a JSON object");
  std::array<Field, N> fields;
  auto next = object.begin();
  const auto end = object.end();
#pragma GCC unroll 20
  for (std::size_t index = 0; index < N; ++index) {
    const bool is_next = next != end && next.key() == keys[index] && !next.value().is_null();
    fields[index] = {keys[index], is_next ? std::optional(next.value()) : std::nullopt};
    if (is_next) ++next;
  }
  for (; next != end; ++next) assign(fields, next.key(), next.value());
  return fields;
}

}  // namespace harborline::records
