// Turns a report's looks into the boxes that may hide things from its vehicle.
#pragma once

#include "sight/examination.h"
#include "sight/rates.h"
#include "sight/shadows.h"

namespace harborline::sight {

struct Occluder {
  Box box;                    // One that holds the sensor casts no shadow.
  bool holds_sensor = false;  // And is a vehicle that a witness sees.
  Matter if_real{};           // What a disproved box would otherwise be.
};

// Adds the likeliest box of each look, in order, if two witnesses agree on all of it and it is clear of the
// sensor. Lists the rest, whose boxes must be set one by one.
void add_plain_boxes(const Examination& examination, Shadows& shadows, std::vector<std::uint32_t>& rest);

Occluder likeliest_box(const Examination& examination, const Look& look);

// The box in which others must look for an object, if that is far lower than its likeliest. A class or a
// height that witnesses don't bear out may cast a shadow, but makes nothing show over the traffic.
std::optional<Box> surest_box(const Look& look, const Box& likeliest);

// How high a car may be whose height no two witnesses give, for a make with these learnt rates.
float van_height_m(const Rates& learnt);

// Doubt never counts against a vehicle, so an object whose size or heading is in doubt casts the largest
// shadow that it may have. Nothing if its likeliest box does that, or if no two vehicles see it, since a
// vehicle must not write its own excuse.
std::optional<Box> largest_box(const Examination& examination, const Look& look, float van_m);

// False if its shadow depends on who looks, or may be that of a long vehicle.
bool make_prop(const Look& look, Prop& prop);
void add_scenery(const Examination& examination, Shadows& shadows);

}  // namespace harborline::sight
