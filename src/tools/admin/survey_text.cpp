#include "admin/survey_text.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "admin/founding.h"

namespace harborline::admin {
namespace {

using Json = nlohmann::ordered_json;

constexpr std::size_t kMaxNamesInALine = 12;

std::string address_of(const cluster::Node& node, std::uint16_t port) {
  return node.host.find(':') == std::string::npos ? fmt::format("{}:{}", node.host, port)
                                                  : fmt::format("[{}]:{}", node.host, port);
}

Json leadership_json(const cluster::Cluster& cluster, const RegionView& region) {
  Json json{{"leader", region.leader ? Json(cluster.name_of(*region.leader)) : Json()},
            {"replicas", Json::array()}};
  for (const NodeId node : region.replicas) json["replicas"].push_back(cluster.name_of(node));
  return json;
}

Json node_json(const NodeView& view) {
  Json json{{"node", view.node.name},
            {"address", address_of(view.node, view.node.endpoint.port)},
            {"metrics", address_of(view.node, view.node.metrics_port)},
            {"state", view.state()}};
  if (!view.status) {
    json["cause"] = view.silence;
    return json;
  }
  json.update({{"leads", view.status->serving.size()},
               {"replicas", view.status->replicas.size()},
               {"cluster_version", view.status->cluster_version},
               {"clock_offset", seconds(view.status->clock_offset)}});
  return json;
}

std::string nodes_table(const Survey& survey) {
  std::size_t name_width = 4;
  std::size_t address_width = 0;
  for (const NodeView& view : survey.nodes) {
    name_width = std::max(name_width, view.node.name.size());
    address_width = std::max(address_width, address_of(view.node, view.node.endpoint.port).size());
  }
  const auto row = [&](auto name, auto address, auto state, auto leads, auto replicas, auto version) {
    return fmt::format("{:{}}  {:{}}  {:10}  {:>5}  {:>8}  {:>7}\n", name, name_width, address, address_width,
                       state, leads, replicas, version);
  };
  std::string table = row("node", "address", "state", "leads", "replicas", "version");
  for (const NodeView& view : survey.nodes) {
    const std::string address = address_of(view.node, view.node.endpoint.port);
    table += view.status ? row(view.node.name, address, view.state(), view.status->serving.size(),
                               view.status->replicas.size(), view.status->cluster_version)
                         : row(view.node.name, address, view.state(), "-", "-", "-");
  }
  return table;
}

}  // namespace

std::string some_of(const std::vector<std::string>& names) {
  const std::size_t shown = std::min(names.size(), kMaxNamesInALine);
  const std::string text = fmt::format("{}", fmt::join(std::span(names).first(shown), ", "));
  return shown == names.size() ? text : fmt::format("{} and {} more", text, names.size() - shown);
}

std::string troubles_text(const Survey& survey) {
  std::string text;
  std::map<std::string, std::vector<std::string>> silent;
  for (const NodeView& view : survey.nodes) {
    if (!view.status) silent[view.silence].push_back(view.node.name);
  }
  for (const auto& [cause, names] : silent)
    text += fmt::format("No answer from {}: {}\n", some_of(names), cause);

  std::map<std::pair<bool, std::vector<std::string>>, std::vector<std::string>> alike;
  for (std::size_t region = 0; region < survey.regions.size(); ++region) {
    const RegionView& view = survey.regions[region];
    if (!view.is_whole() || !view.troubles.empty())
      alike[{view.leader.has_value(), view.troubles}].push_back(region_name(static_cast<RegionId>(region)));
  }
  for (const auto& [condition, regions] : alike) {
    text += fmt::format("{}: {}\n", condition.first ? "Served, but short of a sound replica" : "Not served",
                        some_of(regions));
    for (const std::string& trouble : condition.second) text += fmt::format("  {}\n", trouble);
  }
  return text;
}

std::string status_text(const Survey& survey) {
  const auto answering =
      std::ranges::count_if(survey.nodes, [](auto& view) { return view.status.has_value(); });
  std::string text = fmt::format(
      "{} of {} regions are served, and {} of {} nodes answer. The cluster file is at version {}.\n\n",
      survey.regions_served(), survey.regions.size(), answering, survey.nodes.size(),
      survey.cluster->version);
  text += nodes_table(survey);
  if (const std::string troubles = troubles_text(survey); !troubles.empty()) text += "\n" + troubles;
  if (const std::string_view lack = lack_of_protection(*survey.cluster); !lack.empty())
    text += fmt::format("\n{}\n", lack);
  return text;
}

std::string status_json(const Survey& survey) {
  const cluster::Cluster& cluster = *survey.cluster;
  Json json{{"segments", Json::array()},
            {"regions", Json::array()},
            {"nodes", Json::array()},
            {"cluster_version", cluster.version},
            {"settled", survey.is_settled()}};
  for (const Segment& segment : cluster.city->segments()) {
    if (segment.retired()) continue;
    Json entry{{"segment", segment.name}, {"region", region_name(segment.region)}};
    entry.update(leadership_json(cluster, survey.regions[raw(segment.region)]));
    json["segments"].push_back(std::move(entry));
  }
  for (std::size_t region = 0; region < survey.regions.size(); ++region) {
    const RegionView& view = survey.regions[region];
    Json entry{{"region", region_name(static_cast<RegionId>(region))}};
    entry.update(leadership_json(cluster, view));
    entry.update({{"epoch", raw(view.epoch)}, {"working", view.working.size()}, {"troubles", view.troubles}});
    json["regions"].push_back(std::move(entry));
  }
  for (const NodeView& view : survey.nodes) json["nodes"].push_back(node_json(view));
  return json.dump(-1, ' ', false, Json::error_handler_t::replace) + "\n";
}

}  // namespace harborline::admin
