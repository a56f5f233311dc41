// Spends a make's budget of false flags.
#pragma once

#include "calibrate/record.h"

namespace harborline::calibrate {

// Lengthens each limit until honest runs reach it no more often than its share of the budget allows.
void fit_limits(const MakeRecord& record, trust::MakeModel& model);

}  // namespace harborline::calibrate
