// Reports and truth from any of the generators, made as they are read.
#pragma once

#include <filesystem>
#include <memory>

#include "city/city.h"
#include "evaluate/weather.h"
#include "model/report.h"
#include "model/truth.h"

namespace harborline::evaluate {

// Nothing may be fitted to the validation set, and none of its cases studied.
enum class Source : std::uint8_t { kSimulator, kFlatland, kRaycast, kValidation };

// All that decides a recording.
struct Order {
  Source source{};
  bool research = false;  // The grade of its sensors.
  std::uint64_t seed = 0;
  std::uint64_t make_seed = 0;  // Recordings with one of these have the same make of sensor.
  double duration_s = 0;
  std::vector<std::string> scripts;  // With none, every vehicle is honest.
  float liar_share = 0;
  std::string scenario = "crossroads";  // The simulator's, and lines of TOML to read after it.
  std::vector<std::string> settings;
  float thinned_share = 0;    // Of the senders, like the next.
  float slow_share = 0;       // They send at 1 to 5 Hz.
  int roadside = 0;           // Fixed sensors.
  bool true_objects = true;   // False lets a generator leave them out of the truth.
  Weather weather;            // A trial applies it, so it is no part of the key.
  std::string conditions;     // One of kConditions, for a mixed fleet.
  bool checks_scenes = true;  // If it has true objects. No part of the key either.
  float errors = 1;           // A factor on every make's errors. Zero gives exact sensors.
  float ghost_length = 1;     // A factor on how long ghosts last.
  bool restless = false;      // Each liar tells variations on its script, one after another.
  bool slips = false;         // The recording is to give them. No part of the key.

  // A file name that no other order has.
  std::string key() const;
};

class Recording {
 public:
  virtual ~Recording() = default;

  virtual const City& city() const = 0;
  // Plays 100 ms. False once it is over.
  virtual bool advance(TruthFrame& truth, std::vector<RecordedReport>& reports) = 0;
  // Honest vehicles' errors in the last step that are just like a promised lie, where the generator tells.
  virtual std::vector<Lie> slips() { return {}; }
  // For diagnosis, where the generator tells: what the seed drew, and what a vehicle now makes of a place.
  virtual std::string describe() const { return {}; }
  virtual std::string explain(VehicleId /*vehicle*/, Vec2 /*place*/) const { return {}; }
};

// Every report names its make.
std::unique_ptr<Recording> make_recording(const Order& order);

// Every lie that the source can tell.
std::vector<std::string> scripts_of(Source source);

// Writes city.geojson, reports.jsonl and truth.jsonl.
void write_recording(Recording& recording, const std::filesystem::path& folder);

}  // namespace harborline::evaluate
