// Each make's recent rate of flags, against what calibration allows for.
#pragma once

#include "admin/survey.h"

namespace harborline::admin {

// Of about the last hour, on the nodes that answer.
region::DrivingByMake recent_driving(const Survey& survey);

// By more than chance or a few real liars would bring about.
bool is_far_over_budget(const region::Driving& driving);

// A paragraph for each such make.
std::string alarms_of_makes(const Survey& survey);

}  // namespace harborline::admin
