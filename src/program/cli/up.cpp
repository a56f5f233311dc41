#include "admin/publication.h"
#include "admin/survey_text.h"
#include "base/counted.h"
#include "cli/cluster_options.h"
#include "cli/command.h"
#include "cluster/cluster_codec.h"
#include "released/sensor_model.h"

namespace harborline::cli {
namespace {

struct Options {
  std::filesystem::path directory;
  FoundingOptions founding;
  admin::StartOptions start;
};

// A publication may have respelled the makes.
bool has_model(const cluster::Directory& directory, const cluster::Cluster& cluster,
               judge::SensorModel model) {
  cluster::Registry registry(directory);
  registry.adopt(cluster);
  judge::SensorModel own = cluster.sensor_model;
  admin::spell_as_enrolled(own, registry);
  admin::spell_as_enrolled(model, registry);
  return judge::to_json(model) == judge::to_json(own);
}

// The command that founded a cluster also restarts it, and changes nothing. Another map, model or size is a
// mistake, unless it may be what the cluster had before a later cluster file.
void require_same(const cluster::Directory& directory, const FoundingOptions& founding) {
  const cluster::ClusterFile file = directory.cluster_file();
  const cluster::Cluster& cluster = *file.cluster;
  const auto differs = [](bool has_changed, const std::string& what, std::string_view command) {
    const std::string text =
        fmt::format("this cluster has {}: use `harborline {}`, or another --dir", what, command);
    if (!has_changed) throw Error("{}", text);
    fmt::print(stderr, "The option is ignored, since {}.\n", text);
  };
  const auto has_act = [&](const auto& matches) {
    const std::vector<cluster::Act> history = cluster::whole_history(cluster);
    // Format 1 kept no history.
    const std::uint64_t first_known = history.empty() ? cluster.version + 1 : history.front().version;
    return first_known > 2 || std::ranges::any_of(history, matches);
  };
  const std::size_t node_count = std::ranges::count(cluster.nodes, false, &cluster::Node::is_revoked);
  if (founding.node_count > 0 && founding.node_count != node_count) {
    differs(founding.node_count <= cluster.nodes.size() &&
                has_act([](const cluster::Act& act) { return act.kind.starts_with("node_"); }),
            counted(node_count, "node"), "nodes add");
  }
  if (const std::size_t zone_count = cluster.zones().size();
      founding.zone_count > 0 && founding.zone_count != zone_count) {
    differs(has_act([](const cluster::Act& act) {
              return act.kind.starts_with("node_") || act.kind == "zone_set";
            }),
            counted(zone_count, "zone"), "nodes zone");
  }
  if (!founding.city.empty()) {
    const City city = read_city(founding.city);
    // A later program may make other buildings or levels of the same file's tags.
    const bool has_same_roads = city.plan().origin == cluster.city->plan().origin &&
                                city.plan().segments == cluster.city->plan().segments;
    if (city.plan() != cluster.city->plan() &&
        (cluster.map_generation == 0 || remap(*cluster.city, city).plan() != cluster.city->plan()))
      differs(cluster.map_generation > 0 || has_same_roads, "another map", "publish --city");
  }
  const auto is_stored_with = [&](const judge::MakeModel& defaults) {
    return has_model(directory, cluster, judge::read_sensor_model(founding.sensor_model, defaults));
  };
  if (!founding.sensor_model.empty() && !is_stored_with(judge::built_in_model()) &&
      !is_stored_with(released::earlier_built_in_model())) {
    differs(has_act([](const cluster::Act& act) { return act.detail.starts_with("sensor model"); }),
            "another sensor model", "publish --sensor-model");
  }
}

int run(const Options& options) {
  const cluster::Directory directory(options.directory);
  const FoundingOptions& founding = options.founding;
  if (!directory.has_cluster() && !founding.city.empty() && founding.node_count > 0) {
    founding.found(directory, founding.local_nodes());
  } else {
    require_same(directory, founding);
  }
  const admin::Survey survey = admin::bring_up(directory, options.start);
  const std::size_t served = survey.regions_served();
  fmt::print("{} {} regions are served.\n",
             served == survey.regions.size() ? "All" : fmt::format("{} of", served), survey.regions.size());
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
