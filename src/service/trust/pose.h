// How a vehicle's sensor stands. Its own word holds unless two witnesses see otherwise.
#pragma once

#include "trust/look.h"

namespace harborline::trust {

// The look at the vehicle itself. A roadside sensor has none.
const Look* own_body(const Examination& examination);
// Keeps `body` on the object that witnesses saw at the vehicle's place, for as long as they see that. If the
// report lists it as another vehicle, its look says so.
void follow_body(const Examination& examination, ObjectId& body);

std::optional<Vec2> heading_of(const Examination& examination);
float sensor_height_m(const Examination& examination);

// As it states it, or else as its track shows it.
std::optional<Vec2> velocity_of(const Examination& examination);

}  // namespace harborline::trust
