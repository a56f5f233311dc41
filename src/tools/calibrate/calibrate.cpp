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
constexpr Boosting kBoosting{.trees = 24, .rate = 0.3F, .least_blind = 12};
// The share of vehicles, the most often blind in clear views, that is left out in case they are liars.
constexpr double kSuspectShare = 0.03;
// This share of the views that have nothing near the line of sight must be strong enough to convict.
constexpr double kOpenViewsClear = 0.9;
constexpr float kLeastClearNats = 2.5F;
// A make's limits grow only once its long runs are this much commoner than in its recording.
constexpr float kLongRunsLeeway = 1.5F;

void drop_suspects(std::vector<Sample>& samples, const MakeModel& model) {
  std::map<VehicleId, std::pair<double, double>> vehicles;
  for (const Sample& sample : samples) {
    if (sight::odds_of_seeing_nats(model.forest, sample.view) < trust::kCoveredNats) continue;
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
  std::erase_if(samples, [&](const Sample& sample) { return suspects.contains(sample.vehicle); });
}

// Sensors that lose objects even in the open never have a view as sure as the built-in model asks for.
void fit_clear_nats(std::span<const Sample> samples, MakeModel& model) {
  trust::ByFamily<std::vector<std::pair<float, float>>> open;
  trust::ByFamily<double> weights{};
  for (const Sample& sample : samples) {
    const sight::View& view = sample.view;
    const auto family = static_cast<std::size_t>(view[sight::kFamily]);
    const float near_m = is_small(static_cast<Family>(family)) ? 20 : 45;
    if (view[sight::kFlatWide] < 0.9F || view[sight::kRound] < 0.9F || view[sight::kRangeM] > near_m ||
        view[sight::kInsideListM] < 2)
      continue;
    open[family].emplace_back(sight::odds_of_seeing_nats(model.forest, view), sample.weight);
    weights[family] += sample.weight;
  }
  for (std::size_t family = 0; family < kFamilyCount; ++family) {
    std::ranges::sort(open[family]);
    double below = 0;
    for (const auto& [nats, weight] : open[family]) {
      if ((below += weight) < (1 - kOpenViewsClear) * weights[family]) continue;
      model.clear_nats[family] =
          std::clamp(std::floor(nats * 10) / 10, kLeastClearNats, model.clear_nats[family]);
      break;
    }
  }
}

MakeModel fit_views(MakeRecord& record, int threads) {
  MakeModel model = trust::built_in_model();
  model.name = record.name;
  for (std::size_t rate = 0; rate < trust::kRateCount; ++rate) {
    const float leeway = rate == trust::kLongGhosts || rate == trust::kLongErrors ? kLongRunsLeeway : 1;
    const auto usual =
        static_cast<float>(std::round(record.rate_seconds[rate] / record.driven_s * 1e4) / 1e4);
    if (usual > model.least[rate]) model.least[rate] = usual * leeway;
    model.usual[rate] = model.least[rate];
  }
  drop_suspects(record.samples, model);
  thin_out(record.samples, kMostSamples);
  Boosting boosting = kBoosting;
  boosting.threads = threads;
  model.forest = boost(std::move(model.forest), record.samples, boosting);
  fit_clear_nats(record.samples, model);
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
  for (auto& [make, record] : record_makes(city, {}, source, pool)) {
    calibration.driven_s[record.name] = record.driven_s;
    longest_s = std::max(longest_s, record.driven_s);
    if (record.driven_s >= kLeastDrivenS)
      calibration.model.put(
          fit_views(record, pool != nullptr ? static_cast<int>(replay::threads_for(city)) : 1));
  }
  if (calibration.model.makes.empty())
    throw Error("no make has over {:.0f} s of driving on this city's roads, and a fit needs {:.0f} s",
                longest_s, kLeastDrivenS);
  const auto records = record_makes(city, calibration.model, source, pool);
  for (auto& [make, model] : calibration.model.makes) fit_limits(records.at(make), model);
  return calibration;
}

Calibration calibrate_file(const City& city, const std::filesystem::path& reports) {
  const bool once_only = reports == "-" || std::filesystem::is_fifo(reports);
  const std::filesystem::path path = once_only ? spool(reports) : reports;
  records::VehicleNames names;
  std::array inputs{replay::ReportPipeline(path, names), replay::ReportPipeline(path, names)};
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
