// A CityPlan to and from its schema.
#pragma once

#include "city/plan.h"
#include "city/plan.pb.h"

namespace harborline {

city::pb::CityPlan to_message(const CityPlan& plan);
CityPlan from_message(const city::pb::CityPlan& message);

}  // namespace harborline
