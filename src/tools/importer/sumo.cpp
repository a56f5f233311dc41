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
#include "city/tags.h"
#include "importer/heights.h"

namespace harborline::importer {
namespace {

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

// Whether a word of a projection leaves it in metres, on WGS84 or a datum within two metres of it.
bool fits_wgs84(const std::string& word) {
  const std::pair<std::string, std::string> part = absl::StrSplit(word, '=');
  const auto& [key, value] = part;
  if (key == "+ellps" || key == "+datum") return value == "WGS84" || value == "GRS80" || value == "NAD83";
  if (key == "+units") return value == "m";
  if (key != "+towgs84") return true;
  const std::vector<std::string> shifts = absl::StrSplit(value, ',');
  return std::ranges::all_of(shifts, [](const std::string& text) {
    double shift = 0;
    return absl::SimpleAtod(text, &shift) && std::abs(shift) < 2;
  });
}

// From the network's own coordinates to the Earth's.
class Location {
 public:
  Location(const XmlFile& file, std::optional<LatLon> origin) {
    if (origin) {
      plane_.emplace(*origin);
      return;
    }
    const pugi::xml_node node = file.root().child("location");
    const std::vector<std::string> words = words_of(node.attribute("projParameter").value());
    const auto zone =
        std::ranges::find_if(words, [](const std::string& word) { return word.starts_with("+zone="); });
    if (!contains(words, "+proj=utm") || zone == words.end() ||
        !absl::SimpleAtoi(zone->substr(zone->find('=') + 1), &zone_)) {
      throw file.fault(node,
                       "the network is not in UTM. Say where its point (0, 0) is, with --origin LAT,LON");
    }
    if (const auto word = std::ranges::find_if_not(words, fits_wgs84); word != words.end()) {
      throw file.fault(node, fmt::format("its projection has {:.60}, and must be in metres on WGS84. Convert "
                                         "it, or say where its point (0, 0) is, with --origin LAT,LON",
                                         *word));
    }
    north_ = !contains(words, "+south");
    offset_ = offset_of(file);
  }

  // That of a polygon file. One with no projection of its own is in the network's coordinates.
  Location of_polygons(const XmlFile& polygons, const XmlFile& network) const {
    const std::string_view projection = polygons.root().child("location").attribute("projParameter").value();
    if (projection.empty() || projection == "!") return *this;
    if (!plane_) return {polygons, std::nullopt};
    if (projection != network.root().child("location").attribute("projParameter").value()) {
      throw polygons.fault(polygons.root().child("location"),
                           "with --origin, its projection must be the network's");
    }
    Location shifted = *this;
    shifted.offset_ = {offset_of(polygons).x - offset_of(network).x,
                       offset_of(polygons).y - offset_of(network).y};
    return shifted;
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
  static Point offset_of(const XmlFile& file) {
    const pugi::xml_node node = file.root().child("location");
    return file.point(node, node.attribute("netOffset").value());
  }

  LatLon on_earth(Point point) const {
    if (plane_)
      return plane_->to_lat_lon(
          {static_cast<float>(point.x - offset_.x), static_cast<float>(point.y - offset_.y)});
    LatLon place;
    GeographicLib::UTMUPS::Reverse(zone_, north_, point.x - offset_.x, point.y - offset_.y, place.lat,
                                   place.lon);
    return place;
  }

  std::optional<Plane> plane_;
  int zone_ = 0;
  bool north_ = true;
  Point offset_;
};

bool carries_motor_traffic(pugi::xml_node lane) {
  const pugi::xml_attribute allow = lane.attribute("allow");
  const std::vector<std::string> listed = words_of((allow ? allow : lane.attribute("disallow")).value());
  return std::ranges::any_of(std::array{"passenger", "bus", "taxi", "truck", "delivery"},
                             [&](const char* kind) {
                               return (contains(listed, kind) || contains(listed, "all")) == !allow.empty();
                             });
}

// Edges with a function are the insides of junctions, crossings and the like.
bool is_road(pugi::xml_node edge) {
  const auto lanes = edge.children("lane");
  return std::string_view(edge.attribute("function").as_string("normal")) == "normal" &&
         std::any_of(lanes.begin(), lanes.end(), carries_motor_traffic);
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
  Feature feature;
  for (const pugi::xml_node parameter : node.children("param"))
    feature.properties[parameter.attribute("key").value()] = parameter.attribute("value").value();
  return feature;
}

// A polygon's type is a tag too, as in "building" or "barrier.wall".
void append_polygons(const XmlFile& file, const XmlFile& network, const Location& networks, CityPlan& plan) {
  std::optional<Location> location;  // Shapes in longitude and latitude need none.
  const Plane plane(plan.origin);
  for (const pugi::xml_node polygon : file.root().children("poly")) {
    const std::pair<std::string, std::string> type = absl::StrSplit(polygon.attribute("type").value(), '.');
    const bool is_building = type.first.starts_with("building");
    if (!is_building && type.first != "barrier") continue;
    GeoLine outline;
    if (polygon.attribute("geo").as_bool()) {
      for (const Point point : file.shape(polygon)) outline.push_back({point.y, point.x});
    } else {
      if (!location) location = networks.of_polygons(file, network);
      outline = location->on_earth(file.shape(polygon), file, polygon);
    }
    if (!std::ranges::all_of(outline, is_wgs84))
      throw file.fault(polygon, "its shape is not in longitude and latitude");
    Feature feature = with_tags_of(polygon);
    feature.properties.insert(type);
    feature.polygons.push_back({outline});
    is_building ? append_buildings(feature, plane, plan.buildings)
                : append_barriers(feature, plane, plan.barriers);
  }
}

}  // namespace

StreetMap read_sumo(const SourceText& network, const std::optional<SourceText>& polygons,
                    std::optional<LatLon> origin) {
  const XmlFile file(network);
  if (std::string_view(file.root().name()) != "net") {
    throw file.fault(file.root(), "not a SUMO network");
  }
  const Location location(file, origin);
  Junctions junctions;
  for (const pugi::xml_node junction : file.root().children("junction"))
    junctions.emplace(junction.attribute("id").value(), junction);

  StreetMap map;
  std::vector<Feature> roads;
  std::vector<std::vector<float>> heights_m;
  for (const pugi::xml_node edge : file.root().children("edge")) {
    if (!is_road(edge)) continue;
    map.streets.push_back(
        {edge.attribute("id").value(), {}, edge.attribute("from").value(), edge.attribute("to").value()});
    roads.push_back(with_tags_of(edge));
    const std::vector<Point> line = line_of(edge, junctions, file);
    roads.back().lines = {location.on_earth(line, file, edge)};
    heights_m.emplace_back();
    for (const Point point : line) heights_m.back().push_back(static_cast<float>(point.z));
  }
  map.plan.origin = centre_of(roads);
  const Plane plane(map.plan.origin);
  for (std::size_t index = 0; index < roads.size(); ++index) {
    map.streets[index].line = on_plane(roads[index].lines.front(), plane);
    append_ways(roads[index], plane, map.plan.ways);
  }
  level_by_heights(map.plan.ways, heights_m);
  if (polygons) append_polygons(XmlFile(*polygons), file, location, map.plan);
  return map;
}

}  // namespace harborline::importer
