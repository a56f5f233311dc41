// Orange's JSON form of a CPM, version 2.1.
#pragma once

#include <set>
#include <string>
#include <string_view>

#include "v2x/cpm.h"

namespace harborline::v2x::orange {

// Nothing if it does not begin as a JSON object. Throws Error, with only its cause.
std::optional<std::uint32_t> station_of(ByteView message);

// Reads the fields that a report is made from. Throws Error, with only its cause.
cpm::Message decode(std::string_view text);

// Adds the names of fields that its schema lacks, up to a few. One may be a misspelling of a field that
// matters. Throws Error as `decode` does.
void note_unknown(std::string_view text, std::set<std::string>& names);

// An object's angles count clockwise from north here, and anticlockwise from east in a CPM. This turns either
// into the other.
cpm::Angle mirrored(cpm::Angle angle);

}  // namespace harborline::v2x::orange
