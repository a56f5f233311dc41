// Options that the cluster commands share.
#pragma once

#include <CLI/App.hpp>
#include <CLI/Validators.hpp>

#include "admin/addresses.h"
#include "admin/founding.h"
#include "admin/local_cluster.h"
#include "admin/zones.h"
#include "base/error.h"
#include "city/city_file.h"
#include "judge/sensor_model_file.h"
#include "node/node.h"

namespace harborline::cli {

inline void add_directory(CLI::App& app, std::filesystem::path& directory) {
  app.add_option("--dir", directory, "The cluster's directory")->required();
}

inline CLI::Option* add_seconds(CLI::App& app, const std::string& name, Duration& span,
                                const std::string& help) {
  return app
      .add_option_function<double>(
          name, [&span](double value) { span = from_seconds(value); }, help)
      ->check(CLI::Range(0.0, 86400.0));
}

// --NAME and its opposite. CLI11 would take an optional for a counter, and set it to 0 when neither is given.
inline CLI::Option* add_switch(CLI::App& app, const std::string& names, std::optional<bool>& setting,
                               const std::string& help) {
  return app.add_flag_function(
      names, [&setting](std::int64_t count) { setting = count > 0; }, help);
}

inline void add_threads(CLI::App& app, std::size_t& threads) {
  app.add_option("--threads", threads,
                 "Threads that serve regions, in a node (default: by its regions and cores)")
      ->check(CLI::Range(std::size_t{1}, node::kMaxLanes));
}

inline void add_start_options(CLI::App& app, admin::StartOptions& options) {
  add_threads(app, options.threads);
  add_seconds(app, "--timeout", options.timeout, "Give up after this many seconds (default: 30)");
}

struct FoundingOptions {
  void add_to(CLI::App& app) {
    app.add_option("--city", city, "The map, as GeoJSON");
    add_nodes_to(app);
    app.add_option("--sensor-model", sensor_model, "A model that `calibrate` fitted");
  }

  void add_nodes_to(CLI::App& app) {
    app.add_option("--nodes", node_count, "This many nodes, n0, n1 and so on, all on this machine")
        ->check(CLI::Range(std::size_t{1}, admin::kMaxNodes));
    app.add_option("--zones", zone_count, "Divide them into this many zones, z0, z1 and so on")
        ->check(CLI::Range(std::size_t{1}, admin::kMaxNodes))
        ->needs("--nodes");
    app.add_option("--base-port", base_port,
                   "They use two ports each, from here (default: any that are free)")
        ->check(CLI::Range(1, 65535));
  }

  std::vector<cluster::Node> local_nodes() const {
    return admin::in_zones(admin::local_nodes(node_count, base_port), zone_count);
  }

  cluster::Cluster found(const cluster::Directory& directory, const std::vector<cluster::Node>& nodes) const {
    return admin::found_cluster(
        directory, read_city(city),
        sensor_model.empty() ? judge::SensorModel{} : judge::read_sensor_model(sensor_model), nodes);
  }

  std::filesystem::path city;
  std::filesystem::path sensor_model;
  std::size_t node_count = 0;
  std::size_t zone_count = 0;
  std::optional<std::uint16_t> base_port;
};

inline void warn_if_unprotected(const cluster::Cluster& cluster) {
  if (const auto lack = admin::lack_of_protection(cluster); !lack.empty()) fmt::print(stderr, "{}\n", lack);
  fmt::print(stderr, "{}", admin::flaws_of_zones(cluster));
}

}  // namespace harborline::cli
