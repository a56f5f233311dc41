#include "calibrate/calibrate.h"

#include "base/file.h"
#include "city/city_file.h"
#include "cli/command.h"
#include "trust/sensor_model_file.h"

namespace harborline::cli {
namespace {

Action declare(CLI::App& app) {
  auto paths = std::make_shared<std::array<std::string, 3>>();
  auto& [city, reports, out] = *paths;
  app.add_option("--city", city, "The city, as GeoJSON")->required();
  app.add_option("--reports", reports, "A recording of the fleet in ordinary traffic, as JSON Lines")
      ->required();
  app.add_option("--out", out, "Where to write the sensor model, as JSON")->required();
  return [paths] {
    const auto& [city_path, reports_path, out_path] = *paths;
    const trust::SensorModel model = calibrate::calibrate_file(read_city(city_path), reports_path);
    OutputFile file(out_path);
    file.write(trust::to_json(model));
    file.flush();
    return 0;
  };
}

const Command kCalibrate{"calibrate", "Fit the model of how honest sensors err to a recording", declare};

}  // namespace
}  // namespace harborline::cli
