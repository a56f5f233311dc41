// Reports and truth from any of the generators, made as they are read.
#pragma once

#include <filesystem>
#include <memory>

#include "holdout/make.h"
#include "model/report.h"

namespace harborline::evaluate {

enum class Source : std::uint8_t { kSimulator, kFlatland, kRaycast, kHeldOut };

struct Order {
  Source source{};
  holdout::Grade grade{};
  std::uint64_t seed = 0;
  std::uint64_t make_seed = 0;  // Recordings with one of these have the same make of sensor.
  double duration_s = 0;
  std::vector<std::string> scripts;  // With none, every vehicle is honest.
  float liar_share = 0;
  bool intersection = false;  // The simulator's 300-vehicle intersection, with its own liars.
};

class Recording {
 public:
  virtual ~Recording() = default;

  virtual const City& city() const = 0;
  // Plays 100 ms. False once it is over.
  virtual bool advance(TruthFrame& truth, std::vector<RecordedReport>& reports) = 0;
  // For diagnosis, where the generator tells: what the seed drew, and what a vehicle now makes of a place.
  virtual std::string describe() const { return {}; }
  virtual std::string explain(VehicleId /*vehicle*/, Vec2 /*place*/) const { return {}; }
};

std::unique_ptr<Recording> make_recording(const Order& order);

// Every lie that the source can tell.
std::vector<std::string> scripts_of(Source source);

// Writes city.geojson, reports.jsonl and truth.jsonl.
void write_recording(const Order& order, const std::filesystem::path& folder);

}  // namespace harborline::evaluate
