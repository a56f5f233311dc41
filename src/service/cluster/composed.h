#pragma once

#include <string>
#include <string_view>

namespace harborline::cluster {

// The text in Unicode's form NFC. Some systems save "ü" as one character and others as two, and people can't
// tell them apart.
std::string composed(std::string_view text);

// The same for all spellings that differ only in that form or in letter case.
std::string folded(std::string_view text);

}  // namespace harborline::cluster
