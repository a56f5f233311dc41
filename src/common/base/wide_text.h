// Text as people and programs really save it.
#pragma once

#include <string_view>

#include "base/error.h"
#include "base/file.h"
#include "base/unpacker.h"

namespace harborline {

// Throws Error if what starts so is still compressed, or is UTF-16 or UTF-32, as Windows saves "Unicode".
inline void require_plain_text(std::string_view start, std::string_view file) {
  constexpr std::pair<std::string_view, std::string_view> kPackers[] = {{"\x1F\x8B", "zcat"},
                                                                        {"BZh91AY", "bzcat"},
                                                                        {"\xFD\x37zXZ", "xzcat"},
                                                                        {"\x28\xB5\x2F\xFD", "zstdcat"},
                                                                        {"PK\x03\x04", "unzip"}};
  for (const auto& [mark, command] : kPackers) {
    if (start.starts_with(mark)) throw Error("{}: it is compressed. Unpack it with `{}`", file, command);
  }
  if (start.starts_with("\xFF\xFE") || start.starts_with("\xFE\xFF") ||
      start.substr(0, 2).find('\0') != std::string_view::npos) {
    throw Error("{}: it is UTF-16 or UTF-32. Save it as UTF-8, or convert it with `iconv -f UTF-16 -t UTF-8`",
                file);
  }
}

// The whole of a file, unpacked. The limit is on what comes out.
inline std::string read_unpacked(InputFile& file, std::size_t max_bytes) {
  Unpacker unpacker(file);
  return read_to_end([&](std::span<char> into) { return unpacker.read_some(into); }, file.name(), max_bytes);
}

// The whole of a file that people write.
inline std::string read_text(InputFile& file, std::size_t max_bytes) {
  std::string text = read_unpacked(file, max_bytes);
  require_plain_text(text, file.name());
  return text;
}

}  // namespace harborline
