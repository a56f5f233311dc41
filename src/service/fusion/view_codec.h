// A view as it travels to a neighbour, cropped to what that tracks.
#pragma once

#include "base/bytes.h"
#include "city/area.h"
#include "tracker/view.h"

namespace harborline::fusion {

inline constexpr std::size_t kMaxMisses = 1024;

// Appends the claims and misses that fall in `area`. False, with nothing appended, if none does.
bool write_view(const tracker::View& view, const Area& area, Bytes& out);
// False if the bytes are malformed.
bool read_view(VehicleId vehicle, GroupId group, Instant measured, ByteView bytes, tracker::View& view);

}  // namespace harborline::fusion
