#include "importer/sumo.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <GeographicLib/UTMUPS.hpp>
#include <algorithm>
#include <map>
#include <pugixml.hpp>

#include "base/contains.h"
#include "base/error.h"
#include "base/wgs84.h"
#include "city/levels.h"
#include "city/structures.h"
#include "importer/heights.h"
#include "importer/lanes.h"
#include "importer/utm.h"

namespace harborline::importer {
namespace {

constexpr float kUsualLaneM = 3.2F;  // SUMO writes no width for such a lane.
// An origin this near to where a projection puts the point (0, 0) says the same as it.
constexpr float kSameOriginM = 10;

constexpr std::string_view kMendNetwork =
    "Convert it: netconvert -s FILE --proj.plain-geo -p plain && netconvert -n plain.nod.xml -e "
    "plain.edg.xml --ignore-errors.edge-type "
    "--proj.utm -o utm.net.xml. Make any polygon file anew for that network";
constexpr std::string_view kMendPolygons = "Make it anew, with the network as polyconvert's --net-file";

struct Point {
  double x = 0;
  double y = 0;
  double z = 0;
};

std::vector<std::string> words_of(const char* text) { return absl::StrSplit(text, ' ', absl::SkipEmpty()); }

class XmlFile {
 public:
  explicit XmlFile(const SourceText& source) : source_(source) {
    const pugi::xml_parse_result parsed = document_.load_buffer(source.text.data(), source.text.size());
    if (!parsed) throw fault_at(parsed.offset, parsed.description());
  }

  pugi::xml_node root() const { return document_.document_element(); }
  Error fault(pugi::xml_node node, std::string_view cause) const {
    return fault_at(node.offset_debug(), cause);
  }

  // "x,y" or "x,y,z".
  Point point(pugi::xml_node node, const std::string& text) const {
    const std::vector<std::string> parts = absl::StrSplit(text, ',');
    Point result;
    if (parts.size() < 2 || !absl::SimpleAtod(parts[0], &result.x) ||
        !absl::SimpleAtod(parts[1], &result.y) ||
        (parts.size() > 2 && !absl::SimpleAtod(parts[2], &result.z)) ||
        !std::isfinite(result.x + result.y + result.z)) {
      throw fault(node, fmt::format("'{:.40}' is not a position", text));
    }
    return result;
  }

  std::vector<Point> shape(pugi::xml_node node) const {
    std::vector<Point> points;
    for (const std::string& word : words_of(node.attribute("shape").value()))
      points.push_back(point(node, word));
    return points;
  }

 private:
  Error fault_at(std::ptrdiff_t offset, std::string_view cause) const {
    const std::string_view before =
        std::string_view(source_.text).substr(0, std::max<std::ptrdiff_t>(offset, 0));
    return Error("{}:{}: {}", source_.name, std::ranges::count(before, '\n') + 1, cause);
  }

  const SourceText& source_;
  pugi::xml_document document_;
};

bool is_projected(const XmlFile& file) {
  const std::string_view projection = file.root().child("location").attribute("projParameter").value();
  return !projection.empty() && projection != "!";
}

// From a file's own coordinates to the Earth's.
class Location {
 public:
  // A grid has a north and a scale of its own, so an origin places only a network with no projection.
  static Location of_network(const XmlFile& file, std::optional<LatLon> origin) {
    const pugi::xml_node node = file.root().child("location");
    if (!is_projected(file)) {
      if (origin) return Location(*origin);
      throw file.fault(node,
                       "the network has no projection. Say where its point (0, 0) is, with --origin LAT,LON");
    }
    Location location(file, kMendNetwork);
    if (!origin) return location;
    const LatLon own = location.on_earth({Point{}}, file, node).front();
    if (norm(Plane(own).to_plane(*origin)) < kSameOriginM) return location;
    throw file.fault(node,
                     fmt::format("its projection puts its point (0, 0) at {:.6f},{:.6f}. Leave out --origin",
                                 own.lat, own.lon));
  }

  // A polygon file with no projection of its own is in the network's coordinates.
  Location of_polygons(const XmlFile& polygons) const {
    return is_projected(polygons) ? Location(polygons, kMendPolygons) : *this;
  }

  // The points are those of `node`, which a fault names.
  GeoLine on_earth(const std::vector<Point>& points, const XmlFile& file, pugi::xml_node node) const {
    GeoLine line;
    try {
      for (const Point point : points) line.push_back(on_earth(point));
    } catch (const GeographicLib::GeographicErr& error) {
      throw file.fault(node, error.what());
    }
    return line;
  }

 private:
  explicit Location(LatLon origin) : plane_(origin) {}

  Location(const XmlFile& file, std::string_view remedy) {
    const pugi::xml_node node = file.root().child("location");
    const char* projection = node.attribute("projParameter").value();
    const std::optional<UtmZone> zone = utm_zone_of(projection);
    if (!zone) {
      throw file.fault(node, fmt::format("its projection, '{:.200}', is not UTM in metres on WGS84. {}",
                                         projection, remedy));
    }
    zone_ = *zone;
    offset_ = file.point(node, node.attribute("netOffset").value());
  }

  LatLon on_earth(Point point) const {
    if (plane_) return plane_->to_lat_lon({static_cast<float>(point.x), static_cast<float>(point.y)});
    LatLon place;
    GeographicLib::UTMUPS::Reverse(zone_.number, zone_.is_north, point.x - offset_.x, point.y - offset_.y,
                                   place.lat, place.lon);
    return place;
  }

  std::optional<Plane> plane_;
  UtmZone zone_;
  Point offset_;
};

bool carries(pugi::xml_node edge, std::initializer_list<const char*> kinds) {
  const auto allows = [&](pugi::xml_node lane) {
    const pugi::xml_attribute allow = lane.attribute("allow");
    const std::vector<std::string> listed = words_of((allow ? allow : lane.attribute("disallow")).value());
    return std::ranges::any_of(kinds, [&](const char* kind) {
      return (contains(listed, kind) || contains(listed, "all")) == !allow.empty();
    });
  };
  const auto lanes = edge.children("lane");
  return std::any_of(lanes.begin(), lanes.end(), allows);
}

// Edges with a function are the insides of junctions, crossings and the like.
bool is_normal(pugi::xml_node edge) {
  return std::string_view(edge.attribute("function").as_string("normal")) == "normal";
}

Use use_of(pugi::xml_node edge) {
  if (!is_normal(edge)) return Use::kNone;
  if (carries(edge, {"passenger", "bus", "taxi", "truck", "delivery"})) return Use::kRoad;
  if (carries(edge, {"tram", "coach", "trailer", "motorcycle", "private", "emergency", "authority", "army",
                     "vip", "hov", "evehicle"}))
    return Use::kTrack;
  return carries(edge, {"pedestrian", "bicycle", "moped", "scooter", "wheelchair"}) ? Use::kPath : Use::kNone;
}

using Junctions = std::map<std::string_view, pugi::xml_node>;

// With no shape, an edge runs straight between its junctions.
std::vector<Point> line_of(pugi::xml_node edge, const Junctions& junctions, const XmlFile& file) {
  std::vector<Point> line = file.shape(edge);
  if (line.size() >= 2) return line;
  line.clear();
  for (const char* end : {"from", "to"}) {
    const auto found = junctions.find(edge.attribute(end).value());
    if (found == junctions.end())
      throw file.fault(edge, fmt::format("the edge's '{}' junction is not in the file", end));
    const pugi::xml_node junction = found->second;
    line.push_back(file.point(
        junction, fmt::format("{},{},{}", junction.attribute("x").value(), junction.attribute("y").value(),
                              junction.attribute("z").as_string("0"))));
  }
  return line;
}

// netconvert and polyconvert keep OpenStreetMap's tags as parameters.
Feature with_tags_of(pugi::xml_node node) {
  Feature feature{.label = node.attribute("id").value()};
  for (const pugi::xml_node parameter : node.children("param")) {
    const std::string_view key = parameter.attribute("key").value();
    std::string value = parameter.attribute("value").value();
    // netconvert puts a space between the values of edges that it joins.
    if (contains(std::array{"layer", "lanes", "highway", "bridge", "tunnel"}, key))
      std::ranges::replace(value, ' ', ';');
    feature.tags.add(key, value);
  }
  return feature;
}

struct Edge {
  pugi::xml_node node;
  Use use = Use::kNone;
  Feature feature;  // With one line, which by default is the left side of its lanes.
  std::vector<float> heights_m;
};

std::vector<Edge> edges_of(const XmlFile& file, const Location& location, Account& account) {
  Junctions junctions;
  for (const pugi::xml_node junction : file.root().children("junction"))
    junctions.emplace(junction.attribute("id").value(), junction);
  std::vector<Edge> edges;
  for (const pugi::xml_node node : file.root().children("edge")) {
    const Use use = use_of(node);
    if (use != Use::kRoad && is_normal(node))
      account.note("edges that are no roads for motor traffic make no segments",
                   node.attribute("type").as_string("no type"));
    if (use == Use::kNone) continue;
    Edge& edge = edges.emplace_back(Edge{node, use, with_tags_of(node)});
    const std::vector<Point> line = line_of(node, junctions, file);
    edge.feature.lines = {location.on_earth(line, file, node)};
    for (const Point point : line) edge.heights_m.push_back(static_cast<float>(point.z));
  }
  return edges;
}

struct Ways {
  std::vector<Way> kept;
  std::vector<Way> streets;  // The roads among them, before short bridges are grounded.
};

Ways ways_of(std::span<const Edge> edges, const XmlFile& file, const Location& location, const Plane& plane,
             Account& account) {
  std::vector<Way> ways;
  std::vector<std::vector<float>> heights_m;
  std::vector<Use> uses;
  std::vector<const Edge*> sources;
  for (const Edge& edge : edges) {
    std::vector<Lane> lanes;
    for (const pugi::xml_node lane : edge.node.children("lane")) {
      const float width_m = lane.attribute("width").as_float();
      lanes.push_back({on_plane(location.on_earth(file.shape(lane), file, lane), plane),
                       width_m > 0 ? std::min(width_m, kWidestWayM) : kUsualLaneM});
    }
    append_ways(edge.feature, plane, ways, account);
    while (sources.size() < ways.size()) {
      lay_over(lanes, ways[sources.size()]);
      heights_m.push_back(edge.heights_m);
      uses.push_back(edge.use);
      sources.push_back(&edge);
    }
  }
  level_by_heights(ways, heights_m, uses);

  // As in OpenStreetMap, a path counts only as a footbridge. The edges' own lines show which ways join.
  Ways found;
  std::vector<Way> joined;
  for (std::size_t index = 0; index < ways.size(); ++index) {
    if (uses[index] == Use::kPath && ways[index].level <= 0) continue;
    joined.push_back(
        {.line = on_plane(sources[index]->feature.lines.front(), plane), .level = ways[index].level});
    if (uses[index] == Use::kRoad) found.streets.push_back(ways[index]);
    found.kept.push_back(std::move(ways[index]));
  }
  ground_short_bridges(joined);
  for (std::size_t index = 0; index < joined.size(); ++index) found.kept[index].level = joined[index].level;
  return found;
}

// A polygon's type is a tag too, as in "building" or "barrier.wall".
void append_polygons(const XmlFile& file, const Location& networks, std::span<const Way> streets,
                     CityPlan& plan, Account& account) {
  std::vector<Feature> buildings;
  std::optional<Location> location;  // Shapes in longitude and latitude need none.
  const Plane plane(plan.origin);
  for (const pugi::xml_node polygon : file.root().children("poly")) {
    const std::pair<std::string, std::string> type = absl::StrSplit(polygon.attribute("type").value(), '.');
    Feature feature = with_tags_of(polygon);
    feature.tags.add(type.first.starts_with("building") ? "building" : type.first,
                     type.second.empty() ? "yes" : type.second);
    if (!is_building(feature) && !is_barrier(feature)) {
      account.note("polygons that are no buildings or barriers are left out",
                   polygon.attribute("type").as_string("no type"));
      continue;
    }
    GeoLine outline;
    if (polygon.attribute("geo").as_bool()) {
      for (const Point point : file.shape(polygon)) outline.push_back({point.y, point.x});
    } else {
      if (!location) location = networks.of_polygons(file);
      outline = location->on_earth(file.shape(polygon), file, polygon);
    }
    if (!std::ranges::all_of(outline, is_wgs84))
      throw file.fault(polygon, "its shape is not in longitude and latitude");
    feature.polygons.push_back({outline});
    if (is_building(feature)) {
      buildings.push_back(std::move(feature));
    } else {
      append_barriers(feature, plane, plan.barriers, account);
    }
  }
  plan.buildings = buildings_of(buildings, streets, plane, account);
}

}  // namespace

StreetMap read_sumo(const SourceText& network, const std::optional<SourceText>& polygons,
                    std::optional<LatLon> origin, Account& account) {
  const XmlFile file(network);
  if (std::string_view(file.root().name()) != "net") {
    throw file.fault(file.root(), "not a SUMO network");
  }
  const Location location = Location::of_network(file, origin);
  const std::vector<Edge> edges = edges_of(file, location, account);
  std::vector<Feature> roads;
  for (const Edge& edge : edges) {
    if (edge.use == Use::kRoad) roads.push_back(edge.feature);
  }
  StreetMap map{.plan = {.origin = centre_of(roads)}};
  const Plane plane(map.plan.origin);
  for (const Edge& edge : edges) {
    if (edge.use != Use::kRoad) continue;
    map.streets.push_back({edge.node.attribute("id").value(), on_plane(edge.feature.lines.front(), plane),
                           edge.node.attribute("from").value(), edge.node.attribute("to").value()});
  }
  Ways ways = ways_of(edges, file, location, plane, account);
  map.plan.ways = std::move(ways.kept);
  if (polygons) append_polygons(XmlFile(*polygons), location, ways.streets, map.plan, account);
  return map;
}

}  // namespace harborline::importer
