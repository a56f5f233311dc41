#include "evaluate/study.h"

#include <future>
#include <utility>

#include "calibrate/calibrate.h"

namespace harborline::evaluate {
namespace {

// Runs of lies between two looks at which scripts are still short.
constexpr int kBatchRuns = 6;
// A script that seldom finds a target is left short once the runs could have told its share this many times.
constexpr std::size_t kMostEffort = 3;
constexpr std::size_t kLiesPerRun = 20;

// Calibration costs more than a run of lies, so such runs share this many makes of sensor.
constexpr std::uint64_t kCalibratedMakes = 6;
constexpr double kCalibrationS = 180;
constexpr float kCalibrationLiarShare = 0.04F;
constexpr std::uint64_t kCalibrationSeedOffset = 5'000;

// From other traffic than the order's, with a few liars in it.
trust::SensorModel calibrate_for(Order order) {
  order.seed += kCalibrationSeedOffset;
  order.duration_s = kCalibrationS;
  order.scripts = scripts_of(order.source);
  order.liar_share = kCalibrationLiarShare;
  const std::unique_ptr<Recording> recording = make_recording(order);
  calibrate::Calibration calibration(recording->city());
  TruthFrame truth;
  for (std::vector<RecordedReport> reports; recording->advance(truth, reports);)
    for (RecordedReport& report : reports) calibration.feed(std::move(report));
  return calibration.finish();
}

class Runner {
 public:
  Runner(const Study& study, Cores& cores)
      : study_(study), cores_(cores), next_(study.first), totals_(study.contenders.size()) {}

  std::vector<Outcome> run() {
    for (std::size_t vehicles = 0; vehicles < study_.vehicles;) {
      TruthFrame truth;
      std::vector<RecordedReport> reports;
      make_recording(next_)->advance(truth, reports);
      vehicles += truth.joined.size();
      launch();
    }
    gather();
    std::size_t wanted = 0;
    for (const auto& [script, count] : study_.lies) wanted += count;
    while (totals_[0].runs.size() * kLiesPerRun < kMostEffort * wanted) {
      next_.scripts = short_scripts();
      if (next_.scripts.empty()) break;
      for (int run = 0; run < kBatchRuns; ++run) launch();
      gather();
    }
    return totals_;
  }

 private:
  std::vector<std::string> short_scripts() const {
    const auto& told = totals_[0].score.by_script;
    std::vector<std::string> scripts;
    for (const auto& [script, count] : study_.lies)
      if (!told.contains(script) || told.at(script).times_s.size() < count) scripts.push_back(script);
    return scripts;
  }

  auto on_a_core(auto work) {
    return std::async(std::launch::async, [this, work] {
      cores_.acquire();
      const std::unique_ptr<Cores, void (*)(Cores*)> permit(&cores_, [](Cores* cores) { cores->release(); });
      return work();
    });
  }

  void launch() {
    // The first trial to need a model fits it, on that trial's core.
    const auto fit = [order = next_, calibrated = study_.calibrated] {
      return calibrated ? calibrate_for(order) : trust::SensorModel{};
    };
    const auto model =
        models_.try_emplace(next_.make_seed, std::async(std::launch::deferred, fit)).first->second;
    running_.push_back(
        on_a_core([this, order = next_, model] { return run_trial(order, model.get(), study_.contenders); }));
    const std::uint64_t runs = ++next_.seed - study_.first.seed;
    next_.make_seed =
        study_.first.make_seed + (study_.calibrated && !study_.lies.empty() ? runs % kCalibratedMakes : runs);
  }

  void gather() {
    for (auto& trial : std::exchange(running_, {})) {
      const std::vector<Outcome> outcomes = trial.get();
      for (std::size_t index = 0; index < totals_.size(); ++index) totals_[index].merge(outcomes[index]);
    }
  }

  const Study& study_;
  Cores& cores_;
  Order next_;
  std::vector<Outcome> totals_;
  std::map<std::uint64_t, std::shared_future<trust::SensorModel>> models_;  // By make.
  std::vector<std::future<std::vector<Outcome>>> running_;
};

}  // namespace

std::vector<Outcome> run_study(const Study& study, Cores& cores) { return Runner(study, cores).run(); }

}  // namespace harborline::evaluate
