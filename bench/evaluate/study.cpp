#include "evaluate/study.h"

#include <future>
#include <utility>

namespace harborline::evaluate {
namespace {

// Runs of lies between two looks at which scripts are still short.
constexpr int kBatchRuns = 6;
// A script that seldom finds a target is left short once the runs could have told its share this many times.
constexpr std::size_t kMostEffort = 3;
constexpr std::size_t kLiesPerRun = 20;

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

  void launch() {
    running_.push_back(std::async(std::launch::async, [this, order = next_] {
      cores_.acquire();
      const std::unique_ptr<Cores, void (*)(Cores*)> permit(&cores_, [](Cores* cores) { cores->release(); });
      return run_trial(order, {}, study_.contenders);
    }));
    ++next_.seed;
    ++next_.make_seed;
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
  std::vector<std::future<std::vector<Outcome>>> running_;
};

}  // namespace

std::vector<Outcome> run_study(const Study& study, Cores& cores) { return Runner(study, cores).run(); }

}  // namespace harborline::evaluate
