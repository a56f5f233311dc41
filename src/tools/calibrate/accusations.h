#pragma once

#include "calibrate/findings.h"

namespace harborline::calibrate {

// Which make's figures a report counts towards, if any.
using Tallied = std::function<std::optional<MakeId>(const RecordedReport&)>;

// Replays the source with the model, and counts the vehicles that are flagged or down-weighted.
// Their time counts only while they drive, are judged, and have a verified object in their sector.
std::map<MakeId, Accusations> count_accusations(const City& city, const judge::SensorModel& model,
                                                const Source& source, const Tallied& tallied,
                                                replay::WorkerPool* pool);

}  // namespace harborline::calibrate
