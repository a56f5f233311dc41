#include "base/file.h"
#include "city/city_file.h"
#include "cli/arrivals_option.h"
#include "cli/command.h"
#include "judge/sensor_model_file.h"
#include "replay/replay_file.h"

namespace harborline::cli {
namespace {

Action declare(CLI::App& app) {
  struct Options {
    std::string city, reports, out, sensor_model;
    std::optional<double> term_s;
    bool ground = false;
    records::Arrivals arrivals = records::Arrivals::kUsed;
  };
  auto options = std::make_shared<Options>();
  app.add_option("--city", options->city, "The city, as GeoJSON")->required();
  app.add_option("--reports", options->reports, "The recording, as JSON Lines")->required();
  app.add_option("--out", options->out, "Where to write the log")->required();
  app.add_option("--sensor-model", options->sensor_model,
                 "A model from `calibrate`, in place of the default");
  app.add_option("--take-over-every", options->term_s,
                 "Seconds after which each region gets a new leader, which has only what was committed")
      ->check(CLI::Range(0.1, 1e6));
  app.add_flag("--ground", options->ground, "Give each scene its clear and unseen ground");
  add_arrivals_option(app, options->arrivals);
  return [options] {
    require_apart({options->city, options->reports, options->sensor_model}, {options->out});
    const auto model = options->sensor_model.empty() ? judge::SensorModel{}
                                                     : judge::read_sensor_model(options->sensor_model);
    replay::replay_file(read_city(options->city), model, options->reports, options->arrivals, options->out,
                        options->term_s ? replay::Term(from_seconds(*options->term_s)) : std::nullopt,
                        options->ground);
    return 0;
  };
}

const Command kReplay{"replay", "Run a recording through fusion, trust and handoff, in one process", declare};

}  // namespace
}  // namespace harborline::cli
