#include "admin/new_map.h"

#include "base/error.h"

namespace harborline::admin {
namespace {

// A new map gives each region a new epoch.
constexpr Duration kTakeoversEndWithin = 5s;

Published publish_plan(Publication& next, CityPlan plan) {
  cluster::Cluster& draft = next.draft();
  if (plan != draft.city->plan()) {
    ++draft.map_generation;
    draft.city = std::make_shared<const City>(std::move(plan));
  }
  return next.publish();
}

// Whether every region's leader uses it, and any later leader will.
bool has_reached_all(const Publication& next, const Published& published) {
  const auto is_in_use = [&](const Survey& survey) {
    return std::ranges::all_of(survey.regions, [&](const RegionView& region) {
      return std::ranges::any_of(survey.nodes, [&](const NodeView& view) {
        return view.node.id == region.leader && view.status &&
               view.status->cluster_version >= published.cluster->version;
      });
    });
  };
  if (!published.exposed.empty()) return false;
  link::OperatorClient client(next.directory());
  return is_in_use(survey_until(client, kTakeoversEndWithin, is_in_use));
}

CityPlan beside(CityPlan plan, const CityPlan& other) {
  plan.other_segments = other.segments;
  return plan;
}

}  // namespace

Published publish_map(Publication& next, const City& map, const std::string& detail) {
  const City old = *next.draft().city;
  const bool has_other_roads = map.roads_digest() != old.roads_digest();
  // This also ends an earlier change that was cut short.
  if (has_other_roads || !old.plan().other_segments.empty()) next.require_all_served();
  // Nodes that are all stopped start from one file.
  if (!has_other_roads || !reaches_any_node(next.before())) {
    next.note("publish", "", detail);
    return publish_plan(next, map.plan());
  }
  const cluster::Act announcement = next.note("roads_announced", "", detail);
  if (!has_reached_all(next, publish_plan(next, beside(old.plan(), map.plan())))) {
    throw Error(
        "not every region has stored word of the new roads, so the old ones stay in use. Any other change is "
        "published. Publish the map again once `status` shows every region served");
  }
  // The audit has one act for one command.
  std::erase(next.draft().history, announcement);
  next.note("publish", "", detail);
  const Published served = publish_plan(next, beside(map.plan(), old.plan()));
  return has_reached_all(next, served) ? publish_plan(next, map.plan()) : served;
}

}  // namespace harborline::admin
