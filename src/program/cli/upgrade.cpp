#include "admin/upgrade.h"

#include "backup/taking.h"
#include "cli/command.h"
#include "cli/outcome.h"

namespace harborline::cli {
namespace {

constexpr Duration kPatience = 20s;

int upgrade(const cluster::Directory& directory, admin::Risk risk, Outcome& outcome) {
  admin::Publication next(directory);
  const bool raised = admin::raise_format(next);
  if (raised && next.before().cluster->format < kFormatOfRows) {
    admin::require_whole_record(next.before(), risk);
    backup::give_every_node_rows(directory, next.before(), kPatience);
  }
  if (raised) outcome.published(next.publish());
  admin::await_charters(directory);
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
  const CLI::Option* force =
      app.add_flag("--force")->description("Even under an alarm of 0.7.0 that records were lost");
  outcome->add_to(app);
  return [directory, outcome, force] {
    return upgrade(cluster::Directory(*directory),
                   force->empty() ? admin::Risk::kRefuse : admin::Risk::kAccept, *outcome);
  };
}

const Command kUpgrade{
    "upgrade", "Put this release's format in force, once every node runs it. There is no way back", declare};

}  // namespace
}  // namespace harborline::cli
