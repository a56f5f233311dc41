#include "tests/check/clean_run.h"

namespace harborline::check {
namespace {

void add_vehicle(CleanRun& run, int step, std::size_t index) {
  const std::string name(CleanRun::kNames.at(index));
  const VehicleId vehicle = vehicle_id(name);
  const WallTime time = CleanRun::time_at(step);
  const Vec2 position{-10 * static_cast<float>(index), 0};
  const bool liar = index == CleanRun::kLiar;
  const bool flagged = liar && step >= CleanRun::kFlagStep;
  const auto version = static_cast<std::uint64_t>(step) + 1;
  SceneRecord& scene = run.scenes.back();
  scene.vehicles.push_back(
      {vehicle, flagged ? Stamp{version, 0.25F, 1} : Stamp{version, 0.875F, 0}, position});
  scene.scene.objects.push_back({ObjectId{10U + static_cast<std::uint32_t>(index)}, ObjectClass::kCar,
                                 Status::kUnverified, 0, position});
  run.deliveries.push_back(
      {vehicle, time, 20ms, scene.scene.segment, scene.scene.frame, static_cast<std::uint32_t>(version)});
  Report report{.measured = time, .position = run.city.plane().to_lat_lon(position)};
  if (liar && step >= CleanRun::kLieStep) {
    run.truth.back().lies.push_back(
        {vehicle, LieKind::kHidden, "hider", ObjectClass::kTruck, 7, CleanRun::kTruck, true, true});
  } else {
    report.objects.push_back(
        {.kind = ObjectClass::kTruck, .offset = CleanRun::kTruck - position + Vec2{0.5F, 0}});
  }
  run.reports.push_back({name, "", time, report});
  if (step == 0) run.truth.back().joined.push_back({name, "", liar});
}

}  // namespace

CleanRun::CleanRun()
    : city({53.54, 9.97}, {{"quay", {{-200, 0}, {200, 0}}}, {"far", {{-200, 900}, {200, 900}}}}) {
  for (int step = 0; step < kSteps; ++step) {
    const SceneObject truck{ObjectId{1}, ObjectClass::kTruck, Status::kVerified, 2, kTruck + Vec2{0, 0.25F}};
    scenes.push_back({{SegmentId{0}, FrameNumber{100U + step}, time_at(step) + 10ms, false, false, {truck}}});
    truth.push_back(
        {.time = time_at(step), .objects = std::vector<TrueObject>{{7, ObjectClass::kTruck, kTruck}}});
    for (std::size_t index = 0; index < kNames.size(); ++index) add_vehicle(*this, step, index);
  }
  flags.push_back(
      {vehicle_id("liar"), 1, time_at(kFlagStep), FlagKind::kHidden, ObjectClass::kTruck, kTruck});
}

std::vector<Record> CleanRun::log() const {
  std::vector<Record> records(scenes.begin(), scenes.end());
  records.insert(records.end(), flags.begin(), flags.end());
  records.insert(records.end(), events.begin(), events.end());
  records.insert(records.end(), deliveries.begin(), deliveries.end());
  std::ranges::stable_sort(records, {}, time_of);
  return records;
}

Summary CleanRun::summary() const {
  Checker checker(city, options);
  for (const TruthFrame& frame : truth) checker.add(frame);
  for (const RecordedReport& report : reports) checker.add(report);
  for (const Record& record : log()) checker.add(record);
  return checker.finish();
}

std::vector<std::string_view> CleanRun::breaches() const { return names_of_breaches(summary()); }

std::vector<std::string_view> names_of_breaches(const Summary& summary) {
  const Breaches breaches = breaches_in(summary);
  std::vector<std::string_view> names;
  for (std::size_t kind = 0; kind < kBreachKinds.size(); ++kind)
    if (breaches[static_cast<Breach>(kind)].count > 0) names.push_back(kBreachKinds.at(kind).name);
  return names;
}

}  // namespace harborline::check
