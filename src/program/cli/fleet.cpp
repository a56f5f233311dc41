#include "base/file.h"
#include "base/whole_output.h"
#include "check/verdict.h"
#include "cli/client_options.h"
#include "cli/cluster_options.h"
#include "cli/command.h"
#include "cli/scenario_options.h"
#include "fleet/live_run.h"

namespace harborline::cli {
namespace {

struct Arguments {
  ScenarioOptions scenario;
  fleet::Options run;
  std::filesystem::path summary;
  std::filesystem::path effort;
};

int run(const Arguments& arguments) {
  const bool whole = arguments.run.world.shard.count == 1;
  if (!whole && (!arguments.run.start || arguments.summary.empty())) {
    throw Error("a shard needs --start, the same for all, and --summary, for `check --summaries` to merge");
  }
  const auto& [udp, brokers] = arguments.run.destinations;
  if (!arguments.run.kit.empty() && udp.empty() && brokers.empty())
    throw Error("--kit needs --udp or --mqtt");
  const Paths outputs{arguments.run.log, arguments.summary, arguments.effort};
  require_apart(cluster::Directory(arguments.run.directory).own_files(), outputs);
  const fleet::Outcome outcome = fleet::run(arguments.scenario.load(outputs), arguments.run);
  fmt::print(stderr, "{}\n", describe(outcome.effort));
  if (!arguments.summary.empty()) check::write_summary(arguments.summary, outcome.summary);
  if (!arguments.effort.empty()) {
    write_whole_output(arguments.effort, json_of(outcome.effort).dump() + "\n");
  }
  if (!whole) return 0;
  if (!arguments.run.kit.empty() && outcome.summary.load.pairs == 0)
    throw Error(
        "no vehicle was judged: a gateway must be running, with the kit's senders added and its pseudonyms "
        "bound");
  fmt::print(arguments.run.log == "-" ? stderr : stdout, "{}", check::verdict_text(outcome.summary));
  return check::breaches_in(outcome.summary).any() || !outcome.whole_log ? 1 : 0;
}

void add_standard_options(CLI::App& app, fleet::Options& options) {
  CLI::Option* kit =
      app.add_option("--kit", options.kit,
                     "Send standard messages, as the kit that `simulate` wrote in this folder says")
          ->excludes("--radio-loss", "--radio-round-trip-ms");
  const auto add = [&](const char* name, std::vector<HostPort>& list, std::uint16_t default_port,
                       const char* help) {
    const auto parse = [&list, default_port](const std::vector<std::string>& texts) {
      for (const std::string& text : texts) {
        const cluster::Node parts = admin::node_at("destination", text, 0, default_port);
        list.push_back({parts.host, parts.endpoint.port});
      }
    };
    app.add_option_function<std::vector<std::string>>(name, parse, help)->type_name("HOST:PORT")->needs(kit);
  };
  add("--udp", options.destinations.udp, 7500, "To each of these gateways");
  add("--mqtt", options.destinations.brokers, 1883, "To each of these brokers, on the topic v2x/VEHICLE");
}

Action declare(CLI::App& app) {
  auto arguments = std::make_shared<Arguments>();
  fleet::Options& options = arguments->run;
  add_directory(app, options.directory);
  arguments->scenario.declare(app);
  add_shard(app, options.world.shard);
  app.add_option_function<double>(
         "--start", [&options](double unix_s) { options.start = from_unix_seconds(unix_s); },
         "When the first report leaves, in Unix seconds (default: once ready)")
      ->check(CLI::Range(0.0, 1e10));
  add_seconds(app, "--warm-up", options.warm_up, "Leave the first seconds out of the latency");
  add_seconds(app, "--ahead", options.ahead,
              "Make so much of the run before it starts, in 700 bytes a report");
  app.add_option("--name-prefix", options.world.name_prefix, "Another prefix gives vehicles with no record")
      ->capture_default_str();
  app.add_option("--summary", arguments->summary, "Where to write the scores, for `check --summaries`");
  app.add_option("--effort", arguments->effort, "Where to write the fleet's own traffic, CPU and lateness");
  app.add_option("--out", options.log, "Where to write the whole log, on the time line that `simulate` uses");
  app.add_option("--sensor-threads", options.world.threads, "Threads that make the reports")
      ->check(CLI::Range(1, 256))
      ->default_val(2);
  add_client_options(app, options.clients);
  add_standard_options(app, options);
  app.add_flag("--own-nodes-only", options.own_nodes_only,
               "In a huge cluster: read the feed only from the nodes preferred for this shard's regions");
  app.add_flag("!--wrong-clocks", options.clocks_right,
               "Some node's time of day is wrong: don't compare scenes' times");
  return [arguments] { return run(*arguments); };
}

const Command kFleet("fleet", "Drive a running cluster with a scenario's vehicles, and score it", declare);

}  // namespace
}  // namespace harborline::cli
