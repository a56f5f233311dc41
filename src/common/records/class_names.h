#pragma once

#include <fmt/format.h>

#include <atomic>

#include "model/object_class.h"

namespace harborline::records {

// A name that is no class means unknown. The first such is named on standard error, since a fleet that calls
// its pedestrians "person" would otherwise lose them all without a word.
inline ObjectClass class_named(std::string_view name) {
  if (const auto kind = parse_object_class(name)) return *kind;
  static std::atomic<bool> warned = false;
  if (!name.empty() && !warned.load(std::memory_order_relaxed) && !warned.exchange(true)) {
    fmt::print(stderr,
               "warning: \"{:.40}\" is no class, so it and any others like it are read as \"unknown\"\n",
               name);
  }
  return ObjectClass::kUnknown;
}

}  // namespace harborline::records
