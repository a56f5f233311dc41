// The CPU time of asking the map a question, and of reading and writing lines.
//
//   records_cost_bench CITY RECORDING
#include <fmt/format.h>

#include "city/city_file.h"
#include "city/plan_codec.h"
#include "records/log_reader.h"
#include "records/log_writer.h"
#include "records/report_reader.h"
#include "records/report_writer.h"

namespace harborline {
namespace {

constexpr int kPasses = 9;
constexpr std::size_t kSampleBytes = 16 << 20;

// The best pass, which a busy machine's interruptions leave alone. `step` returns something of its result.
void measure(std::string_view name, std::size_t count, auto&& step) {
  std::chrono::duration<double, std::nano> best = 1h;
  for (int pass = 0; pass < kPasses; ++pass) {
    const auto start = std::chrono::steady_clock::now();
    for (std::size_t index = 0; index < count; ++index) {
      [[maybe_unused]] const volatile auto kept = step(index);
    }
    best = std::min<decltype(best)>(best, std::chrono::steady_clock::now() - start);
  }
  fmt::print("{:<44}{:>12.0f} ns\n", name, best.count() / static_cast<double>(count));
}

void measure_map(const City& city, const std::vector<RecordedReport>& reports) {
  const Plane& plane = city.plane();
  std::vector<Vec2> places;
  places.reserve(reports.size());
  for (const RecordedReport& recorded : reports) places.push_back(plane.to_plane(recorded.report.position));
  const std::size_t count = places.size();
  std::vector<RegionId> regions;
  std::vector<Wall> walls;
  const Area& area = city.tracked_area(RegionId{0});
  measure("a place, to the plane", count,
          [&](auto i) { return plane.to_plane(reports[i].report.position).x; });
  measure("a place, from the plane", count, [&](auto i) { return plane.to_lat_lon(places[i]).lat; });
  measure("segment_at", count, [&](auto i) { return city.segment_at(places[i]).has_value(); });
  measure("regions_near, 80 m", count,
          [&](auto i) { return regions.clear(), city.regions_near(places[i], 80, regions), regions.size(); });
  measure("walls_near, 80 m", count,
          [&](auto i) { return walls.clear(), city.walls_near(places[i], 80, walls), walls.size(); });
  measure("Area::contains", count, [&](auto i) { return area.contains(places[i]); });
  measure("indexing the city", 1, [&](auto) { return City(city.plan()).region_count(); });
  measure("indexing it, and building every area", 1, [&](auto) {
    const City fresh(city.plan());
    for (std::uint32_t id = 0; id < fresh.segments().size(); ++id) {
      fresh.scene_area(SegmentId{id});
      fresh.tracked_area(fresh.segment(SegmentId{id}).region);
    }
    return fresh.region_count();
  });
}

void measure_lines(const City& city, const records::LineBlock& block,
                   const std::vector<RecordedReport>& reports) {
  SceneRecord record;
  for (const RecordedReport& recorded : reports) {
    const Report& report = recorded.report;
    if (record.scene.objects.size() == 100) break;
    record.scene.objects.push_back({.kind = ObjectClass::kCar,
                                    .position = city.plane().to_plane(report.position),
                                    .velocity = direction_of(report.heading_deg) * report.speed_mps,
                                    .heading_deg = report.heading_deg,
                                    .size = typical_size(ObjectClass::kCar)});
  }
  records::VehicleNames names;
  const records::LogFormat format{city, names};
  RecordedReport parsed;
  std::string text;
  measure("parsing a report", reports.size(),
          [&](auto i) { return records::parse_report(block.lines[i], parsed), parsed.vehicle.size(); });
  measure("writing a report", reports.size(),
          [&](auto i) { return text.clear(), records::append_report(reports[i], text), text.size(); });
  measure("writing a scene of 100 objects", 500,
          [&](auto) { return text.clear(), format.append(record, text), text.size(); });
  measure("parsing it", 500, [&](auto) { return records::parse_record({text}, city, names).has_value(); });
}

void run(const char* city_path, const char* recording_path) {
  const City city = read_city(city_path);
  records::LineReader reader(recording_path);
  records::LineBlock block;
  if (!reader.next_block(block, kSampleBytes)) throw Error("{}: it is empty", recording_path);
  std::vector<RecordedReport> reports(block.lines.size());
  for (std::size_t index = 0; index < reports.size(); ++index)
    records::parse_report(block.lines[index], reports[index]);
  fmt::print("{} segments, {} regions and {} buildings in {} KiB; reports of {} bytes\n",
             city.segments().size(), city.region_count(), city.buildings().size(),
             to_message(city.plan()).ByteSizeLong() >> 10, block.storage.size() / reports.size());
  measure_map(city, reports);
  measure_lines(city, block, reports);
}

}  // namespace
}  // namespace harborline

int main(int argc, char** argv) {
  try {
    if (argc != 3) throw harborline::Error("usage: records_cost_bench CITY RECORDING");
    harborline::run(argv[1], argv[2]);
  } catch (const std::exception& error) {
    std::fprintf(stderr, "%s\n", error.what());
    return 2;
  }
}
