#pragma once

#include "calibrate/findings.h"

namespace harborline::calibrate {

// Replays the source with the model, while a few vehicles at a time are made to tell the promised lies. With
// no ground truth, the replay's own verified objects stand in for it.
std::map<MakeId, PromisedCatches> plant_lies(const City& city, const judge::SensorModel& model,
                                             const Source& source, replay::WorkerPool* pool);

}  // namespace harborline::calibrate
