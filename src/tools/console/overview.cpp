#include "console/overview.h"

#include "base/contains.h"

namespace harborline::console {
namespace {

Json region_of(const admin::Survey& survey, RegionId region, const LoadRecord& load) {
  const admin::RegionView& view = survey.regions[raw(region)];
  Json replicas = Json::array();
  for (const NodeId member : view.replicas) {
    replicas.push_back(
        {{"node", survey.cluster->name_of(member)}, {"ready", contains(view.working, member)}});
  }
  return {{"region", region_name(region)},
          {"health", view.is_whole() ? "healthy"
                     : view.leader   ? "exposed"
                                     : "down"},
          {"leader", view.leader ? Json(survey.cluster->name_of(*view.leader)) : Json()},
          {"replicas", std::move(replicas)},
          {"troubles", view.troubles},
          {"reports", load.reports},
          {"refused", load.refused},
          {"dossiers", load.vehicles},
          {"pairs", load.pairs},
          {"sums", load.sums},
          {"second_tier", load.second_tier},
          {"slowest_answer_ms", seconds(load.slowest_answer) * 1000}};
}

Json node_of(const admin::NodeView& view) {
  const host::StatusReply status = view.status.value_or(host::StatusReply{});
  return {{"node", view.node.name},
          {"state", view.state()},
          {"silence", view.silence},
          {"serving", status.serving.size()},
          {"replicas", status.replicas.size()},
          {"clock_offset_ms", seconds(status.clock_offset) * 1000}};
}

}  // namespace

Json overview_of(const admin::Survey& survey, const std::map<RegionId, LoadRecord>& loads) {
  Json regions = Json::array();
  for (std::size_t index = 0; index < survey.regions.size(); ++index) {
    const auto region = static_cast<RegionId>(index);
    const auto load = loads.find(region);
    regions.push_back(region_of(survey, region, load == loads.end() ? LoadRecord{} : load->second));
  }
  Json nodes = Json::array();
  for (const admin::NodeView& view : survey.nodes) nodes.push_back(node_of(view));
  return {{"map_generation", survey.cluster->map_generation},
          {"regions", std::move(regions)},
          {"nodes", std::move(nodes)}};
}

}  // namespace harborline::console
