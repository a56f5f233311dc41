#include "admin/survey_text.h"
#include "base/counted.h"
#include "cli/cluster_options.h"
#include "cli/command.h"

namespace harborline::cli {
namespace {

struct Options {
  std::filesystem::path directory;
  FoundingOptions founding;
  admin::StartOptions start;
};

// The command that founded a cluster also restarts it. Another map or size is a mistake, unless a later
// cluster file, of more than enrolments, explains the difference.
void require_same(const cluster::Cluster& cluster, const FoundingOptions& founding) {
  std::set<std::uint64_t> enrolling;
  for (const cluster::Act& act : cluster.history) {
    if (act.kind == "enrol") enrolling.insert(act.version);
  }
  if (cluster.version > 1 + enrolling.size()) return;
  if (founding.node_count > 0 && founding.node_count != cluster.nodes.size())
    throw Error("this cluster has {}: use `harborline nodes add`, or another --dir",
                counted(cluster.nodes.size(), "node"));
  if (!founding.city.empty() && read_city(founding.city).plan() != cluster.city->plan())
    throw Error("this cluster has another map: use `harborline publish --city`, or another --dir");
}

int run(const Options& options) {
  const cluster::Directory directory(options.directory);
  const FoundingOptions& founding = options.founding;
  if (!directory.has_cluster() && !founding.city.empty() && founding.node_count > 0) {
    founding.found(directory, admin::local_nodes(founding.node_count, founding.base_port));
  } else {
    require_same(*directory.cluster_file().cluster, founding);
  }
  const admin::Survey survey = admin::bring_up(directory, options.start);
  fmt::print("All {} regions are served.\n", survey.regions.size());
  fmt::print(stderr, "{}", admin::troubles_text(survey));
  warn_if_unprotected(*survey.cluster);
  return 0;
}

Action declare_up(CLI::App& app) {
  auto options = std::make_shared<Options>();
  add_directory(app, options->directory);
  options->founding.add_to(app);
  add_start_options(app, options->start);
  return [options] { return run(*options); };
}

Action declare_down(CLI::App& app) {
  auto directory = std::make_shared<std::filesystem::path>();
  add_directory(app, *directory);
  return [directory] {
    fmt::print("Stopped {}.\n", counted(admin::bring_down(cluster::Directory(*directory)), "node"));
    return 0;
  };
}

const Command kUp{"up", "Start a cluster on this machine, or restart its nodes that aren't running",
                  declare_up};
const Command kDown{"down", "Stop a cluster's nodes on this machine", declare_down};

}  // namespace
}  // namespace harborline::cli
