#include "calibrate/calibrate.h"

#include <unistd.h>

#include <set>

#include "base/error.h"
#include "base/file.h"
#include "base/progress.h"
#include "calibrate/boosting.h"
#include "calibrate/limits.h"
#include "replay/replay.h"
#include "replay/report_pipeline.h"

namespace harborline::calibrate {
namespace {

using trust::MakeModel;

constexpr std::size_t kMostSamples = 1'000'000;
// Within one make the live rates only say where and when a sample was taken, so its own trees don't use them.
constexpr Boosting kBoosting{
    .trees = 24, .rate = 0.3F, .least_blind = 12, .features = sight::kMissedLikeThis};
// The share of vehicles, the most often blind to a family in clear views, that is left out in case they are
// liars.
constexpr double kSuspectShare = 0.03;

void drop_suspects(std::vector<Sample>& samples, Family family, const MakeModel& model) {
  const auto of_family = [&](const Sample& sample) { return sample.view[sight::kFamily] == raw(family); };
  std::map<VehicleId, std::pair<double, double>> vehicles;
  for (const Sample& sample : samples) {
    if (!of_family(sample) || sight::odds_of_seeing_nats(model.forest, sample.view) < trust::kCoveredNats)
      continue;
    vehicles[sample.vehicle].first += sample.blind ? sample.weight : 0;
    vehicles[sample.vehicle].second += sample.weight;
  }
  std::vector<std::pair<double, VehicleId>> ranked;
  ranked.reserve(vehicles.size());
  for (const auto& [vehicle, looks] : vehicles)
    ranked.emplace_back(-looks.first / (looks.second + 100), vehicle);
  std::ranges::sort(ranked);
  std::set<VehicleId> suspects;
  for (std::size_t rank = 0;
       static_cast<double>(rank) + 0.5 < kSuspectShare * static_cast<double>(ranked.size()); ++rank)
    suspects.insert(ranked[rank].second);
  std::erase_if(samples,
                [&](const Sample& sample) { return of_family(sample) && suspects.contains(sample.vehicle); });
}

MakeModel fit_views(MakeRecord& record, int threads) {
  MakeModel model = trust::built_in_model();
  model.name = record.name;
  trust::Rates rates{};
  for (std::size_t rate = 0; rate < trust::kRateCount; ++rate)
    rates[rate] = static_cast<float>(std::round(record.rate_seconds[rate] / record.driven_s * 1e4) / 1e4);
  suit_to_rates(rates, model);
  for (std::size_t family = 0; family < kFamilyCount; ++family)
    drop_suspects(record.samples, static_cast<Family>(family), model);
  thin_out(record.samples, kMostSamples);
  Boosting boosting = kBoosting;
  boosting.threads = threads;
  model.forest = boost(std::move(model.forest), record.samples, boosting);
  return model;
}

// A copy of what can be read only once. It has no name in any folder, and ends with the process.
std::filesystem::path spool(const std::filesystem::path& path) {
  std::FILE* copy = std::tmpfile();
  if (copy == nullptr) throw Error("can't make a temporary copy of {}", path.string());
  const std::filesystem::path name = fmt::format("/proc/self/fd/{}", fileno(copy));
  InputFile in(path);
  OutputFile out(name);
  std::vector<char> buffer(1 << 20);
  for (std::size_t size = 0; (size = in.read_some(buffer)) > 0;) out.write({buffer.data(), size});
  out.flush();
  return name;
}

}  // namespace

Calibration calibrate(const City& city, const Source& source, replay::WorkerPool* pool) {
  Calibration calibration;
  double longest_s = 0;
  auto& open_nats = calibration.open_nats;
  for (auto& [make, record] : record_makes(city, {}, source, pool)) {
    calibration.driven_s[record.name] = record.driven_s;
    longest_s = std::max(longest_s, record.driven_s);
    if (record.driven_s < kLeastDrivenS) continue;
    MakeModel model = fit_views(record, pool != nullptr ? static_cast<int>(replay::threads_for(city)) : 1);
    open_nats[make] = open_view_nats(record.samples, model.forest);
    suit_to_open_views(open_nats[make], model);
    calibration.model.put(std::move(model));
  }
  if (calibration.model.makes.empty())
    throw Error("no make has over {:.0f} s of driving on this city's roads, and a fit needs {:.0f} s",
                longest_s, kLeastDrivenS);
  Sweep sweep(calibration.model);
  sweep_thresholds(city, calibration.model, source, pool, sweep);
  for (auto& [make, model] : calibration.model.makes) {
    fit_thresholds(sweep.reached_by(make), open_nats.at(make), model);
  }
  return calibration;
}

Calibration calibrate_file(const City& city, const std::filesystem::path& reports) {
  const bool once_only = reports == "-" || std::filesystem::is_fifo(reports);
  const std::filesystem::path path = once_only ? spool(reports) : reports;
  records::VehicleNames names;
  std::array inputs{replay::ReportPipeline(path, names),
                    replay::ReportPipeline(path, names, replay::ReportPipeline::kQuiet)};
  std::atomic<std::size_t> pass = 0;
  replay::WorkerPool pool(replay::threads_for(city),
                          [&] { return inputs[std::min<std::size_t>(pass, 1)].parse_some(); });
  Progress progress;
  const Source source = [&](const std::function<void(RecordedReport)>& take) {
    replay::ReportPipeline& input = inputs[pass];
    const auto feed = [&](RecordedReport& report) {
      take(std::move(report));
      progress.show("pass {} of 2: read {} reports", pass + 1, input.reports());
    };
    input.drain(pool, feed, [] {});
    if (pass++ == 0)
      fmt::print(stderr, "read {} reports, and skipped {} broken lines\n", input.reports(),
                 input.broken_lines());
  };
  return calibrate(city, source, &pool);
}

}  // namespace harborline::calibrate
