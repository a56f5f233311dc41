#pragma once

#include "base/bytes.h"
#include "v2x/outfit.h"

namespace harborline::stations {

// A report as Orange's JSON. Like Orange's own client, it describes no sensor.
std::vector<Bytes> orange_messages_of(const Report& report, const v2x::Outfit& outfit,
                                      std::uint32_t station_id);

}  // namespace harborline::stations
