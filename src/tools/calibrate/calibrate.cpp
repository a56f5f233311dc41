#include "calibrate/calibrate.h"

#include "base/error.h"
#include "base/progress.h"
#include "replay/intake.h"

namespace harborline::calibrate {
namespace {

// The false flags allowed to each limit, for each ten-minute drive. Less gives longer limits.
constexpr double kFlagsPerDrive = 0.0003;
constexpr double kDriveS = 600;
constexpr double kLongestLimitS = 600;
// With less than this, a fit would be mostly noise.
constexpr double kLeastJudgedS = 600;
constexpr float kLeastLooks = 200;
// The powers of cars' stretch that other limits take at the least. More is safer, and catches later.
constexpr float kLargePower = 0.85F;
constexpr float kMislabelPower = 0.5F;
constexpr float kMovedPower = 0.25F;
constexpr float kHighestMissRate = 0.99F;

void add(const Census& part, Census& whole) {
  for (const auto& [vehicle, judged_s] : part.vehicles) whole.vehicles[vehicle] += judged_s;
  for (Limit limit = 0; limit < kLimitCount; ++limit) {
    for (const auto& [vehicle, runs] : part.runs[limit]) {
      for (const auto& [length, count] : runs) whole.runs[limit][vehicle][length] += count;
    }
  }
  for (std::size_t family = 0; family < fusion::kFamilyCount; ++family) {
    for (std::size_t band = 0; band < fusion::kBandCount; ++band)
      whole.open_misses[family][band] += part.open_misses[family][band];
  }
  whole.position_sigma_m += part.position_sigma_m;
  whole.size_sigma += part.size_sigma;
  whole.ghost_returns += part.ghost_returns;
}

void fit_limits(Census& census, double judged_s, trust::SensorModel& model) {
  for (Limit limit = 0; limit < kLimitCount; ++limit) {
    std::vector<RunCounts> fleet;
    fleet.reserve(census.vehicles.size());
    for (const auto& entry : census.vehicles) fleet.push_back(std::move(census.runs[limit][entry.first]));
    if (const auto reports = rare_length(std::move(fleet), kFlagsPerDrive * judged_s / kDriveS)) {
      const std::span<float> limits_s = limits_in(model, limit);
      const double stretch = std::max(*reports * double{kReportS} / limits_s.front(), 1.0);
      for (float& limit_s : limits_s)
        limit_s = static_cast<float>(std::min(limit_s * stretch, kLongestLimitS));
    }
  }
}

// Trucks, and errors of place or size, give too few long runs to show their tails. They share their causes
// with the misses and ghosts of cars, so they take some of that stretch.
void share_stretch(trust::SensorModel& model) {
  const trust::SensorModel defaults;
  const trust::FamilyModel& car = model.of(fusion::Family::kCar);
  const float misses = car.miss_limit_s[0] / defaults.of(fusion::Family::kCar).miss_limit_s[0];
  const float ghosts = car.ghost_limit_s / defaults.of(fusion::Family::kCar).ghost_limit_s;
  const auto at_least = [](float& limit_s, float default_s, float stretch, float power) {
    limit_s = std::max(limit_s, default_s * std::pow(stretch, power));
  };
  trust::FamilyModel& large = model.families[raw(fusion::Family::kLarge)];
  const trust::FamilyModel& usual = defaults.of(fusion::Family::kLarge);
  for (std::size_t band = 0; band < fusion::kBandCount; ++band)
    at_least(large.miss_limit_s[band], usual.miss_limit_s[band], misses, kLargePower);
  at_least(large.ghost_limit_s, usual.ghost_limit_s, std::max(misses, ghosts), kLargePower);
  at_least(model.mislabel_limit_s, defaults.mislabel_limit_s, std::max(misses, ghosts), kMislabelPower);
  at_least(model.moved_limit_s, defaults.moved_limit_s, misses, kMovedPower);
}

void raise_to(const trust::Rate& measured, float prior_samples, float& value) {
  value = std::max(value, measured.mean(value, prior_samples));
}

void fit_rates(const Census& census, trust::SensorModel& model) {
  for (std::size_t family = 0; family < fusion::kFamilyCount; ++family) {
    for (std::size_t band = 0; band < fusion::kBandCount; ++band) {
      float& rate = model.families[family].miss_rate[band];
      raise_to(census.open_misses[family][band], kLeastLooks, rate);
      rate = std::min(rate, kHighestMissRate);
    }
  }
  raise_to(census.position_sigma_m, 1, model.position_sigma_m);
  raise_to(census.size_sigma, 1, model.size_sigma);
  raise_to(census.ghost_returns, kLeastLooks, model.ghost_recurrence);
}

}  // namespace

Calibration::Calibration(const City& city, replay::Crew* crew) {
  const auto make_taker = [this] { return std::make_unique<CensusTaker>(censuses_.emplace_back()); };
  replay_ = std::make_unique<replay::Replay>(city, defaults_, make_taker, crew);
}

void Calibration::feed(RecordedReport report) {
  invariant(replay_ != nullptr, "a calibration is fed before it is finished");
  replay_->feed(std::move(report));
  replay_->take_records();
}

trust::SensorModel Calibration::finish() {
  invariant(replay_ != nullptr, "a calibration is finished once");
  replay_->finish();
  replay_.reset();  // Closes the runs that are still open.
  Census whole;
  for (const Census& part : censuses_) add(part, whole);
  double judged_s = 0;
  for (const auto& entry : whole.vehicles) judged_s += entry.second;
  if (judged_s < kLeastJudgedS) {
    throw Error("the recording has {:.0f} s of driving on this city's roads, and a fit needs {:.0f} s",
                judged_s, kLeastJudgedS);
  }
  trust::SensorModel model;
  fit_rates(whole, model);
  fit_limits(whole, judged_s, model);
  share_stretch(model);
  return model;
}

trust::SensorModel calibrate_file(const City& city, const std::filesystem::path& reports) {
  records::VehicleNames names;
  replay::Intake intake(reports, names);
  replay::Crew crew(replay::threads_for(city), [&] { return intake.parse_some(); });
  Calibration calibration(city, &crew);
  Progress progress;
  const auto feed = [&](RecordedReport& report) {
    calibration.feed(std::move(report));
    progress.show("read {} reports", intake.reports());
  };
  intake.drain(crew, feed, [] {});
  fmt::print(stderr, "read {} reports, and skipped {} broken lines\n", intake.reports(),
             intake.broken_lines());
  return calibration.finish();
}

}  // namespace harborline::calibrate
