#include "sim/scenario.h"

#include "base/wide_text.h"
#include "settings/toml_section.h"
#include "sim/street_plan.h"

namespace harborline::sim {
namespace {

using Path = std::filesystem::path;

constexpr std::size_t kMaxFileBytes = std::size_t{1} << 20;
constexpr int kMaxBases = 8;
constexpr double kMaxVehicles = 50'000;  // Of each kind in one district.
constexpr double kMaxSeconds = 1e6;
constexpr float kMaxDistrictKm = 400;
constexpr float kShortestBlockM = 70;  // Between stop lines: room for the turn lanes.

// In the order of their enums.
constexpr std::array<std::string_view, 10> kExcuses{
    "none",       "range",      "field_of_view", "invented_occluder", "enlarged_occluder", "sigma",
    "confidence", "false_time", "flood",         "lost_position"};
constexpr std::array<std::string_view, 6> kCues{"any",      "turn_lane",        "first_sight",
                                                "boundary", "connected_target", "roadside"};
constexpr std::array<std::string_view, 3> kCasts{"anyone", "hot_spot", "weavers"};
constexpr std::array<std::string_view, 3> kSensorKinds{"lidar", "radar", "camera"};
constexpr std::array<std::string_view, 3> kTwins{"none", "after_silence", "alongside"};

void read_class(TomlSection& section, std::string_view key, ObjectClass& kind) {
  std::array<std::string_view, kObjectClassCount> names;
  for (std::size_t index = 0; index < names.size(); ++index)
    names[index] = name_of(static_cast<ObjectClass>(index));
  section.choice(key, kind, names);
}

void read_grid(TomlSection& section, GridSpec& grid) {
  section.number("lat", grid.origin.lat, -80, 80);
  section.number("lon", grid.origin.lon, -179, 179);
  section.number("columns", grid.columns, 1, 50);
  section.number("rows", grid.rows, 1, 50);
  section.number("spacing_m", grid.spacing_m, 80, 5000);
  section.number("segment_m", grid.segment_m, 40, 5000);
  section.number("region_m", grid.region_m, 40, 5000);
  section.number("lanes", grid.lanes, 2, 4);
  section.number("speed_limit_mps", grid.speed_limit_mps, 3, 20);
  section.number("built_share", grid.built_share, 0, 1);
  section.flag("whole_junctions", grid.whole_junctions);
  section.number("districts", grid.districts, 1, 100);
  const float shortest_m = 2 * CrossSection{grid.lanes}.frontage_m() + kShortestBlockM;
  section.require(
      grid.spacing_m >= shortest_m,
      fmt::format("with {} lanes, spacing_m must be at least {:.0f}", grid.lanes, std::ceil(shortest_m)));
  section.require(static_cast<float>(2 * grid.columns * grid.rows) * grid.spacing_m <= kMaxDistrictKm * 1000,
                  fmt::format("a district may have {} km of streets: use more districts", kMaxDistrictKm));
}

void read_traffic(TomlSection& section, TrafficSpec& traffic) {
  section.number("connected", traffic.connected, 0, kMaxVehicles);
  section.number("unconnected", traffic.unconnected, 0, kMaxVehicles);
  section.number("weavers", traffic.weavers, 0, 1000);
  section.number("truck_share", traffic.truck_share, 0, 1);
  section.number("main_roads", traffic.main_roads, 1, 4);
  section.number("parked_per_km", traffic.parked_per_km, 0, 300);
  section.number("pedestrians_per_km", traffic.pedestrians_per_km, 0, 1000);
  section.number("cyclists_per_km", traffic.cyclists_per_km, 0, 300);
}

void read_hot_spot(TomlSection& section, Scenario& scenario) {
  HotSpotSpec hot = scenario.hot_spot.value_or(HotSpotSpec{});
  section.number("radius_m", hot.radius_m, 10, 5000);
  section.number("connected", hot.connected, 0, kMaxVehicles);
  section.number("unconnected", hot.unconnected, 0, kMaxVehicles);
  section.number("pedestrians", hot.pedestrians, 0, 5000);
  scenario.hot_spot = hot;
}

void read_yard(TomlSection& section, Scenario& scenario) {
  YardSpec yard = scenario.yard.value_or(YardSpec{});
  section.number("length_m", yard.length_m, 50, 1000);
  section.number("width_m", yard.width_m, 10, 1000);
  section.number("connected", yard.connected, 0, kMaxVehicles);
  section.number("unconnected", yard.unconnected, 0, kMaxVehicles);
  section.number("pedestrians", yard.pedestrians, 0, 5000);
  section.number("truck_share", yard.truck_share, 0, 1);
  scenario.yard = yard;
}

void read_trace(TomlSection& section, const Path& folder, Scenario& scenario) {
  TraceSpec trace = scenario.trace.value_or(TraceSpec{});
  for (const std::string& file : section.texts("city")) trace.city = folder / file;
  for (const std::string& file : section.texts("floating_cars")) trace.floating_cars = folder / file;
  for (const std::string& file : section.texts("vehicle_types")) trace.vehicle_types.push_back(folder / file);
  section.number("connected_share", trace.connected_share, 0, 1);
  section.number("truck_share", trace.truck_share, 0, 1);
  scenario.trace = trace;
}

void read_log(TomlSection& section, const Path& folder, SensorSpec& sensors) {
  DetectorLogSpec log = sensors.log.value_or(DetectorLogSpec{});
  for (const std::string& name : section.texts("labels")) log.labels = folder / name;
  const std::vector<std::string> detections = section.texts("detections");
  if (!detections.empty()) log.detections.clear();
  for (const std::string& name : detections) log.detections.push_back(folder / name);
  section.numbers("sequences", log.sequences, 0, 9999);
  section.number("min_score", log.min_score, -1e6, 1e6);
  section.flag("tracker", log.tracker);
  section.require(!log.labels.empty() && !log.detections.empty(), "a log needs both labels and detections");
  sensors.log = log;
}

void read_sensors(TomlSection& section, const Path& folder, SensorSpec& sensors) {
  section.text("make", sensors.make);
  double seed = -1;
  section.number("seed", seed, 0, 1e15);
  if (seed >= 0) sensors.seed = static_cast<std::uint64_t>(seed);
  section.table("log", [&](TomlSection& log) { read_log(log, folder, sensors); });
  section.number("positioning", sensors.positioning, 0.01, 10);
  section.number("errors", sensors.errors, 0, 10);
  section.number("ghost_length", sensors.ghost_length, 0.1, 20);
  section.number("canyon_error_m", sensors.canyon_error_m, 0, 50);
  section.choice("kind", sensors.kind, kSensorKinds);
  section.number("rate_hz", sensors.rate_hz, 1, 10);
  section.flag("thinned", sensors.thinned);
  section.number("best_grade", sensors.best_grade, 0, 1);
  section.number("worst_grade", sensors.worst_grade, 0, 1);
  section.number("families", sensors.families, 1, 100);
  section.number("narrow_share", sensors.narrow_share, 0, 1);
  section.number("nearest_40_share", sensors.nearest_40_share, 0, 1);
  section.number("grouped_share", sensors.grouped_share, 0, 1);
  sensors.worst_grade = std::max(sensors.worst_grade, sensors.best_grade);
}

SensorSpec read_make(TomlSection& section, const Path& folder) {
  SensorSpec make;
  section.number("share", make.share, 0, 1);
  read_sensors(section, folder, make);
  section.require(make.share > 0, "each of the makes needs a share of the vehicles");
  return make;
}

WeatherSpec read_weather(TomlSection& section) {
  WeatherSpec spell;
  section.choice("kind", spell.kind, kWeatherNames);
  section.number("start_s", spell.start_s, 0, kMaxSeconds);
  section.number("duration_s", spell.duration_s, 0.1, kMaxSeconds);
  section.number("onset_s", spell.onset_s, 0.1, kMaxSeconds);
  section.number("reach_m", spell.reach_m, 5, 1000);
  return spell;
}

RoadsideSpec::Site read_site(TomlSection& section) {
  RoadsideSpec::Site site{{NAN, NAN}};
  section.number("lat", site.place.lat, -90, 90);
  section.number("lon", site.place.lon, -180, 180);
  section.demand("lat", !std::isnan(site.place.lat));
  if (!std::isnan(site.place.lat)) section.demand("lon", !std::isnan(site.place.lon));
  float height_m = 0;
  section.number("height_m", height_m, 1, 30);
  if (height_m > 0) site.height_m = height_m;
  return site;
}

void read_roadside(TomlSection& section, RoadsideSpec& roadside) {
  section.number("count", roadside.count, 0, 5000);
  section.number("at_each_junction", roadside.at_each_junction, 0, 4);
  section.flag("every_make", roadside.every_make);
  section.number("height_m", roadside.height_m, 1, 30);
  std::vector<RoadsideSpec::Site> sites;
  if (section.tables("sites", [&](TomlSection& site) { sites.push_back(read_site(site)); }))
    roadside.sites = std::move(sites);
}

void read_announcers(TomlSection& section, AnnouncersSpec& announcers) {
  section.number("vehicle_share", announcers.vehicle_share, 0, 1);
  section.number("parked_share", announcers.parked_share, 0, 1);
  section.number("people_share", announcers.people_share, 0, 1);
  section.number("vehicle_error_m", announcers.vehicle_error_m, 0, 20);
  section.number("phone_error_m", announcers.phone_error_m, 0, 20);
  section.number("rate_hz", announcers.rate_hz, 0, 10);
  section.number("ghosts", announcers.ghosts, 0, 1000);
}

LiarSpec read_liars(TomlSection& section) {
  LiarSpec liar;
  section.choice("lie", liar.lie, kLieKindNames);
  liar.target = liar.lie == LieKind::kHidden    ? ObjectClass::kTruck
                : liar.lie == LieKind::kPhantom ? ObjectClass::kPedestrian
                                                : ObjectClass::kCar;
  read_class(section, "target", liar.target);
  liar.name = fmt::format("{}-{}", name_of(liar.lie), name_of(liar.target));
  section.text("name", liar.name);
  section.number("count", liar.count, 0, kMaxVehicles);
  section.choice("cast", liar.cast, kCasts);
  section.number("within_m", liar.within_m, 10, 50);
  section.number("room_m", liar.room_m, 0, 10);
  section.flag("anywhere", liar.anywhere);
  section.choice("cue", liar.cue, kCues);
  section.flag("waits", liar.waits);
  section.number("start_s", liar.start_s, 0, kMaxSeconds);
  section.number("spread_s", liar.spread_s, 0, kMaxSeconds);
  section.number("duration_s", liar.duration_s, 0.1, kMaxSeconds);
  section.number("every_s", liar.every_s, 0, kMaxSeconds);
  section.number("on_s", liar.on_s, 0.1, kMaxSeconds);
  section.number("off_s", liar.off_s, 0, kMaxSeconds);
  section.number("hop_s", liar.hop_s, 0, kMaxSeconds);
  section.number("shift_m", liar.shift_m, 0, 400);
  section.number("drift_mps", liar.drift_mps, 0, 100);
  section.number("speed_mps", liar.speed_mps, 0, 100);
  section.number("scale", liar.scale, 0.05, 4);
  read_class(section, "as", liar.as);
  section.flag("new_ids", liar.new_ids);
  section.choice("excuse", liar.excuse, kExcuses);
  section.number("accomplices", liar.accomplices, 0, 100);
  section.number("clones", liar.clones, 0, 100);
  section.flag("one_group", liar.one_group);
  section.number("silence_s", liar.silence_s, 0, kMaxSeconds);
  section.choice("twin", liar.twin, kTwins);
  return liar;
}

void read_file(const Path& file, int bases_left, Scenario& scenario);

// Reads on top of what `scenario` has. Liars, if it names any, replace the earlier ones.
void read_document(const toml::table& document, const Path& folder, int bases_left, Scenario& scenario) {
  TomlSection::read_all(document, [&](TomlSection& top) {
    for (const std::string& base : top.texts("base")) {
      top.require(bases_left > 0, "base is nested too deeply, or leads back to this file");
      read_file(folder / base, bases_left - 1, scenario);
    }
    top.number("seed", scenario.seed, 0, 1e15);
    top.number("duration_s", scenario.duration_s, 0.1, kMaxSeconds);
    top.table("city", [&](TomlSection& section) { read_grid(section, scenario.grid); });
    top.table("traffic", [&](TomlSection& section) { read_traffic(section, scenario.traffic); });
    top.table("hot_spot", [&](TomlSection& section) { read_hot_spot(section, scenario); });
    top.table("yard", [&](TomlSection& section) { read_yard(section, scenario); });
    top.table("trace", [&](TomlSection& section) { read_trace(section, folder, scenario); });
    top.table("sensors", [&](TomlSection& section) { read_sensors(section, folder, scenario.sensors); });
    std::vector<SensorSpec> makes;
    if (top.tables("makes", [&](TomlSection& section) { makes.push_back(read_make(section, folder)); }))
      scenario.makes = std::move(makes);
    top.table("senders", [&](TomlSection& section) {
      section.number("thinned_share", scenario.senders.thinned_share, 0, 1);
      section.number("slow_share", scenario.senders.slow_share, 0, 1);
      section.number("survey_every", scenario.senders.survey_every, 1, 5);
      section.number("candid_share", scenario.senders.candid_share, 0, 1);
    });
    std::vector<WeatherSpec> weather;
    if (top.tables("weather", [&](TomlSection& section) { weather.push_back(read_weather(section)); }))
      scenario.weather = std::move(weather);
    top.table("roadside", [&](TomlSection& section) { read_roadside(section, scenario.roadside); });
    top.table("announcers", [&](TomlSection& section) { read_announcers(section, scenario.announcers); });
    top.table("radio", [&](TomlSection& section) {
      section.number("loss_share", scenario.radio.loss_share, 0, 0.5);
      section.number("delay_s", scenario.radio.delay_s, 0, 1);
    });
    std::vector<LiarSpec> liars;
    if (top.tables("liars", [&](TomlSection& section) { liars.push_back(read_liars(section)); })) {
      scenario.liars = std::move(liars);
    }
  });
}

void read_file(const Path& file, int bases_left, Scenario& scenario) {
  InputFile input(file);
  const toml::table document = parse_toml(read_text(input, kMaxFileBytes), input.name());
  if (document.empty()) throw Error("{}: the scenario is empty", input.name());
  read_document(document, file.parent_path(), bases_left, scenario);
}

// What no one table can tell, since each may come from another file.
std::optional<std::string_view> fault_in(const Scenario& scenario) {
  if (scenario.trace) {
    if (scenario.trace->city.empty() || scenario.trace->floating_cars.empty()) {
      return "a trace needs both city and floating_cars";
    }
    if (scenario.grid.districts > 1) return "a trace is one district";
    if (scenario.roadside.at_each_junction > 0)
      return "a trace's junctions are not known: give roadside.sites";
  }
  if (!scenario.roadside.sites.empty() && scenario.grid.districts > 1)
    return "roadside.sites need a city of one district";
  if (scenario.yard && (scenario.trace || scenario.grid.districts > 1))
    return "a yard needs a generated city of one district";
  float shares = 0;
  for (const SensorSpec& make : scenario.makes) shares += make.share;
  if (shares > 1.001F) return "the shares of the makes add up to more than 1";
  const HotSpotSpec hot = scenario.hot_spot.value_or(HotSpotSpec{});
  if (hot.connected > scenario.traffic.connected || hot.unconnected > scenario.traffic.unconnected) {
    return "the hot spot has more vehicles than the traffic that they are part of";
  }
  if (hot.connected > 0 && (hot.radius_m < 90 || hot.radius_m > scenario.grid.spacing_m / 2 - 80)) {
    return "to hold vehicles, the hot spot's radius_m must be from 90 to half the city's spacing_m less 80";
  }
  return std::nullopt;
}

}  // namespace

Scenario load_scenario(const Path& file, const std::vector<std::string>& overrides) {
  Scenario scenario;
  read_file(file, kMaxBases, scenario);
  for (const std::string& line : overrides)
    read_document(parse_toml(line, fmt::format("\"{}\"", line)), {}, kMaxBases, scenario);
  if (const auto fault = fault_in(scenario)) throw Error("{}: {}", file.string(), *fault);
  return scenario;
}

}  // namespace harborline::sim
