// What a fitted model can catch.
#pragma once

#include "calibrate/self_check.h"

namespace harborline::calibrate {

// A make's name, for a sentence.
std::string label_of(const std::string& make);

// From a plain lie's first report to its flag, in the open and before two witnesses. Infinite if it is never
// caught. `open_nats` are the make's odds of seeing in such a view.
float time_to_catch_s(const judge::MakeModel& model, const sight::ByFamily<float>& open_nats, judge::Lie lie,
                      Family family, Pace pace = {});

// A table of those times for each make, with a warning where a promised lie takes too long, and what its
// check found.
std::string summary_of(const Calibration& calibration, const std::map<MakeId, Findings>& findings = {});

// The makes whose models catch none of the promised lies in the time that an encounter lasts.
std::vector<std::string> toothless_makes(const Calibration& calibration);

}  // namespace harborline::calibrate
