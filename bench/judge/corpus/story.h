// What really happened in a recording, as far as labels and scores need it. Times are seconds from its start.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <nlohmann/json_fwd.hpp>

#include "model/report.h"
#include "model/truth.h"

namespace harborline::corpus {

class Story {
 public:
  struct Vehicle {
    std::string name, make;
    bool liar = false;
    bool thinned = false;
    int reports = 0;
    float first_s = 0, last_s = 0;
    std::optional<std::size_t> lie;  // Its latest.
    std::optional<float> blamed_s;   // When the judge first took its weight,
    std::string cause;               // and why.
  };
  // One lie, from its first false report. A restless liar has many.
  struct Episode {
    std::size_t vehicle = 0;
    Lie latest;
    float start_s = 0, end_s = 0;
    int witnessed = 0;  // Steps, like the next.
    int told = 0;
    std::optional<float> deadline_s;  // To be caught by. A lie that is witnessed too briefly has none.
    float allowed_s = 0;              // Of witnessed time.

    float witnessed_s() const { return static_cast<float>(seconds(witnessed * kTruthStep)); }
  };

  void add(const TruthFrame& truth);
  void add(const RecordedReport& report);
  void blame(VehicleId vehicle, float time_s, std::string cause);

  float second_of(WallTime time) const { return static_cast<float>(seconds(time - start_.value())); }
  std::size_t index_of(VehicleId vehicle) const { return indices_.at(vehicle); }
  const Vehicle& vehicle(VehicleId id) const { return vehicles_[index_of(id)]; }
  std::size_t vehicle_count() const { return vehicles_.size(); }
  const Episode& episode(std::size_t index) const { return episodes_[index]; }
  // The lie that the vehicle is now telling about that place, if any.
  std::optional<std::size_t> lie_about(VehicleId vehicle, Vec2 place) const;
  bool has_finished_lying(VehicleId vehicle) const;

  nlohmann::json to_json() const;

 private:
  std::optional<WallTime> start_;
  float now_s_ = 0;
  absl::flat_hash_map<VehicleId, std::size_t> indices_;
  std::vector<Vehicle> vehicles_;
  std::vector<Episode> episodes_;
};

}  // namespace harborline::corpus
