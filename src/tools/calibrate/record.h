// What a replay shows of each make's errors, with no ground truth: the vehicles are each other's reference.
#pragma once

#include <functional>
#include <map>

#include "calibrate/sweep.h"
#include "city/city.h"
#include "judge/observer.h"
#include "judge/sensor_model.h"
#include "replay/worker_pool.h"

namespace harborline::calibrate {

// Hands over every report of a recording, in order of arrival.
using Source = std::function<void(const std::function<void(RecordedReport)>&)>;

// One vehicle's view of an object that two others saw.
struct Sample {
  sight::View view;
  VehicleId vehicle{};
  bool blind = false;        // It listed the object neither then nor in the next second.
  float weight = 1;          // The samples that it stands for. Unsurprising ones are thinned out.
  std::vector<float> close;  // The close view, of a truck or bus.
};

// How often a sender reports.
struct Pace {
  float interval_s = kReportS;
  float step_s = kReportS;  // Of that, what the judge lets one report stand for.
};

// One vehicle's reports, counted by their pace in hundredths of a second.
using Paces = std::map<std::pair<long, long>, std::size_t>;

struct MakeRecord {
  std::string name;
  double judged_s = 0;     // That its reports stood for.
  double witnessed_s = 0;  // Driven with an object in range that two other groups saw.
  std::vector<Sample> samples;
  std::array<double, sight::kRateCount> rate_seconds{};  // Each live rate, summed over `judged_s`.
  std::map<VehicleId, Paces> paces;
};

// That of the make's slower vehicles: nine tenths of its driving is at this pace or a quicker one.
Pace slow_pace_of(const MakeRecord& record);

// Replays the recording with nobody blamed. The pool may be null.
std::map<MakeId, MakeRecord> record_makes(const City& city, const judge::SensorModel& model,
                                          const Source& source, replay::WorkerPool* pool);

// The same, to judge each vehicle at every threshold.
void sweep_thresholds(const City& city, const judge::SensorModel& model, const Source& source,
                      replay::WorkerPool* pool, Sweep& sweep);

// Keeps at most about this many, and weights them to stand for the rest.
void thin_out(std::vector<Sample>& samples, std::size_t most);

}  // namespace harborline::calibrate
