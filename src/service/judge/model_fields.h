// Reads the JSON objects of a sensor model strictly.
#pragma once

#include <nlohmann/json.hpp>

#include "base/error.h"

namespace harborline::judge::model_fields {

using Json = nlohmann::json;

struct Bounds {
  float low;
  float high;
};
inline constexpr Bounds kRate{1e-5F, 100};
inline constexpr Bounds kSeconds{0.3F, 600};
inline constexpr Bounds kNats{-50, 50};

// One JSON object, every key of which must be used.
class Fields {
 public:
  Fields(const Json& object, std::string path) : object_(object), path_(std::move(path)) {
    if (!object.is_object()) throw Error("{} must be an object", path_.empty() ? "the model" : path_);
  }

  const Json* find(std::string_view key) {
    known_.emplace_back(key);
    const auto found = object_.find(key);
    return found == object_.end() ? nullptr : &*found;
  }
  std::string path(std::string_view key) const { return fmt::format("{}/{}", path_, key); }

  void number(std::string_view key, Bounds bounds, float& value) {
    if (const Json* given = find(key)) value = number_of(*given, path(key), bounds);
  }
  void object(std::string_view key, auto read) {
    const Json* given = find(key);
    if (given == nullptr) return;
    Fields inner(*given, path(key));
    read(inner);
    inner.finish();
  }
  void numbers(std::string_view key, const auto& names, Bounds bounds, auto& values) {
    object(key, [&](Fields& inner) {
      for (std::size_t index = 0; index < names.size(); ++index)
        inner.number(names[index], bounds, values[index]);
    });
  }
  void finish() const {
    for (const auto& item : object_.items()) {
      if (std::ranges::find(known_, item.key()) == known_.end())
        throw Error("{} is not a field of a sensor model. Those allowed there are {}", path(item.key()),
                    fmt::join(known_, ", "));
    }
  }

  static float number_of(const Json& given, std::string_view path, Bounds bounds) {
    if (!given.is_number() || given.get<float>() < bounds.low || given.get<float>() > bounds.high)
      throw Error("{} must be a number from {} to {}", path, bounds.low, bounds.high);
    return given.get<float>();
  }

 private:
  const Json& object_;
  std::string path_;
  std::vector<std::string> known_;
};

}  // namespace harborline::judge::model_fields
