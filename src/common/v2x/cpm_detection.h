// Between a CPM's objects and a report's.
#pragma once

#include "model/report.h"
#include "v2x/cpm_object.h"

namespace harborline::v2x {

ObjectClass class_of_type(int participant_type);
ObjectClass class_of(const cpm::RoadUser& user);

// As of the message's reference time, and from its reference position.
Detection detection_of(const cpm::Object& object);
cpm::Object cpm_object_of(const Detection& detection);

// Any number of degrees, as tenths within one turn.
cpm::AngleValue in_tenths(float degrees);

}  // namespace harborline::v2x
