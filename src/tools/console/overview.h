#pragma once

#include "admin/survey.h"
#include "console/presenter.h"

namespace harborline::console {

// The health of each region and node, and each region's latest load, which is null where it is not known.
Json overview_of(const admin::Survey& survey, const std::map<RegionId, LoadRecord>& loads);

}  // namespace harborline::console
