#include "admin/vouching.h"
#include "base/counted.h"
#include "base/progress.h"
#include "cli/command.h"
#include "cli/operator_options.h"
#include "console/lookout.h"

namespace harborline::cli {
namespace {

using console::Lookout;

// Longer finds fainter faults.
constexpr Duration kToFindFaults = 25s;
// Longer tells a lasting loss of weight better from a handoff.
constexpr Duration kToFindWeights = 2s;

struct Arguments : OperatorOptions {
  console::FlagFilter filter;
  std::string region;
  bool only_weight = false;
  Duration watch = Duration::min();
};

int list(const Arguments& arguments) {
  console::Desk desk = arguments.desk();
  desk.client().require_any_node();
  arguments.filter.require_known(desk);
  std::vector<RegionId> regions;
  if (!arguments.region.empty()) regions.push_back(admin::region_named(desk.city(), arguments.region));
  const bool examines = !arguments.only_weight && desk.is_reviewer();
  if (!examines && !arguments.only_weight)
    fmt::print(stderr, "harborline: a viewer may not read reports, so no faults are sought\n");
  const Duration watch = arguments.watch >= 0s ? arguments.watch : examines ? kToFindFaults : kToFindWeights;

  Lookout lookout(cluster::Directory(arguments.directory), desk,
                  examines ? Lookout::Reports::kExamined : Lookout::Reports::kLeft, regions);
  const Instant began = read_clocks().mono;
  const auto watched = [&] { return read_clocks().mono - began; };
  for (Progress progress;;) {
    const bool is_whole = lookout.look_up() == 0 && lookout.silent_regions().empty();
    if (watched() >= watch + (is_whole ? 0s : arguments.timeout)) break;
    progress.show_share("watching the traffic", watched() / 1ms, watch / 1ms);
    std::this_thread::sleep_for(100ms);
  }
  desk.client().require_accepted();
  const console::Json answer = lookout.list(arguments.filter);
  const std::uint64_t unexamined = answer["unexamined_reports"];
  if (unexamined > 0)
    fmt::print(stderr, "harborline: {} came too fast to be examined. Try one --region at a time\n",
               counted(unexamined, "report"));
  const std::uint64_t unchecked = answer["unchecked_vehicles"];
  if (unchecked > 0)
    fmt::print(stderr,
               "harborline: {} that stopped after a flag could not be looked up. Try a longer --timeout\n",
               counted(unchecked, "vehicle"));
  return std::max(arguments.print(answer, console::vehicles_table), unexamined + unchecked > 0 ? 1 : 0);
}

Action declare(CLI::App& app) {
  auto arguments = std::make_shared<Arguments>();
  arguments->add_to(app);
  app.add_flag("--without-weight", arguments->only_weight,
               "Only those with no weight. It seeks no faults, and is quick");
  add_seconds(app, "--seconds", arguments->watch,
              "Watch for this long (default: 25, or 2 if it seeks no faults)");
  app.add_option("--make", arguments->filter.fields["make"], "Only vehicles of this make");
  app.add_option("--group", arguments->filter.fields["group"], "Only vehicles of this group");
  app.add_option("--region", arguments->region, "Only those in or near this region");
  return [arguments] { return list(*arguments); };
}

const Command kVehicles("vehicles", "List the vehicles that have no weight or a likely fault", declare);

}  // namespace
}  // namespace harborline::cli
