// The version of all that nodes send each other and store. The cluster file names the one in force, and no
// program writes a later one. docs/upgrading.md says when a change needs a new one.
#pragma once

#include <cstdint>
#include <string>

namespace harborline {

enum class Format : std::uint8_t {};

// It is in force where a cluster file names none. Earlier ones are only read, as a node starts.
inline constexpr Format kFirstFormat{5};
// Every node keeps the rows of flags, and knows probation.
inline constexpr Format kFormatOfRows{6};

struct Formats {
  Format oldest{};
  Format newest{};

  bool has(Format format) const { return oldest <= format && format <= newest; }
  auto operator<=>(const Formats&) const = default;
  void fields(auto& io) { io(oldest, newest); }
};

inline std::string to_string(Format format) { return std::to_string(static_cast<int>(format)); }
inline std::string to_string(Formats formats) {
  return to_string(formats.oldest) +
         (formats.newest == formats.oldest ? "" : " to " + to_string(formats.newest));
}

// Those that this program both reads and writes.
Formats spoken_formats();

}  // namespace harborline
