#include <fmt/format.h>

#include "cli/command.h"
#include "cli/scenario_options.h"
#include "sim/recording.h"
#include "stations/speakers.h"

namespace harborline::cli {
namespace {

struct Options {
  ScenarioOptions scenario;
  sim::RecordingFiles files;
  bool light = false;
  sim::WorldOptions world{.threads = 2};
  std::filesystem::path kit_folder;
  stations::KitOptions kit;
  std::filesystem::path messages;
};

int run(Options& options) {
  const auto& [city, reports, truth] = options.files;
  const sim::Scenario scenario = options.scenario.load({city, reports, truth, options.messages});
  std::unique_ptr<stations::Speakers> speakers;
  if (!options.kit_folder.empty()) {
    sim::World whole(
        scenario,
        {.true_objects = false, .threads = options.world.threads, .name_prefix = options.world.name_prefix});
    speakers =
        std::make_unique<stations::Speakers>(stations::make_kit(whole, options.kit, options.kit_folder));
  }
  options.world.true_objects = !options.light && !truth.empty();
  sim::World world(scenario, options.world);
  const auto capture = options.messages.empty() ? nullptr : std::make_unique<OutputFile>(options.messages);
  const std::function<void(sim::Step&)> speak = [&](sim::Step& step) {
    speakers->thin(step, world.city().plane());
    if (!capture) return;
    for (const RecordedReport& recorded : step.reports) {
      for (const Bytes& message : speakers->messages_of(recorded, recorded.arrives - options.world.start))
        capture->write(fmt::format("{{\"arrives\":{:.6f},\"hex\":\"{:02x}\"}}\n",
                                   unix_seconds(recorded.arrives), fmt::join(message, "")));
    }
  };
  const bool speaks = speakers && (capture || !reports.empty() || !truth.empty());
  fmt::print(stderr, "{}\n", sim::record(world, options.files, speaks ? speak : nullptr));
  if (capture) capture->flush();
  return 0;
}

void add_kit_options(CLI::App& app, stations::KitOptions& kit, CLI::Option* folder) {
  std::map<std::string, v2x::Format> formats;
  for (std::size_t index = 0; index < v2x::kFormatNames.size(); ++index)
    formats.emplace(v2x::kFormatNames[index], static_cast<v2x::Format>(index));
  using enum stations::Wrapping;
  const std::map<std::string, stations::Wrapping> wrappings{
      {"bare", kBare}, {"geonet", kGeonet}, {"signed", kSigned}};
  const auto set_formats = [&kit, formats](const std::vector<std::string>& names) {
    kit.formats.clear();
    for (const std::string& name : names) kit.formats.push_back(formats.at(name));
  };
  app.add_option_function<std::vector<std::string>>(
         "--formats", set_formats, "Dealt to the kit's vehicles in turn (default: cpm-cdd241)")
      ->delimiter(',')
      ->check(CLI::IsMember(formats))
      ->needs(folder);
  app.add_option_function<std::string>(
         "--wrapping", [&kit, wrappings](const std::string& name) { kit.wrapping = wrappings.at(name); },
         "Of CPMs and SDSMs (default: signed)")
      ->check(CLI::IsMember(wrappings))
      ->needs(folder);
  app.add_option_function<double>(
         "--pseudonym-life", [&kit](double span_s) { kit.pseudonym_life = from_seconds(span_s); },
         "Seconds between changes of station id and certificate (default: 300)")
      ->check(CLI::Range(0.1, 86400.0))
      ->needs(folder);
}

Action declare(CLI::App& app) {
  auto options = std::make_shared<Options>();
  options->scenario.declare(app);
  CLI::App* outputs = app.add_option_group("Outputs");
  outputs->add_option("--city", options->files.city, "Where to write the city, as GeoJSON");
  outputs->add_option("--reports", options->files.reports, "Where to write the recording");
  outputs->add_option("--truth", options->files.truth, "Where to write the ground truth");
  CLI::Option* kit =
      outputs->add_option("--kit", options->kit_folder,
                          "The folder for what this fleet needs in order to send standard messages");
  outputs->add_option("--messages", options->messages, "Where to write those, for `convert`")->needs(kit);
  outputs->require_option(1, 0);
  add_kit_options(app, options->kit, kit);
  app.add_option("--name-prefix", options->world.name_prefix, "Of the vehicles")->capture_default_str();
  app.add_flag("--light", options->light, "Leave the true objects out of the ground truth");
  app.add_option("--threads", options->world.threads, "Threads that make the reports")
      ->check(CLI::Range(1, 256))
      ->capture_default_str();
  add_shard(app, options->world.shard);
  return [options] { return run(*options); };
}

const Command kSimulate("simulate", "Write a scenario's city, recording and ground truth", declare);

}  // namespace
}  // namespace harborline::cli
