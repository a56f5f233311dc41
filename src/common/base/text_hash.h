#pragma once

#include <cstdint>
#include <string_view>

namespace harborline {

// The same in every program and release, so it may be stored. Each use has a `domain` of its own.
std::uint64_t text_hash(std::string_view domain, std::string_view text);

}  // namespace harborline
