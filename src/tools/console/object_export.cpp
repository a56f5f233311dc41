#include "console/object_export.h"

#include <oneapi/tbb/parallel_for.h>

#include "base/progress.h"

namespace harborline::console {
namespace {

using incidents::Span;

// So much of the city is in memory at once.
constexpr Duration kStep = 10s;
// A moment has the scenes of this long after it. Longer waits for a slow region, and blurs the moment.
constexpr Duration kLongestMoment = 500ms;

std::vector<RegionId> regions_of(const City& city, std::optional<SegmentId> only) {
  if (only) return {city.segment(*only).region};
  std::vector<RegionId> regions(city.region_count());
  for (std::size_t index = 0; index < regions.size(); ++index) regions[index] = static_cast<RegionId>(index);
  return regions;
}

// A map holds from one of these to the next.
std::vector<WallTime> eras_of(incidents::Archive& archive, Span span) {
  std::vector<WallTime> times = archive.new_maps(span);
  times.insert(times.begin(), span.from);
  times.push_back(span.to);
  return times;
}

}  // namespace

Exported export_objects(incidents::Archive& archive, const ExportPlan& plan,
                        const std::function<void(std::string_view)>& write) {
  const ObjectTable table(plan.format);
  const Duration exposure = std::min(plan.every, kLongestMoment);
  Exported exported;
  Progress progress;
  const auto add = [&](std::span<const WallTime> moments, WallTime end, const City& city) {
    const std::vector<RegionId> regions = regions_of(city, plan.segment);
    const Span step{moments.front(), std::min(moments.back() + exposure, end)};
    records::VehicleNames unused;
    const std::vector<SceneRecord> scenes = archive.scenes(regions, step, unused);
    // The keeper may have dropped the oldest meanwhile.
    std::ranges::move(archive.holes(regions, {step.from, std::min(moments.back() + plan.every, end)}),
                      std::back_inserter(exported.holes));
    archive.let_go();  // The output's reader may take any time.
    std::vector<std::pair<std::size_t, std::string>> texts(moments.size());
    tbb::parallel_for(std::size_t{0}, moments.size(), [&](std::size_t index) {
      const auto first_from = [&](WallTime time) {
        return std::ranges::lower_bound(scenes, time, {},
                                        [](const SceneRecord& one) { return one.scene.time; });
      };
      auto objects =
          incidents::snapshot_of({first_from(moments[index]), first_from(moments[index] + exposure)}, city);
      if (plan.segment) std::erase_if(objects, [&](const auto& one) { return one.segment != plan.segment; });
      texts[index] = {objects.size(), table.rows(moments[index], objects, city)};
    });
    for (const auto& [rows, text] : texts) {
      if (rows == 0) continue;
      write(exported.rows == 0 ? table.first_of(text) : text);
      exported.rows += rows;
      ++exported.moments;
    }
    progress.show_share("exporting", (step.to - plan.span.from) / 1s, (plan.span.to - plan.span.from) / 1s);
  };

  write(table.head());
  const std::vector<WallTime> eras = eras_of(archive, plan.span);
  WallTime moment(plan.every * ((plan.span.from.time_since_epoch() + plan.every - 1us) / plan.every));
  for (std::size_t era = 0; era + 1 < eras.size(); ++era) {
    const City city = archive.map_at(eras[era]);
    while (moment < eras[era + 1]) {
      std::vector<WallTime> moments;
      for (const WallTime end = std::min(moment + kStep, eras[era + 1]); moment < end; moment += plan.every)
        moments.push_back(moment);
      add(moments, eras[era + 1], city);
    }
  }
  write(table.tail());
  exported.holes = incidents::joined(std::move(exported.holes));
  return exported;
}

}  // namespace harborline::console
