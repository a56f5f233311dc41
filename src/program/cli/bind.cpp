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
  bool skips_expired = false;
  Outcome outcome;
};

int run(Options& options, binding::Purpose purpose) {
  auto list =
      options.csv.empty() ? binding::PseudonymList{} : binding::read_pseudonym_list(options.csv, purpose);
  const std::size_t rows = list.rows.size();
  const auto has_expired = [now = read_clocks().wall](const auto& row) { return row.expires <= now; };
  const auto expired = std::ranges::count_if(list.rows, has_expired);
  if (options.skips_expired) std::erase_if(list.rows, has_expired);
  const binding::Bound bound = binding::bind(cluster::Directory(options.directory), list, options.folder,
                                             options.force ? admin::Risk::kAccept : admin::Risk::kRefuse);
  Outcome& outcome = options.outcome;
  if (bound.published) outcome.published(*bound.published);
  outcome["listed"] = rows;
  outcome["changed"] = bound.changed;
  outcome["withdrawn"] = bound.withdrawn;
  outcome["expired"] = expired;
  outcome["files"] = bound.files;
  const std::string listed = counted(rows, "pseudonym");
  if (purpose == binding::Purpose::kBind)
    outcome.say(fmt::format("Read {}: {} new or changed, {} expired.", listed, bound.changed, expired));
  if (purpose == binding::Purpose::kWithdraw || bound.withdrawn > 0)
    outcome.say(fmt::format("Withdrew {} of {}, for good.", bound.withdrawn, listed));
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

Action declare(CLI::App& app, binding::Purpose purpose, const std::string& columns) {
  auto options = std::make_shared<Options>();
  add_directory(app, options->directory);
  app.add_option("--csv", options->csv, "With the columns vehicle, pseudonym (a HashedId8) and " + columns)
      ->required(purpose == binding::Purpose::kWithdraw);
  app.add_option("--out", options->folder, "The folder for each gateway's NAME.bindings")->required();
  app.add_flag("--force", options->force, "Even though the ledger is an old copy, or lost");
  if (purpose == binding::Purpose::kBind)
    app.add_flag("--skip-expired", options->skips_expired,
                 "Pass over rows whose past expiry would withdraw them");
  options->outcome.add_to(app);
  return [options, purpose] { return run(*options, purpose); };
}

Action declare_bind(CLI::App& app) {
  return declare(app, binding::Purpose::kBind, "expires. Without it, the files are only written again");
}

Action declare_withdraw(CLI::App& app) {
  return declare(app, binding::Purpose::kWithdraw, "optionally ends, a time. By default they end at once");
}

const Command kBind{"bind", "Bind pseudonym certificates to enrolled vehicles, for good", declare_bind};
const Command kWithdraw{"withdraw", "End pseudonym certificates, whatever any gateway's bindings say",
                        declare_withdraw};

}  // namespace
}  // namespace harborline::cli
