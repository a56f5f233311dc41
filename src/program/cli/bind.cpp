#include "binding/bind.h"

#include "admin/columns.h"
#include "base/counted.h"
#include "cli/command.h"
#include "cli/outcome.h"

namespace harborline::cli {
namespace {

struct Options {
  std::filesystem::path directory;
  std::filesystem::path csv;
  std::filesystem::path folder;
  bool force = false;
  Outcome outcome;
};

int run(Options& options) {
  const auto list =
      options.csv.empty() ? binding::PseudonymList{} : binding::read_pseudonym_list(options.csv);
  const binding::Bound bound = binding::bind(cluster::Directory(options.directory), list, options.folder,
                                             options.force ? admin::Risk::kAccept : admin::Risk::kRefuse);
  Outcome& outcome = options.outcome;
  if (bound.published) outcome.published(*bound.published);
  const auto expired = std::ranges::count_if(
      list.rows, [now = read_clocks().wall](const auto& row) { return row.expires <= now; });
  outcome["listed"] = list.rows.size();
  outcome["changed"] = bound.changes;
  outcome["expired"] = expired;
  outcome["files"] = bound.files;
  outcome.say(fmt::format("Read {}: {} new or changed, {} expired.", counted(list.rows.size(), "pseudonym"),
                          bound.changes, expired));
  outcome["unbound"] = bound.unbound;
  outcome["kept_out"] = bound.kept_out;
  if (bound.kept_out > 0)
    outcome.say(fmt::format("Passed over {} that had been withdrawn.", counted(bound.kept_out, "pseudonym")));
  for (const std::string& name : bound.unbound) {
    outcome.say(
        fmt::format("The ledger lacked a withdrawal of {}. All its pseudonyms there are now withdrawn, "
                    "and none in this list is bound. Bind a new batch for it.",
                    admin::printable(name)));
  }
  for (const auto& file : bound.files) outcome.say(fmt::format("Wrote {}.", file.string()));
  return outcome.print();
}

Action declare(CLI::App& app) {
  auto options = std::make_shared<Options>();
  add_directory(app, options->directory);
  app.add_option("--csv", options->csv,
                 "With the columns vehicle, pseudonym (a HashedId8) and expires. Without it, the files are "
                 "only written again");
  app.add_option("--out", options->folder, "The folder for each gateway's NAME.bindings")->required();
  app.add_flag("--force", options->force, "Even though the ledger is an old copy, or lost");
  options->outcome.add_to(app);
  return [options] { return run(*options); };
}

const Command kBind{"bind", "Bind pseudonym certificates to enrolled vehicles, for good", declare};

}  // namespace
}  // namespace harborline::cli
