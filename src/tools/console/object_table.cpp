#include "console/object_table.h"

#include "console/plain_text.h"
#include "records/json_text.h"

namespace harborline::console {
namespace {

constexpr std::array kColumns{"moment",    "t",      "segment", "id",     "class",    "status",   "existence",
                              "witnesses", "lat",    "lon",     "v_east", "v_north",  "heading",  "length",
                              "width",     "height", "age",     "stale",  "degraded", "truncated"};

}  // namespace

ObjectTable::ObjectTable(Format format) : is_csv_(format == Format::kCsv) {
  for (const char* name : kColumns)
    before_.push_back(
        fmt::format("{}{}", before_.empty() ? "" : ",", is_csv_ ? "" : fmt::format("\"{}\":", name)));
}

// GDAL takes a column named WKT for the geometry.
std::string ObjectTable::head() const {
  return is_csv_ ? fmt::format("{},WKT\r\n", fmt::join(kColumns, ","))
                 : R"({"type":"FeatureCollection","features":[)";
}

std::string ObjectTable::tail() const { return is_csv_ ? "" : "\n]}\n"; }

std::string ObjectTable::rows(WallTime moment, std::span<const incidents::PlacedObject> objects,
                              const City& city) const {
  const auto cell = [this](const Json& value) { return is_csv_ ? csv_cell(value) : text_of(value); };
  const std::string when = cell(iso_time(moment));
  std::map<std::optional<SegmentId>, std::string> segments{{std::nullopt, cell(nullptr)}};
  std::string text;
  for (const auto& [object, record, segment] : objects) {
    if (!segments.contains(segment)) segments[segment] = cell(city.segment(*segment).name);
    const LatLon place = city.plane().to_lat_lon(object->position);
    const float north_deg = city.plane().north_heading_deg(object->position);
    const Vec2 velocity = turned_clockwise(object->velocity, -north_deg);
    const float heading_deg = std::round(10 * (object->heading_deg - north_deg)) / 10;
    records::JsonText row(text);
    auto before = before_.begin();
    const auto next = [&]() -> std::string_view { return *before++; };
    const auto word = [&](std::string_view plain) { row.text(next(), plain); };
    if (!is_csv_) row.raw(",\n").raw(R"({"type":"Feature","properties":{)");
    row.raw(next()).raw(when).time(next(), record->scene.time).raw(next()).raw(segments[segment]);
    word(fmt::format("{:x}", raw(object->id)));
    word(name_of(object->kind));
    word(name_of(object->status));
    row.fixed<3>(next(), object->existence).integer(next(), object->witnesses);
    row.fixed<7>(next(), place.lat).fixed<7>(next(), place.lon);
    row.fixed<2>(next(), velocity.x).fixed<2>(next(), velocity.y);
    row.fixed<1>(next(), heading_deg - 360 * std::floor(heading_deg / 360));
    for (const float metres : {object->size.length, object->size.width, object->size.height})
      row.fixed<2>(next(), metres);
    row.fixed<3>(next(), object->age_s);
    for (const bool mark : {record->stale, record->scene.degraded, record->scene.truncated})
      row.boolean(next(), mark);
    row.fixed<7>(is_csv_ ? ",POINT (" : R"(},"geometry":{"type":"Point","coordinates":[)", place.lon);
    row.fixed<7>(is_csv_ ? " " : ",", place.lat).raw(is_csv_ ? ")\r\n" : "]}}");
  }
  return text;
}

}  // namespace harborline::console
