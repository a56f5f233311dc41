#include "model/object_class.h"

#include <absl/strings/match.h>

#include <array>

#include "base/ids.h"

namespace harborline {
namespace {

constexpr std::array<std::string_view, kObjectClassCount> kNames{"unknown",    "car",     "truck",     "bus",
                                                                 "motorcycle", "cyclist", "pedestrian"};

}  // namespace

std::string_view name_of(ObjectClass kind) { return kNames.at(raw(kind)); }

std::optional<ObjectClass> parse_object_class(std::string_view name) {
  for (std::size_t index = 0; index < kNames.size(); ++index) {
    if (name.size() != kNames[index].size()) continue;
    if (name == kNames[index] || absl::EqualsIgnoreCase({name.data(), name.size()}, kNames[index].data()))
      return static_cast<ObjectClass>(index);
  }
  return std::nullopt;
}

}  // namespace harborline
