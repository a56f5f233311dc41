#pragma once

#include <cstdint>

namespace harborline::records {

// What to do with a recording's `arrives`. Ignored, it reads as if no line had one.
enum class Arrivals : std::uint8_t { kUsed, kIgnored };

}  // namespace harborline::records
