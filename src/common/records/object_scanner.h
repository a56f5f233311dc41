// A short cut through a report's list of objects, which is 97% of a recording.
//
// A program wrote the list, so the text between its values repeats. The scanner remembers what followed each
// key last time, checks it with one comparison, and converts the value in place. It takes only a list of flat
// objects with plain values. All else is left to the JSON parser, which alone says what is wrong with a line.
#pragma once

#include <string_view>
#include <vector>

#include "model/report.h"

namespace harborline::records {

// This many zeros must follow the text.
inline constexpr std::size_t kScannerPadding = 64;

// Replaces `out` with the list whose '[' is at `list`, and returns where the list ends. Null if it declines.
const char* scan_objects(const char* list, std::vector<Detection>& out);

}  // namespace harborline::records
