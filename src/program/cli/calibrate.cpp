#include "base/error.h"
#include "base/file.h"
#include "base/names.h"
#include "base/whole_output.h"
#include "calibrate/calibrate_file.h"
#include "calibrate/summary.h"
#include "city/city_file.h"
#include "cli/arrivals_option.h"
#include "cli/command.h"
#include "judge/sensor_model_file.h"

namespace harborline::cli {
namespace {

struct Arguments {
  std::string city;
  std::string reports;
  std::string out;
  std::string keep;
  records::Arrivals arrivals = records::Arrivals::kUsed;
  bool force = false;
};

Action declare(CLI::App& app) {
  auto arguments = std::make_shared<Arguments>();
  app.add_option("--city", arguments->city, "The city, as GeoJSON")->required();
  app.add_option("--reports", arguments->reports,
                 "A recording of the fleet in ordinary traffic, as JSON Lines")
      ->required();
  app.add_option("--out", arguments->out, "Where to write the sensor model, as JSON")->required();
  app.add_option("--keep", arguments->keep, "A sensor model, whose other makes are kept in the new one");
  app.add_flag("--force", arguments->force,
               "Write the model even if it can catch nothing for some make, or is unproven and replaces one "
               "that passed");
  add_arrivals_option(app, arguments->arrivals);
  return [arguments] {
    // The model that --keep names may be brought up to date in place.
    require_apart({arguments->city, arguments->reports}, {arguments->out});
    require_writable(arguments->out);
    judge::SensorModel model =
        arguments->keep.empty() ? judge::SensorModel{} : judge::read_sensor_model(arguments->keep);
    const auto [calibration, findings] =
        calibrate::calibrate_file(read_city(arguments->city), arguments->reports, arguments->arrivals);
    fmt::print(stderr, "{}", calibrate::summary_of(calibration, findings));
    if (const auto makes = calibrate::toothless_makes(calibration); !makes.empty() && !arguments->force) {
      throw Error(
          "no model was written: it would catch no hidden truck, phantom pedestrian or moved car for {}. Run "
          "`harborline diagnose` on the recording, or give --force",
          fmt::join(makes, ", "));
    }
    for (const auto& [id, make] : calibration.model.makes) {
      const std::string name = folded(make.name);
      const auto is_its = [&](const auto& kept) { return folded(kept.second.name) == name; };
      const auto kept = std::ranges::find_if(model.makes, is_its);
      if (kept != model.makes.end() && kept->second.has_passed && !arguments->force &&
          findings.at(id).safety() == calibrate::Findings::kNotShown) {
        fmt::print(stderr,
                   "{} keeps its earlier model, which passed, since this recording shows too little. --force "
                   "replaces it.\n",
                   calibrate::label_of(make.name));
        continue;
      }
      std::erase_if(model.makes, is_its);
      model.put(make);
    }
    write_whole_output(arguments->out, judge::to_json(model));
    return 0;
  };
}

const Command kCalibrate{"calibrate", "Fit each make's model of honest errors to a recording", declare};

}  // namespace
}  // namespace harborline::cli
