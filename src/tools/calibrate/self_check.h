// Fits each make's model, and checks the fit on traffic that it has not seen.
#pragma once

#include "calibrate/calibrate.h"
#include "calibrate/findings.h"

namespace harborline::calibrate {

struct Checked {
  Calibration calibration;              // Fitted on all of the traffic.
  std::map<MakeId, Findings> findings;  // For each make that has a model.
};

// Counts the held-out vehicles that are accused, with these bars for trucks.
using BarTrial = std::function<std::map<MakeId, Accusations>(const std::map<MakeId, float>& bars_nats)>;

// Spends on hidden trucks some of what each make's `accusations` leave of its budget, and updates them.
void lower_truck_bars(judge::SensorModel& model, std::map<MakeId, Accusations>& accusations,
                      const BarTrial& trial);

// It reads the source up to fourteen times, and throws as calibrate() does.
Checked calibrate_and_check(const City& city, const Source& source, replay::WorkerPool* pool = nullptr);

}  // namespace harborline::calibrate
