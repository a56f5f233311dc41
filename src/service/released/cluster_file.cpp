// Reads the positional content of a cluster file of format 1. These layouts are frozen.
#include "released/cluster_file.h"

#include <nlohmann/json.hpp>

#include "base/codec.h"
#include "base/contains.h"

namespace harborline::released {
namespace {

using Key = std::array<std::uint8_t, 32>;
using Line = std::vector<std::pair<float, float>>;

struct ReleasedNode {
  NodeId id{};
  std::string name;
  std::string host;
  std::uint16_t port = 0;
  std::uint16_t metrics_port = 0;
  Key key{};
  std::uint8_t standing = 0;

  void fields(auto& io) { io(id, name, host, port, metrics_port, key, standing); }
};

struct ReleasedFamily {
  std::array<float, 4> miss_rate{};
  std::array<float, 4> miss_limit_s{};
  float ghost_limit_s = 0;

  void fields(auto& io) { io(miss_rate, miss_limit_s, ghost_limit_s); }
};

constexpr std::array kFamilyNames{"pedestrian", "two_wheeler", "car", "large"};
constexpr std::array kFigureNames{"position_sigma_m", "size_sigma", "moved_limit_s", "mislabel_limit_s",
                                  "ghost_recurrence"};

struct ReleasedModel {
  std::uint32_t format = 0;
  std::array<ReleasedFamily, kFamilyNames.size()> families{};
  std::array<float, kFigureNames.size()> figures{};

  void fields(auto& io) { io(format, families, figures); }
};

struct ReleasedPlan {
  double lat = 0;
  double lon = 0;
  std::uint16_t region_count = 0;
  std::vector<std::tuple<std::string, Line, RegionId>> segments;
  std::vector<std::vector<Line>> buildings;

  void fields(auto& io) { io(lat, lon, region_count, segments, buildings); }
};

struct ReleasedContent {
  std::uint64_t version = 0;
  std::uint32_t map_generation = 0;
  std::vector<ReleasedNode> nodes;
  std::vector<std::pair<std::string, Key>> operators;
  std::vector<std::pair<VehicleId, Key>> revoked;
  std::vector<std::vector<NodeId>> placement;
  ReleasedModel model;
  ReleasedPlan plan;

  void fields(auto& io) { io(version, map_generation, nodes, operators, revoked, placement, model, plan); }
};

// A file holds its release's defaults as numbers, and a model of format 1 is read against those of 0.3.0.
// Those of 0.1.0 and 0.2.0 must not pass for a fitted model. Of each family, only these two limits are ever
// used.
bool has_early_defaults(const ReleasedModel& model) {
  using Limits = std::array<std::pair<float, float>, kFamilyNames.size()>;
  constexpr std::array kDefaults{Limits{{{4, 1.9F}, {4, 2.6F}, {2.7F, 2.6F}, {1.85F, 2.6F}}},
                                 Limits{{{4, 2.15F}, {4, 2.6F}, {2.6F, 2.6F}, {2.15F, 2.6F}}}};
  Limits limits;
  std::ranges::transform(model.families, limits.begin(), [](const ReleasedFamily& family) {
    return std::pair{family.miss_limit_s.front(), family.ghost_limit_s};
  });
  return contains(kDefaults, limits) && model.figures == std::array{0.33F, 0.075F, 1.8F, 2.5F, 0.002F};
}

std::string json_of(const ReleasedModel& model) {
  nlohmann::json json{{"format", model.format}};
  if (has_early_defaults(model)) return json.dump();
  for (std::size_t index = 0; index < kFigureNames.size(); ++index)
    json[kFigureNames.at(index)] = model.figures.at(index);
  for (std::size_t index = 0; index < kFamilyNames.size(); ++index) {
    const ReleasedFamily& family = model.families.at(index);
    json[kFamilyNames.at(index)] = {{"miss_rate", family.miss_rate},
                                    {"miss_limit_s", family.miss_limit_s},
                                    {"ghost_limit_s", family.ghost_limit_s}};
  }
  return json.dump();
}

std::vector<Vec2> points_of(const Line& line) {
  std::vector<Vec2> points;
  for (const auto& [x, y] : line) points.push_back({x, y});
  return points;
}

CityPlan plan_of(const ReleasedPlan& released) {
  CityPlan plan{.origin = {released.lat, released.lon}, .region_count = released.region_count};
  for (const auto& [name, line, region] : released.segments)
    plan.segments.push_back({.name = name, .line = points_of(line), .region = region});
  for (const std::vector<Line>& rings : released.buildings) {
    Building& building = plan.buildings.emplace_back();
    for (const Line& ring : rings) building.rings.push_back(points_of(ring));
  }
  return plan;
}

}  // namespace

std::optional<cluster::Content> decode_cluster(ByteView bytes) {
  const auto released = decode<ReleasedContent>(bytes);
  if (!released) return std::nullopt;
  cluster::Cluster cluster{.version = released->version, .map_generation = released->map_generation};
  for (const ReleasedNode& node : released->nodes) {
    cluster.nodes.push_back({.id = node.id,
                             .name = node.name,
                             .endpoint = {.port = node.port},
                             .key = node.key,
                             .host = node.host,
                             .metrics_port = node.metrics_port,
                             .standing = static_cast<cluster::Standing>(node.standing)});
  }
  for (const auto& [name, key] : released->operators) cluster.operators.push_back({name, key});
  cluster.revoked_keys.insert(released->revoked.begin(), released->revoked.end());
  cluster.placement = released->placement;
  return cluster::Content{std::move(cluster), plan_of(released->plan), json_of(released->model)};
}

}  // namespace harborline::released
