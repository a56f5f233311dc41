#include "admin/upgrade.h"

#include "cli/command.h"
#include "cli/outcome.h"

namespace harborline::cli {
namespace {

int upgrade(const cluster::Directory& directory, Outcome& outcome) {
  admin::Publication next(directory);
  const bool raised = admin::raise_format(next);
  if (raised) outcome.published(next.publish());
  outcome["format"] = raw(next.draft().format);
  outcome["raised"] = raised;
  outcome.say(
      fmt::format("Format {} is {} in force.", to_string(next.draft().format), raised ? "now" : "already"));
  return outcome.print();
}

Action declare(CLI::App& app) {
  auto directory = std::make_shared<std::filesystem::path>();
  auto outcome = std::make_shared<Outcome>();
  add_directory(app, *directory);
  outcome->add_to(app);
  return [directory, outcome] { return upgrade(cluster::Directory(*directory), *outcome); };
}

const Command kUpgrade{
    "upgrade", "Put this release's format in force, once every node runs it. There is no way back", declare};

}  // namespace
}  // namespace harborline::cli
