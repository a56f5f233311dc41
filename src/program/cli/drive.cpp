#include "drive/drive.h"

#include "base/cores.h"
#include "base/file.h"
#include "cli/arrivals_option.h"
#include "cli/client_options.h"
#include "cli/command.h"
#include "cluster/directory.h"

namespace harborline::cli {
namespace {

// On so few, the nodes reach their limit long before one thread does, and a second only wakes as often again.
constexpr std::size_t kFewCores = 4;
// Two threads are three quarters full with 4,000 vehicles, and fall behind when they all start together.
constexpr std::size_t kManyCores = 16;

Action declare(CLI::App& app) {
  auto options = std::make_shared<drive::Options>();
  app.add_option("--dir", options->directory, "The cluster's directory")->required();
  app.add_option("--reports", options->reports, "The recording, as JSON Lines")->required();
  app.add_option("--out", options->log, "Where to write the log")->required();
  if (available_cores() <= kFewCores) options->fleet.threads = 1;
  if (available_cores() >= kManyCores) options->fleet.threads = 4;
  add_arrivals_option(app, options->arrivals);
  add_client_options(app, options->fleet);
  return [options] {
    require_apart({options->reports}, {options->log});
    require_apart(cluster::Directory(options->directory).own_files(), {options->log});
    return drive::play(*options) ? 0 : 1;
  };
}

const Command kDrive{"drive", "Play a recording in real time against a running cluster", declare};

}  // namespace
}  // namespace harborline::cli
