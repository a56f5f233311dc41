// Between SDSMs and reports.
#pragma once

#include "v2x/outfit.h"
#include "v2x/sdsm.h"

namespace harborline::v2x {

// What the message leaves out of its date is taken from when it arrived. Throws Error, with only its cause.
Report report_of(const sdsm::Message& message, const Outfit& outfit, WallTime arrives);

// Nothing for a report with no objects, since an SDSM must have one.
std::optional<sdsm::Message> sdsm_of(const Report& report, const Outfit& outfit, std::uint32_t source_id);

}  // namespace harborline::v2x
