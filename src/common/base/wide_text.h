#pragma once

#include <string_view>

#include "base/error.h"

namespace harborline {

// Throws Error if text that starts so is UTF-16 or UTF-32, as Windows saves "Unicode". JSON is UTF-8.
inline void refuse_wide_text(std::string_view start, std::string_view file) {
  if (start.starts_with("\xFF\xFE") || start.starts_with("\xFE\xFF") ||
      start.substr(0, 2).find('\0') != std::string_view::npos) {
    throw Error("{}: it is UTF-16 or UTF-32. Save it as UTF-8, or convert it with `iconv -f UTF-16 -t UTF-8`",
                file);
  }
}

}  // namespace harborline
