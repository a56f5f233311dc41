// What a replay shows of each make's errors, with no ground truth: the vehicles are each other's reference.
#pragma once

#include <functional>
#include <map>

#include "calibrate/sweep.h"
#include "city/city.h"
#include "replay/worker_pool.h"
#include "trust/observer.h"
#include "trust/sensor_model.h"

namespace harborline::calibrate {

// Hands over every report of a recording, in order of arrival.
using Source = std::function<void(const std::function<void(RecordedReport)>&)>;

// One vehicle's view of an object that two others saw.
struct Sample {
  sight::View view;
  VehicleId vehicle{};
  bool blind = false;  // It listed the object neither then nor in the next second.
  float weight = 1;    // The samples that it stands for. Unsurprising ones are thinned out.
};

struct MakeRecord {
  std::string name;
  double driven_s = 0;
  double witnessed_s = 0;  // Of that, with an object in range that two other groups saw.
  std::vector<Sample> samples;
  std::array<double, trust::kRateCount> rate_seconds{};  // Each live rate, summed over the time driven.
};

// Replays the recording with nobody blamed. The pool may be null.
std::map<MakeId, MakeRecord> record_makes(const City& city, const trust::SensorModel& model,
                                          const Source& source, replay::WorkerPool* pool);

// The same, to judge each vehicle at every threshold.
void sweep_thresholds(const City& city, const trust::SensorModel& model, const Source& source,
                      replay::WorkerPool* pool, Sweep& sweep);

// Keeps at most about this many, and weights them to stand for the rest.
void thin_out(std::vector<Sample>& samples, std::size_t most);

}  // namespace harborline::calibrate
