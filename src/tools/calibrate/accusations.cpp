#include "calibrate/accusations.h"

#include "calibrate/clear_view.h"
#include "calibrate/driving_time.h"
#include "replay/replay.h"

namespace harborline::calibrate {
namespace {

// A longer wait between two reports is a stop, and no driving.
constexpr Duration kLongestInterval = 6s;
// More would bear more liars, and would pass more makes whose rare errors last.
constexpr double kMostLiarsShare = 0.03;
// A report may follow the last before any scene has shown that one.
constexpr Duration kSceneLag = 200ms;

struct Drive {
  std::string vehicle;
  std::optional<MakeId> make;
  WallTime last;
  Duration unaccused{};
  bool is_accused = false;
  bool is_held = false;
  Eye eye;
  WallTime witnessed;  // By the latest scene that shows it.
  DrivingTime driving;

  void read(const Scene& scene, const Stamp& stamp) {
    is_accused |= stamp.down_weighted();
    is_held |= stamp.down_weighted() && stamp.held;
    const auto tries_it = [&](const SceneObject& object) {
      return object.status == Status::kVerified && has_in_sector(eye, object);
    };
    if (std::ranges::any_of(scene.objects, tries_it)) witnessed = scene.time;
  }

  void add(const Plane& plane, const RecordedReport& recorded) {
    const bool is_witnessed = witnessed >= last - kSceneLag;
    const Duration interval = recorded.arrives - std::exchange(last, recorded.arrives);
    eye = eye_of(plane, recorded.report);
    const bool counts = is_witnessed && !is_accused && abs(interval) <= kLongestInterval;
    unaccused += driving.add(recorded, eye.place, counts ? interval : Duration{});
  }
};

Accusations sum_of(const std::vector<const Drive*>& drives) {
  const auto most_liars =
      static_cast<std::size_t>(std::lround(kMostLiarsShare * static_cast<double>(drives.size())));
  Accusations sum;
  for (const Drive* drive : drives) {
    if (drive->is_held && sum.set_aside.size() < most_liars) {
      sum.set_aside.push_back(drive->vehicle);
    } else {
      sum.driven_s += seconds(drive->unaccused);
      sum.count += drive->is_accused ? 1 : 0;
    }
  }
  return sum;
}

}  // namespace

std::map<MakeId, Accusations> count_accusations(const City& city, const judge::SensorModel& model,
                                                const Source& source, const Tallied& tallied,
                                                replay::WorkerPool* pool) {
  std::map<VehicleId, Drive> drives;
  replay::Replay replay(city, model, {}, pool);
  const auto read_scenes = [&] {
    for (const Record& record : replay.take_records()) {
      const auto* scene = std::get_if<SceneRecord>(&record);
      if (scene == nullptr) continue;
      for (const Contributor& contributor : scene->vehicles) {
        if (contributor.stamp) drives[contributor.vehicle].read(scene->scene, *contributor.stamp);
      }
    }
  };
  source([&](RecordedReport report) {
    Drive& drive = drives[vehicle_id(report.vehicle)];
    if (drive.vehicle.empty()) drive = {report.vehicle, tallied(report), report.arrives};
    drive.add(city.plane(), report);
    replay.feed(std::move(report));
    read_scenes();
  });
  replay.finish();
  read_scenes();

  std::map<MakeId, std::vector<const Drive*>> by_make;
  for (const auto& [vehicle, drive] : drives) {
    if (drive.make) by_make[*drive.make].push_back(&drive);
  }
  std::map<MakeId, Accusations> sums;
  for (const auto& [make, its_drives] : by_make) sums[make] = sum_of(its_drives);
  return sums;
}

}  // namespace harborline::calibrate
