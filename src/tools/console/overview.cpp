#include "console/overview.h"

#include "admin/advice.h"
#include "admin/survey_text.h"
#include "admin/zones.h"
#include "base/contains.h"

namespace harborline::console {
namespace {

Json region_of(const admin::Survey& survey, RegionId region, const LoadRecord* load) {
  const auto figure = [load](auto LoadRecord::*field) {
    return load != nullptr ? Json(load->*field) : Json();
  };
  const admin::RegionView& view = survey.regions[raw(region)];
  Json replicas = Json::array();
  for (const NodeId member : view.replicas) {
    replicas.push_back(
        {{"node", survey.cluster->name_of(member)}, {"ready", contains(view.working, member)}});
  }
  return {{"region", region_name(region)},
          {"health", !view.is_served() ? "down"
                     : view.is_whole() ? "healthy"
                                       : "exposed"},
          {"leader", view.leader ? Json(survey.cluster->name_of(*view.leader)) : Json()},
          {"replicas", std::move(replicas)},
          {"troubles", view.troubles},
          {"alarms", admin::alarms_of(survey, region)},
          {"reports", figure(&LoadRecord::reports)},
          {"refused", figure(&LoadRecord::refused)},
          {"dossiers", figure(&LoadRecord::vehicles)},
          {"pairs", figure(&LoadRecord::pairs)},
          {"sums", figure(&LoadRecord::sums)},
          {"second_tier", figure(&LoadRecord::second_tier)},
          {"slowest_answer_ms", load != nullptr ? Json(seconds(load->slowest_answer) * 1000) : Json()}};
}

Json node_of(const admin::Survey& survey, const admin::NodeView& view) {
  const host::StatusReply status = view.status.value_or(host::StatusReply{});
  return {{"node", view.node.name},
          {"state", view.state()},
          {"advice", admin::advice_json(survey, view)},
          {"software", status.software},
          {"null_trust", admin::null_trust_json({&view, 1})},
          {"serving", status.serving.size()},
          {"clock_offset_ms", seconds(status.clock_offset) * 1000}};
}

}  // namespace

Json overview_of(const admin::Survey& survey, const std::map<RegionId, LoadRecord>& loads) {
  Json regions = Json::array();
  for (std::size_t index = 0; index < survey.regions.size(); ++index) {
    const auto region = static_cast<RegionId>(index);
    const auto load = loads.find(region);
    // Without a trusted leader, other replicas may be answering the vehicles.
    const bool is_known = load != loads.end() && (survey.regions[index].leader || load->second.reports > 0);
    regions.push_back(region_of(survey, region, is_known ? &load->second : nullptr));
  }
  Json nodes = Json::array();
  for (const admin::NodeView& view : survey.nodes) nodes.push_back(node_of(survey, view));
  return {{"map_generation", survey.cluster->map_generation},
          {"cluster_version", survey.cluster->version},
          {"null_trust", admin::null_trust_json(survey.nodes)},
          {"makes", admin::makes_json(survey)},
          {"zones", admin::zones_json(survey)},
          {"regions", std::move(regions)},
          {"nodes", std::move(nodes)}};
}

}  // namespace harborline::console
