#include "records/json_fields.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include "records/class_names.h"

namespace harborline::records {
namespace {

// Later than this, a time is surely in milliseconds.
constexpr double kLatestTimeS = 1e11;

}  // namespace

JsonElement parse_json(std::string_view line, std::size_t most_bytes) {
  if (line.size() > most_bytes) throw Error("the line is over {} MiB long", most_bytes >> 20);
  thread_local simdjson::dom::parser parser;
  thread_local std::string padded;
  padded.reserve(line.size() + simdjson::SIMDJSON_PADDING);
  padded = line;
  JsonElement root;
  const auto error = parser.parse(padded).get(root);
  if (line.starts_with('[') && (error == simdjson::SUCCESS || line == "["))
    throw Error("a list begins here, and JSON Lines has one object a line: convert it with `jq -c '.[]'`");
  if (error != simdjson::SUCCESS) {
    if (line.find("}\r{") != std::string_view::npos)
      throw Error("its lines end in CR alone: save it with LF");
    throw Error("not one whole JSON object ({})", simdjson::error_message(error));
  }
  return root;
}

void assign(std::span<Field> fields, std::string_view key, JsonElement value) {
  if (value.is_null()) return;
  auto field = std::ranges::find(fields, key, &Field::key);
  if (field == fields.end()) {
    field = std::ranges::find_if(fields, [&](const Field& each) {
      return !each &&
             absl::EqualsIgnoreCase({each.key().data(), each.key().size()}, {key.data(), key.size()});
    });
  }
  if (field != fields.end()) *field = {field->key(), value};
}

WallTime Field::time() const {
  const double time_s = number();
  if (std::abs(time_s) > kLatestTimeS) refuse("in Unix seconds");
  return from_unix_seconds(time_s);
}

ObjectClass Field::object_class() const {
  if (value_ && !value_->is_string()) return class_named(simdjson::minify(*value_));
  const std::string_view given = if_it_is<std::string_view>().value_or("");
  const absl::string_view word = absl::StripAsciiWhitespace({given.data(), given.size()});
  return class_named({word.data(), word.size()});
}

bool Field::is_word(const char* word) const {
  const std::string_view given = if_it_is<std::string_view>().value_or("");
  return absl::EqualsIgnoreCase(absl::StripAsciiWhitespace({given.data(), given.size()}), word);
}

std::string Field::name() const {
  if (const auto whole = if_it_is<std::int64_t>()) return std::to_string(*whole);
  if (const auto large = if_it_is<std::uint64_t>()) return std::to_string(*large);
  if (const auto fraction = if_it_is<double>()) return fmt::to_string(*fraction);
  return std::string(as<std::string_view>("text or a number"));
}

void Field::refuse(std::string_view expected) const {
  if (!value_) throw Error("\"{}\" is missing", key_);
  throw Error("\"{}\" must be {}, not {:.40}", key_, expected, simdjson::minify(*value_));
}

}  // namespace harborline::records
