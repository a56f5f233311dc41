#include "console/past.h"

#include "console/watch.h"

namespace harborline::console {

Json json_of(const std::optional<incidents::Span>& span) {
  return span ? Json{{"from", unix_seconds(span->from)}, {"to", unix_seconds(span->to)}} : Json();
}

Json json_of(std::span<const incidents::Hole> holes) {
  Json list = Json::array();
  for (const incidents::Hole& hole : holes) {
    Json& entry = list.emplace_back(json_of(hole.span));
    entry["region"] = hole.region == kNoRegion ? Json() : Json(region_name(hole.region));
    entry["cause"] = hole.cause;
  }
  return list;
}

std::string moment_in(const std::filesystem::path& path, const std::set<RegionId>& regions, WallTime time,
                      const Erasures& erasures) {
  incidents::Archive archive(path, incidents::Archive::kRead);
  const std::vector wanted(regions.begin(), regions.end());
  records::VehicleNames names;
  const records::LogFormat format{archive.map_at(time), names};
  std::map<SegmentId, SceneRecord> latest;
  for (SceneRecord& record : archive.scenes(wanted, {time - 1s, time}, names))
    latest[record.scene.segment] = std::move(record);
  std::string scenes;
  for (auto& [segment, record] : latest) {
    if (raw(segment) >= format.city.segments().size()) continue;
    erasures.mask(record);
    keep_to_its_segment(record, format.city);
    scenes += scenes.empty() ? R"({"age":0,"scene":)" : R"(,{"age":0,"scene":)";
    format.append(record, scenes);
    scenes += '}';
  }
  return fmt::format(R"({{"answers":[{}],"holes":{}}})", scenes,
                     text_of(json_of(archive.holes(wanted, {time - 100ms, time}))));
}

}  // namespace harborline::console
