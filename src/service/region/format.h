#pragma once

#include "base/codec.h"
#include "base/error.h"
#include "region/keys.h"

namespace harborline::region {

// The change that gives a new region's state its format. Throws Error if the state has another.
inline Changes label_format(const State& state, RegionId region) {
  const ByteView stored = value_of(state, kFormatKey);
  if (stored.empty()) return {{kFormatKey, encode(kFormat)}};
  if (decode<std::uint32_t>(stored) != kFormat)
    throw Error("the state of region r{} was stored by a newer version of the program", raw(region));
  return {};
}

}  // namespace harborline::region
