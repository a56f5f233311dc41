// Between SDSMs and reports.
#pragma once

#include "v2x/outfit.h"
#include "v2x/sdsm.h"

namespace harborline::v2x {

// These are shared with SAE's other messages. The first throws Error, with only its cause.
WallTime time_of(const sdsm::DateTime& given, WallTime arrives);
ObjectClass class_of_code(int code);  // A BasicVehicleClass.
int code_of(ObjectClass kind);
std::optional<ObjectClass> class_of(const sdsm::RoadUser& user);
std::optional<float> sigma_of(sdsm::Accuracy accuracy);
sdsm::Accuracy accuracy_of(float sigma_m);
sdsm::Position sae_position_of(LatLon place);
int in_sae_steps(float heading_deg);

// What the message leaves out of its date is taken from when it arrived. Throws Error, with only its cause.
Report report_of(const sdsm::Message& message, const Outfit& outfit, WallTime arrives);

// Nothing for a report with no objects, since an SDSM must have one.
std::optional<sdsm::Message> sdsm_of(const Report& report, const Outfit& outfit, std::uint32_t source_id);

}  // namespace harborline::v2x
