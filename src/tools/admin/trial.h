// A make or group on trial gets scenes and is judged, but has no weight. Entering or leaving clears nothing.
#pragma once

#include "admin/publication.h"

namespace harborline::admin {

enum class Cohort : std::uint8_t { kMake, kGroup };

// Edits the draft, and returns how many enrolled vehicles it concerns. A trial may begin before any is
// enrolled.
std::size_t put_on_trial(Publication& next, Cohort cohort, const std::string& name);
// The same, but throws Error if the make or group is not on trial, or if the make has no published model that
// passed its check. `is_forced` overrides that, on the record.
std::size_t admit_from_trial(Publication& next, Cohort cohort, const std::string& name, bool is_forced);

}  // namespace harborline::admin
