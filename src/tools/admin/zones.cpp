#include "admin/zones.h"

#include <absl/strings/ascii.h>

#include <nlohmann/json.hpp>

#include "admin/columns.h"
#include "admin/survey_text.h"
#include "base/counted.h"
#include "base/error.h"
#include "base/names.h"

namespace harborline::admin {
namespace {

constexpr std::size_t kLongestZoneBytes = 80;
// With fewer, one of them has most of a region's members.
constexpr std::size_t kFewestZones = 3;

struct ZoneView {
  std::string name;
  std::vector<std::string> nodes;
  std::size_t answering = 0;
  std::vector<std::string> would_stop;
};

std::vector<ZoneView> zones_in(const Survey& survey) {
  const Layout layout = survey.cluster->layout();
  std::vector<ZoneView> zones;
  for (const std::string& name : survey.cluster->zones()) zones.push_back({name});
  for (const NodeView& view : survey.nodes) {
    if (view.node.zone.empty()) continue;
    ZoneView& zone = zones[layout.zone_of(view.node.id) - 1];
    zone.nodes.push_back(view.node.name);
    zone.answering += view.status ? 1 : 0;
  }
  for (std::size_t region = 0; region < survey.regions.size(); ++region) {
    const RegionView& view = survey.regions[region];
    if (!view.leader) continue;
    for (const std::uint16_t zone : zones_needed(view.working, view.replicas.size(), layout))
      zones[zone - 1].would_stop.push_back(region_name(static_cast<RegionId>(region)));
  }
  return zones;
}

}  // namespace

std::string zone_named(const std::string& text, std::span<const cluster::Node> others) {
  const std::string name = unless_placeholder(composed(std::string(absl::StripAsciiWhitespace(text))));
  if (name.size() > kLongestZoneBytes || std::ranges::any_of(name, absl::ascii_iscntrl))
    throw Error("a zone's name has up to {} bytes, and no control character", kLongestZoneBytes);
  std::set<std::string_view> known;
  for (const cluster::Node& other : others) {
    if (!other.is_revoked()) known.insert(other.zone);
  }
  const auto same = std::ranges::find(known, folded(name), folded);
  return same != known.end() ? std::string(*same) : name;
}

std::vector<cluster::Node> in_zones(std::vector<cluster::Node> nodes, std::size_t count) {
  if (count > nodes.size()) throw Error("{} can't fill {} zones", counted(nodes.size(), "node"), count);
  for (std::size_t index = 0; index < nodes.size() && count > 0; ++index)
    nodes[index].zone = fmt::format("z{}", index * count / nodes.size());
  return nodes;
}

std::string flaws_of_zones(const cluster::Cluster& cluster) {
  const std::vector<std::string> zones = cluster.zones();
  if (zones.empty()) return "";
  const Layout layout = cluster.layout();
  std::set<std::string> needed;
  for (std::size_t region = 0; region < cluster.placement.size(); ++region) {
    const std::vector<NodeId> members = cluster.members_of(static_cast<RegionId>(region));
    for (const std::uint16_t zone : zones_needed(members, members.size(), layout))
      needed.insert(zones[zone - 1]);
  }
  std::vector<std::string> unzoned;
  for (const NodeId node : layout.active) {
    if (layout.zone_of(node) == 0) unzoned.push_back(cluster.name_of(node));
  }
  std::string text;
  if (!needed.empty()) {
    text += fmt::format(
        "The loss of zone {} would stop regions. To survive that of any one, have {} zones or more, and {} "
        "nodes "
        "outside each.\n",
        fmt::join(needed, " or "), kFewestZones, cluster::kMembersPerRegion / 2 + 1);
  }
  if (!unzoned.empty()) {
    text +=
        fmt::format("These have no zone, so each is taken to fail alone: {}. Use `harborline nodes zone`.\n",
                    some_of(unzoned));
  }
  return text;
}

nlohmann::ordered_json zones_json(const Survey& survey) {
  auto json = nlohmann::ordered_json::array();
  for (const ZoneView& zone : zones_in(survey)) {
    json.push_back({{"zone", zone.name},
                    {"nodes", zone.nodes},
                    {"answering", zone.answering},
                    {"loss_would_stop", zone.would_stop}});
  }
  return json;
}

std::string zones_table(const Survey& survey) {
  std::vector<Row> rows{{"zone", "nodes that answer", "its loss would stop"}};
  for (const ZoneView& zone : zones_in(survey)) {
    rows.push_back({zone.name, fmt::format("{} of {}", zone.answering, zone.nodes.size()),
                    zone.would_stop.empty() ? "nothing" : some_of(zone.would_stop)});
  }
  return rows.size() > 1 ? columns(std::move(rows)) : "";
}

}  // namespace harborline::admin
