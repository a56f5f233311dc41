#pragma once

#include <cstdint>
#include <string>

namespace harborline::http {

// The page's body. Throws Error, with only its cause, unless it comes with status 200 in a few seconds.
std::string get(const std::string& host, std::uint16_t port, const std::string& path);

}  // namespace harborline::http
