// How a vehicle's sensor stands. Its own word holds unless two witnesses see otherwise.
#pragma once

#include "sight/examination.h"

namespace harborline::sight {

// The look at the vehicle itself. A roadside sensor has none.
const Look* own_body(const Examination& examination);
// The same, if two witnesses see it.
const Look* witnessed_body(const Examination& examination);
// Keeps `body` on the object that witnesses saw at the vehicle's place, for as long as they see that. If the
// report lists it as another vehicle, its look says so.
void follow_body(LookList& looks, ObjectId& body);

std::optional<Vec2> heading_of(const Examination& examination);
// The way that its road is taken to run, and so any box with no known heading.
Vec2 road_of(const Examination& examination);
float sensor_height_m(const Examination& examination);

// As it states it, or else as its track shows it.
std::optional<Vec2> velocity_of(const Examination& examination);

}  // namespace harborline::sight
