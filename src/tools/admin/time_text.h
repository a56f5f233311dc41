#pragma once

#include <string>

#include "base/time.h"

namespace harborline::admin {

// A day from its start in UTC, a time of RFC 3339, or Unix seconds. Throws Error, naming `what`.
WallTime time_in(const std::string& text, std::string_view what);

}  // namespace harborline::admin
