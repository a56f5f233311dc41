#include "admin/survey_text.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "admin/advice.h"
#include "admin/columns.h"
#include "admin/flag_rates.h"
#include "admin/founding.h"
#include "admin/zones.h"
#include "base/contains.h"

namespace harborline::admin {
namespace {

using Json = nlohmann::ordered_json;

constexpr std::size_t kMaxNamesInALine = 12;
// Matches the example alert for a wrong clock.
constexpr Duration kWrongClock = 100ms;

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

Json node_json(const Survey& survey, const NodeView& view) {
  Json json{{"node", view.node.name},
            {"address", address_of(view.node, view.node.endpoint.port)},
            {"metrics", address_of(view.node, view.node.metrics_port)},
            {"zone", view.node.zone.empty() ? Json() : Json(view.node.zone)},
            {"state", view.state()},
            {"advice", advice_json(survey, view)}};
  if (!view.status) {
    const auto heard = last_heard(survey, view.node.id);
    json["last_heard"] = heard ? Json(unix_seconds(*heard)) : Json();
    json["cause"] = view.silence;
    return json;
  }
  if (!view.status->disk_failure.empty()) json["cause"] = view.status->disk_failure;
  json.update({{"software", view.status->software},
               {"formats", {raw(view.status->formats.oldest), raw(view.status->formats.newest)}},
               {"null_trust", null_trust_json({&view, 1})},
               {"leads", view.status->serving.size()},
               {"replicas", view.status->replicas.size()},
               {"cluster_version", view.status->cluster_version},
               {"clock_offset", seconds(view.status->clock_offset)}});
  return json;
}

std::string percent_text(const Json& share) {
  return share.is_null() ? "-" : fmt::format("{:.1f}%", 100 * share.get<double>());
}

std::string nodes_table(const Survey& survey) {
  std::vector<Row> rows{{"node", "address", "state", "software", "formats", "leads", "replicas", "null trust",
                         "cluster file", "clock offset"}};
  const bool has_zones = !survey.cluster->zones().empty();
  if (has_zones) rows.front().emplace_back("zone");
  for (const NodeView& view : survey.nodes) {
    Row row{view.node.name, address_of(view.node, view.node.endpoint.port), std::string(view.state())};
    if (const auto& status = view.status) {
      row.insert(row.end(),
                 {status->software, to_string(status->formats), std::to_string(status->serving.size()),
                  std::to_string(status->replicas.size()), percent_text(null_trust_json({&view, 1})),
                  std::to_string(status->cluster_version), fmt::format("{} ms", status->clock_offset / 1ms)});
    }
    row.resize(rows.front().size(), "-");
    if (has_zones && !view.node.zone.empty()) row.back() = view.node.zone;
    rows.push_back(std::move(row));
  }
  return columns(std::move(rows));
}

std::string format_text(const Survey& survey) {
  const Format format = survey.cluster->format;
  const std::size_t able = std::ranges::count_if(survey.nodes, [&](const NodeView& view) {
    return view.status && view.status->formats.newest > format;
  });
  if (able == 0) return fmt::format("Format {} is in force.\n", to_string(format));
  return fmt::format("Format {} is in force, and {} of {} nodes speak a later one.{}\n", to_string(format),
                     able, survey.nodes.size(),
                     able == survey.nodes.size() ? " `harborline upgrade` raises it." : "");
}

std::string makes_table(const cluster::Cluster& cluster, std::span<const MakeView> makes) {
  std::vector<Row> rows{{"make", "sensor model", "version", "enrolled", "on trial"}};
  for (const MakeView& view : makes) {
    const cluster::MakeInUse& make = view.make;
    rows.push_back(
        {make.make, make.model, make.version, std::to_string(make.vehicles), make.on_trial ? "yes" : "no"});
  }
  std::vector<std::string> groups;
  groups.reserve(cluster.trial_groups.size());
  for (const auto& [group, name] : cluster.trial_groups) groups.push_back(printable(name));
  return columns(std::move(rows)) +
         (groups.empty() ? "" : fmt::format("Groups on trial: {}\n", some_of(groups)));
}

// Nodes that fare alike share a paragraph.
std::string nodes_advice(const Survey& survey) {
  std::map<std::pair<bool, Advice>, std::vector<std::string>> alike;
  for (const NodeView& view : survey.nodes) {
    if (auto advice = advice_on(survey, view))
      alike[{!view.status, std::move(*advice)}].push_back(view.node.name);
  }
  std::string text;
  for (const auto& [fate, names] : alike) {
    const auto& [is_silent, advice] = fate;
    text +=
        fmt::format("{} {}\n  {}\n  Next: {}\n  To do: {}\n", is_silent ? "No answer from" : "Disk failed on",
                    some_of(names), advice.what, advice.next, advice.action);
  }
  return text;
}

std::string clocks_advice(const Survey& survey) {
  std::vector<std::string> clocks;
  for (const NodeView& view : survey.nodes) {
    const Duration offset = view.status ? view.status->clock_offset : Duration{};
    if (abs(offset) > kWrongClock) {
      clocks.push_back(fmt::format("{} ({:.1f} s {})", view.node.name, seconds(abs(offset)),
                                   offset > 0s ? "slow" : "fast"));
    }
  }
  if (clocks.empty()) return "";
  return fmt::format(
      "Wrong clock on {}\n  Next: Scenes are dated by the vehicles' time instead.\n"
      "  To do: Check NTP or GNSS there, with `timedatectl`.\n",
      some_of(clocks));
}

std::string seats_advice(const Survey& survey) {
  std::vector<std::string> waiting;
  for (const NodeView& view : survey.nodes) {
    const auto lacks_it = [&](const RegionView& region) {
      return region.leader && contains(region.destined, view.node.id) &&
             !contains(region.replicas, view.node.id);
    };
    if (std::ranges::any_of(survey.regions, lacks_it)) waiting.push_back(view.node.name);
  }
  if (waiting.empty()) return "";
  return fmt::format(
      "No seat yet for {}\n  Next: A region's leader seats a node soon after it can reach it.\n"
      "  To do: If this lasts a minute, check that the other nodes can reach it at its listed address.\n",
      some_of(waiting));
}

}  // namespace

std::string some_of(const std::vector<std::string>& names) {
  const std::size_t shown = std::min(names.size(), kMaxNamesInALine);
  const std::string text = fmt::format("{}", fmt::join(std::span(names).first(shown), ", "));
  return shown == names.size() ? text : fmt::format("{} and {} more", text, names.size() - shown);
}

Json advice_json(const Survey& survey, const NodeView& view) {
  const auto advice = advice_on(survey, view);
  return advice ? Json{{"what", advice->what}, {"next", advice->next}, {"action", advice->action}} : Json();
}

Json null_trust_json(std::span<const NodeView> nodes) {
  std::uint64_t reports = 0;
  std::uint64_t null_trust = 0;
  for (const NodeView& view : nodes) {
    reports += view.status ? view.status->recent_reports : 0;
    null_trust += view.status ? view.status->recent_null_trust : 0;
  }
  if (reports == 0) return nullptr;
  return std::min(1.0, static_cast<double>(null_trust) / static_cast<double>(reports));
}

Json makes_json(const Survey& survey) {
  Json makes = Json::array();
  for (const MakeView& view : makes_of(survey)) {
    const cluster::MakeInUse& make = view.make;
    makes.push_back({{"make", make.make},
                     {"model", make.model},
                     {"version", make.version},
                     {"vehicles", make.vehicles},
                     {"on_trial", make.on_trial},
                     {"judged_s", seconds(view.driving.judged)},
                     {"flagged", view.driving.flagged},
                     {"flagged_in_ten_minutes", view.flagged_at_once},
                     {"alarm", view.is_far_over_budget()}});
  }
  return makes;
}

std::string troubles_text(const Survey& survey) {
  if (survey.shut_out) return fmt::format("Nothing is known: {}.\n", link::kShutOut);
  std::string text;
  for (std::size_t index = 0; index < survey.regions.size(); ++index) {
    const auto region = static_cast<RegionId>(index);
    if (const auto alarms = alarms_of(survey, region); !alarms.empty())
      text += fmt::format("ALARM from {}: records were lost\n  {}\n", region_name(region),
                          fmt::join(alarms, "\n  "));
  }
  text += nodes_advice(survey) + seats_advice(survey) + clocks_advice(survey);
  if (survey.cluster->has_erased_name) {
    text +=
        "An erasure came late, so the name may be left in the authority's directory or in the cluster file\n"
        "  To do: Run `harborline publish` where authority.key is.\n";
  }

  std::map<std::pair<bool, std::vector<std::string>>, std::vector<std::string>> alike;
  for (std::size_t region = 0; region < survey.regions.size(); ++region) {
    const RegionView& view = survey.regions[region];
    if (!view.is_whole() || !view.troubles.empty())
      alike[{view.is_served(), view.troubles}].push_back(region_name(static_cast<RegionId>(region)));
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
      "{} of {} regions are served, and {} of {} nodes answer. The cluster file is at version {}.\n",
      survey.regions_served(), survey.regions.size(), answering, survey.nodes.size(),
      survey.cluster->version);
  text += format_text(survey);
  if (const Json share = null_trust_json(survey.nodes); !share.is_null())
    text += fmt::format("In the last minute, {} of reports had null trust.\n", percent_text(share));
  const std::vector<MakeView> makes = makes_of(survey);
  text +=
      fmt::format("\n{}\n{}{}", nodes_table(survey), makes_table(*survey.cluster, makes), alarms_of(makes));
  if (const std::string zones = zones_table(survey); !zones.empty())
    text += "\n" + zones + flaws_of_zones(*survey.cluster);
  if (const std::string troubles = troubles_text(survey); !troubles.empty()) text += "\n" + troubles;
  if (const std::string_view lack = lack_of_protection(*survey.cluster); !lack.empty())
    text += fmt::format("\n{}\n", lack);
  return text;
}

std::string status_json(const Survey& survey) {
  const cluster::Cluster& cluster = *survey.cluster;
  Json json{{"segments", Json::array()},      {"regions", Json::array()},
            {"nodes", Json::array()},         {"cluster_version", cluster.version},
            {"settled", survey.is_settled()}, {"null_trust", null_trust_json(survey.nodes)},
            {"makes", makes_json(survey)},    {"zones", zones_json(survey)}};
  json["format"] = raw(cluster.format);
  json["has_erased_name"] = cluster.has_erased_name;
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
    const auto preferred = cluster.preferred_nodes(static_cast<RegionId>(region));
    entry.update({{"preferred_leader", preferred.empty() ? Json() : Json(cluster.name_of(preferred.front()))},
                  {"served", view.is_served()},
                  {"epoch", raw(view.epoch)},
                  {"working", view.working.size()},
                  {"troubles", view.troubles},
                  {"alarms", alarms_of(survey, static_cast<RegionId>(region))}});
    json["regions"].push_back(std::move(entry));
  }
  for (const NodeView& view : survey.nodes) json["nodes"].push_back(node_json(survey, view));
  return json.dump(-1, ' ', false, Json::error_handler_t::replace) + "\n";
}

}  // namespace harborline::admin
