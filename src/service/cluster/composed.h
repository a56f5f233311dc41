#pragma once

#include <string>
#include <string_view>

namespace harborline::cluster {

// The text in Unicode's form NFC. Some systems save "ü" as one character and others as two, and people can't
// tell them apart.
std::string composed(std::string_view text);

// The same for all spellings that differ only in letter case, in spare spaces or in the form of a character.
std::string folded(std::string_view text);

}  // namespace harborline::cluster
