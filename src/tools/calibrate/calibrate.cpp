#include "calibrate/calibrate.h"

#include "base/error.h"
#include "calibrate/boosting.h"
#include "calibrate/limits.h"
#include "replay/replay.h"

namespace harborline::calibrate {
namespace {

using judge::MakeModel;

constexpr std::size_t kMostSamples = 1'000'000;
// Within one make the live rates only say where and when a sample was taken, so its own trees don't use them.
constexpr Boosting kBoosting{.trees = 24, .rate = 0.3F, .least_rare = 12};
constexpr Boosting kTruckBoosting{.trees = 40, .rate = 0.3F, .least_rare = 8};
constexpr double kLeastTruckViews = 10'000;  // Fewer can't show that any view is a sure one.
// A vehicle's blindness in good views counts for at most this many times that of the vehicle at this
// quantile,
constexpr double kMostTimesBlinder = 2;
constexpr double kHonestQuantile = 0.85;
constexpr double kOneSpellSamples = 6;  // or else for one short spell.

// A hider can't teach the trees that its make is blind, yet an honest vehicle's rare view still counts.
void bound_influence(std::vector<Sample>& samples, Family family, const sight::Forest& forest) {
  struct Looks {
    double all = 0;
    std::vector<Sample*> blind;
    double blind_weight = 0;
  };
  std::map<VehicleId, Looks> vehicles;
  for (Sample& sample : samples) {
    if (sample.view[sight::kFamily] != raw(family) ||
        sight::odds_nats(forest, sample.view) < sight::kCoveredNats)
      continue;
    Looks& looks = vehicles[sample.vehicle];
    looks.all += sample.weight;
    if (!sample.blind) continue;
    looks.blind.push_back(&sample);
    looks.blind_weight += sample.weight;
  }
  if (vehicles.empty()) return;
  std::vector<double> shares;
  shares.reserve(vehicles.size());
  for (const auto& [vehicle, looks] : vehicles) shares.push_back(looks.blind_weight / looks.all);
  std::ranges::sort(shares);
  const double most_share =
      kMostTimesBlinder *
      shares[static_cast<std::size_t>(kHonestQuantile * static_cast<double>(shares.size()))];
  for (const auto& [vehicle, looks] : vehicles) {
    const double most = std::max(most_share * looks.all, kOneSpellSamples);
    for (Sample* sample : looks.blind)
      sample->weight *= static_cast<float>(std::min(most / looks.blind_weight, 1.0));
  }
}

sight::Rates mean_rates(const MakeRecord& record) {
  sight::Rates rates{};
  for (std::size_t rate = 0; rate < sight::kRateCount; ++rate)
    rates[rate] = static_cast<float>(std::round(record.rate_seconds[rate] / record.judged_s * 1e4) / 1e4);
  return rates;
}

// These begin from nothing, since the built-in trees' mistakes about a make are slow to unlearn.
sight::Forest fit_truck_views(std::span<const Sample> samples, int threads) {
  Examples examples{sight::kCloseFeatures};
  double views = 0;
  for (const Sample& sample : samples) {
    if (sample.close.empty()) continue;
    examples.add(sample.close, !sample.blind, sample.weight, 0);
    views += sample.weight;
  }
  Boosting boosting = kTruckBoosting;
  boosting.threads = threads;
  return views < kLeastTruckViews ? sight::Forest{} : boost(examples, boosting);
}

void fit_views(MakeRecord& record, int threads, MakeModel& model) {
  for (std::size_t family = 0; family < kFamilyCount; ++family)
    bound_influence(record.samples, static_cast<Family>(family), model.forest);
  thin_out(record.samples, kMostSamples);
  Boosting boosting = kBoosting;
  boosting.threads = threads;
  model.forest = boost_views(std::move(model.forest), record.samples, boosting, sight::kMissedLikeThis);
  model.truck_forest = fit_truck_views(record.samples, threads);
}

}  // namespace

Calibration calibrate(const City& city, const Source& source, replay::WorkerPool* pool,
                      const std::set<MakeId>& spared) {
  Calibration calibration;
  double longest_s = 0;
  auto& open_nats = calibration.open_nats;
  for (auto& [make, record] : record_makes(city, {}, source, pool)) {
    calibration.driven_s[record.name] = record.witnessed_s;
    longest_s = std::max(longest_s, record.witnessed_s);
    if (record.witnessed_s < kLeastDrivenS) continue;
    MakeModel model = judge::built_in_model();
    model.name = record.name;
    suit_to_rates(mean_rates(record), model, spared.contains(make));
    fit_views(record, pool != nullptr ? static_cast<int>(replay::threads_for(city)) : 1, model);
    calibration.paces[make] = slow_pace_of(record);
    open_nats[make] = open_view_nats(record.samples, model.forest);
    calibration.model.put(std::move(model));
  }
  if (calibration.model.makes.empty())
    throw Error(
        "no make has over {:.0f} s of driving on this city's roads among witnesses of two other groups, and "
        "a fit needs {:.0f} s",
        longest_s, kLeastDrivenS);
  Sweep sweep;
  sweep_thresholds(city, calibration.model, source, pool, sweep);
  for (auto& [make, model] : calibration.model.makes) {
    fit_thresholds(sweep.reached_by(make), model, spared.contains(make));
  }
  return calibration;
}

}  // namespace harborline::calibrate
