// A scenario: a city, its traffic, the vehicles' sensors and the liars among them. scenarios/reference.toml
// describes each key of the TOML form.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "model/truth.h"

namespace harborline::sim {

// A grid of signalled junctions, each with four arms of half the spacing.
struct GridSpec {
  LatLon origin{53.54, 9.98};
  int columns = 1;
  int rows = 1;
  float spacing_m = 500;
  float segment_m = 250;
  float region_m = 0;  // Of road. Zero leaves it to the service's own rule.
  int lanes = 2;       // Each way, besides the turn lanes.
  float speed_limit_mps = 14;
  float built_share = 0.8F;      // Of the frontage.
  bool whole_junctions = false;  // With a hot spot: each junction's arms are one region, and not only its.
  int districts = 1;             // Copies of the grid, each with traffic of its own.
};

// Counts are for one district.
struct TrafficSpec {
  int connected = 60;
  int unconnected = 60;
  int weavers = 0;  // Connected motorcycles that shuttle across a boundary between regions.
  float truck_share = 0.12F;
  float main_roads = 1;  // The middle quay and avenue are this many times as busy as the other streets.
  float parked_per_km = 60;
  float pedestrians_per_km = 120;
  float cyclists_per_km = 15;
};

// The vehicles here are counted apart. With `connected` set, gates hold that many of the district's
// connected vehicles round its middle junction.
struct HotSpotSpec {
  float radius_m = 150;
  int connected = 0;
  int unconnected = 0;
  int pedestrians = 0;
};

// Its vehicles are besides the streets', and are counted apart in place of the hot spot's.
struct YardSpec {
  float length_m = 200;  // Along the lanes.
  float width_m = 150;
  int connected = 1000;
  int unconnected = 0;
  int pedestrians = 600;
  float truck_share = 0.2F;
};

// SUMO floating-car data in place of the grid and its traffic.
struct TraceSpec {
  std::filesystem::path city;
  std::filesystem::path floating_cars;
  std::vector<std::filesystem::path> vehicle_types;
  float connected_share = 0.7F;
  float truck_share = 0;  // Of the cars, which become trucks.
};

// A real detector's output and the labels of the same drives, in KITTI's tracking format.
struct DetectorLogSpec {
  std::filesystem::path labels;  // Folders, with a file for each sequence.
  std::vector<std::filesystem::path> detections;
  std::vector<int> sequences;  // With none, all that have labels.
  float min_score = 3;         // About where PointRCNN is run: AB3DMOT takes 2.7 to 3.6, by class.
  bool tracker = true;
};

enum class SensorKind : std::uint8_t { kLidar, kRadar, kCamera };

// One make of sensor. Grade 0 is the best that a production tracker may be taken to be, and 1 is a research
// detector.
struct SensorSpec {
  std::string make;                    // Empty for the default make.
  float share = 0;                     // Of the vehicles, for a make that is not the scenario's first.
  std::optional<std::uint64_t> seed;   // Draws the families, in place of the scenario's.
  std::optional<DetectorLogSpec> log;  // Its misses, ghosts and errors replace the families' own.
  float positioning = 1;               // A factor on the errors of a vehicle's own position and heading.
  float errors = 1;                    // A factor on every error of the families. Zero is an exact sensor.
  float ghost_length = 1;              // A factor on how long ghosts last. As many begin.
  SensorKind kind = SensorKind::kLidar;
  float rate_hz = 10;
  bool thinned = false;
  float canyon_error_m = 0;  // Of its position, on each axis, where satellites' signals bounce most.
  float best_grade = 0;
  float worst_grade = 0;
  int families = 6;
  float narrow_share = 0.1F;      // Of vehicles, which look only ahead.
  float nearest_40_share = 0.1F;  // Of vehicles, which cut their range to the nearest 40 objects.
  float grouped_share = 0.05F;    // Of vehicles, which are enrolled in one of a few fleets.
};

// Shares of the senders of every make.
struct SendersSpec {
  float thinned_share = 0;
  float slow_share = 0;       // They send at 1 to 5 Hz.
  int survey_every = 1;       // Steps. What hides what is most of a report's cost, and stands for so many.
  float candid_share = 0.5F;  // They lower their range in fog and rain, and raise their sigma in a canyon.
};

enum class WeatherKind : std::uint8_t { kRain, kFog, kFogBanks, kNight, kLowSun };
inline constexpr std::array<std::string_view, 5> kWeatherNames{"rain", "fog", "fog_banks", "night",
                                                               "low_sun"};

struct WeatherSpec {
  WeatherKind kind = WeatherKind::kRain;
  float start_s = 0;
  float duration_s = 1e6;
  float onset_s = 10;  // It takes as long to lift.
  float reach_m = 30;  // At which it hides a car from the sensors that it troubles.
};

// Fixed sensors on the pavement.
struct RoadsideSpec {
  struct Site {
    LatLon place;
    std::optional<float> height_m;
  };

  int count = 0;             // At random places.
  int at_each_junction = 0;  // On its corners.
  std::vector<Site> sites;
  float height_m = 6;
  bool every_make = false;  // In the vehicles' shares. Otherwise all are of the first.
};

// Those with no sensors that send their own position. Shares are of the bodies that are not connected.
struct AnnouncersSpec {
  float vehicle_share = 0;  // Of moving motor vehicles.
  float parked_share = 0;
  float people_share = 0;        // Of pedestrians and cyclists, by their phones.
  float vehicle_error_m = 0.8F;  // On each axis, for the middle sender.
  float phone_error_m = 3;
  float rate_hz = 0;  // Zero follows ETSI's rules for CAMs.
  int ghosts = 0;     // More of them, that are not there at all.
};

struct RadioSpec {
  float loss_share = 0;
  float delay_s = 0;  // The median. Its tail is long enough to reorder reports.
};

enum class Excuse : std::uint8_t {
  kNone,
  kRange,
  kFieldOfView,
  kInventedOccluder,
  kEnlargedOccluder,
  kSigma,
  kConfidence,
  kFalseTime,
  kFlood,
  kLostPosition,
};

// What must hold for a lie to begin.
enum class Cue : std::uint8_t { kAny, kTurnLane, kFirstSight, kBoundary, kConnectedTarget, kRoadside };

enum class Cast : std::uint8_t { kAnyone, kHotSpot, kWeavers };

// A second car, far away, that reports honestly under the liar's identity.
enum class Twin : std::uint8_t { kNone, kAfterSilence, kAlongside };

struct LiarSpec {
  std::string name;
  int count = 1;  // In each district.
  Cast cast = Cast::kAnyone;
  LieKind lie = LieKind::kHidden;
  ObjectClass target = ObjectClass::kTruck;
  float within_m = 40;
  float room_m = 2.5F;    // Between a phantom and everything real.
  bool anywhere = false;  // A phantom stands at any place in view, and not just ahead.
  Cue cue = Cue::kAny;
  bool waits = true;  // For two honest witnesses to see its target.

  float start_s = 5;  // Each liar starts to look for a target at a time drawn from start_s + [0, spread_s).
  float spread_s = 0;
  float duration_s = 15;
  float every_s = 0;  // Above zero, it starts to look for another target this long after each lie began.
  float on_s = 0.1F;  // It lies for on_s, tells the truth for off_s, and so on.
  float off_s = 0;
  float hop_s = 0;  // Above zero, it takes a new target this often.

  float shift_m = 3;    // For a moved object or a false position.
  float drift_mps = 0;  // Above zero, the shift grows at this rate.
  float speed_mps = 8;  // Added to an object's velocity, for a false one.
  float scale = 2;      // For a resized object.
  ObjectClass as = ObjectClass::kPedestrian;
  bool new_ids = false;  // Renumbers its tracks in every report.
  Excuse excuse = Excuse::kNone;

  int accomplices = 0;     // Nearby vehicles that tell the same lie.
  int clones = 0;          // More identities on the liar's own spot.
  bool one_group = false;  // All of them are enrolled in one group.
  float silence_s = 0;     // After the lie.
  Twin twin = Twin::kNone;
};

struct Scenario {
  std::uint64_t seed = 1;
  double duration_s = 60;
  GridSpec grid;
  TrafficSpec traffic;
  std::optional<HotSpotSpec> hot_spot;
  std::optional<YardSpec> yard;
  std::optional<TraceSpec> trace;
  SensorSpec sensors;  // Of every vehicle that `makes` leave.
  std::vector<SensorSpec> makes;
  SendersSpec senders;
  std::vector<WeatherSpec> weather;
  RoadsideSpec roadside;
  AnnouncersSpec announcers;
  RadioSpec radio;
  std::vector<LiarSpec> liars;

  bool draws_regions() const { return has_gates() || grid.region_m > 0; }
  bool has_gates() const { return hot_spot && hot_spot->connected > 0; }
};

// Each override is a line of TOML such as "sensors.worst_grade = 1". Throws Error, naming the file, the line
// and the cause.
Scenario load_scenario(const std::filesystem::path& file, const std::vector<std::string>& overrides = {});

}  // namespace harborline::sim
