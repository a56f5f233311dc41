#include "admin/erasure.h"
#include "cli/command.h"
#include "cli/outcome.h"
#include "console/lost_flags.h"

namespace harborline::cli {
namespace {

// A home takes about 3 s to find that a dossier is lost.
constexpr Duration kPatience = 6s;

struct Options {
  std::filesystem::path directory;
  std::vector<std::string> names;
  Duration timeout = 30s;
  bool force = false;
  Outcome outcome;
};

// So that a vehicle which returns needs no `dossier --restore`. An erasure does not wait for a silent region,
// since the outcomes that it leaves can still give the flags back.
void put_flags_back(const cluster::Directory& directory, const std::vector<std::string>& names) {
  console::Desk desk(directory, kPatience);
  desk.client().require_allowed(host::ScrubFiles{});
  const console::Ledger ledger = desk.ledger(console::Desk::Wait::kOneRound);
  if (!ledger.silent.empty()) return;
  for (const std::string& name : names) {
    const VehicleId vehicle = desk.vehicle_named(name);
    if (console::orders_to_put_back(ledger, vehicle, {}).empty()) continue;
    try {
      const auto held = desk.find_dossier(vehicle);
      console::with_lost_flags(desk, ledger, vehicle, held ? held->dossier : trust::Dossier{});
    } catch (const Error& error) {
      fmt::print(stderr, "harborline: the dossier of {} was not checked: {}\n", name, error.what());
    }
  }
}

int run(Options& options) {
  const cluster::Directory directory(options.directory);
  put_flags_back(directory, options.names);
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
          ? "No node has the name or the places. Backups, recordings and exports still may."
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
