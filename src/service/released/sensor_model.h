#pragma once

#include "judge/model_fields.h"
#include "judge/sensor_model.h"

namespace harborline::released {

// Format 1 has one model for every make. Each of its values scales today's by as much as it did its own
// default.
judge::MakeModel read_model_of_format_1(judge::model_fields::Fields& fields, judge::MakeModel model);

// That of 0.4.0, with which it filled the gaps of every model that it stored.
judge::MakeModel earlier_built_in_model();

}  // namespace harborline::released
