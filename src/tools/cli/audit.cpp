#include "cli/command.h"
#include "cli/operator_options.h"

namespace harborline::cli {
namespace {

struct Arguments : OperatorOptions {
  std::string out = "-";
};

Action declare(CLI::App& app) {
  auto arguments = std::make_shared<Arguments>();
  arguments->add_to(app);
  app.add_option("--out", arguments->out, "The file to write")->capture_default_str();
  return [arguments] {
    require_apart(cluster::Directory(arguments->directory).own_files(), {arguments->out});
    console::Desk desk = arguments->desk();
    const console::Ledger ledger = desk.ledger();
    return arguments->print(console::Presenter(desk).audit(ledger), console::audit_csv, arguments->out);
  };
}

const Command kAudit("audit", "Export every flag and every operator's act, as CSV or JSON", declare);

}  // namespace
}  // namespace harborline::cli
