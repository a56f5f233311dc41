#pragma once

#include <string_view>

#include "base/error.h"
#include "base/file.h"

namespace harborline {

// Throws Error if text that starts so is UTF-16 or UTF-32, as Windows saves "Unicode".
inline void refuse_wide_text(std::string_view start, std::string_view file) {
  if (start.starts_with("\xFF\xFE") || start.starts_with("\xFE\xFF") ||
      start.substr(0, 2).find('\0') != std::string_view::npos) {
    throw Error("{}: it is UTF-16 or UTF-32. Save it as UTF-8, or convert it with `iconv -f UTF-16 -t UTF-8`",
                file);
  }
}

// The whole of a file that people write.
inline std::string read_text(InputFile& file, std::size_t max_bytes) {
  std::string text = file.read_all(max_bytes);
  refuse_wide_text(text, file.name());
  return text;
}

}  // namespace harborline
