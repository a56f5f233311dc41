#include "admin/erasure.h"
#include "cli/command.h"
#include "cli/outcome.h"

namespace harborline::cli {
namespace {

struct Options {
  std::filesystem::path directory;
  std::vector<std::string> names;
  Duration timeout = 30s;
  bool force = false;
  Outcome outcome;
};

int run(Options& options) {
  const cluster::Directory directory(options.directory);
  link::OperatorClient(directory).require_allowed(host::ScrubFiles{});
  std::vector<VehicleId> vehicles;
  {
    admin::Publication next(directory);
    next.require_newest();
    const admin::Risk risk = options.force ? admin::Risk::kAccept : admin::Risk::kRefuse;
    for (const std::string& name : options.names)
      std::ranges::copy(admin::erase_name(next, name, risk), std::back_inserter(vehicles));
    options.outcome.published(next.publish());
  }
  const std::vector<std::string> left = admin::erase_places(directory, vehicles, options.timeout);
  options.outcome["left"] = left;
  options.outcome.say(
      left.empty()
          ? "No node has the name or the places. Backups, archives, recordings and exports still may."
          : fmt::format("Some is left. Mend this, and run it again:\n  {}", fmt::join(left, "\n  ")));
  return options.outcome.print(left.empty() ? 0 : 1);
}

Action declare(CLI::App& app) {
  auto options = std::make_shared<Options>();
  add_directory(app, options->directory);
  app.add_option("vehicles", options->names, "Their names")->required();
  add_seconds(app, "--timeout", options->timeout,
              "Give up on a region after this many seconds (default: 30)");
  app.add_flag("--force", options->force, "Even a vehicle that is not on record");
  options->outcome.add_to(app);
  app.footer("Its flags' evidence is destroyed. If a `rekey` admits it again, it still has its open flags.");
  return [options] { return run(*options); };
}

const Command kErase{"erase", "Shut a vehicle out, and take its name and places off every node", declare};

}  // namespace
}  // namespace harborline::cli
