#include "evaluate/trial.h"

#include <fmt/format.h>

#include <ctime>
#include <list>

#include "base/codec.h"
#include "check/checker.h"
#include "check/trust_check.h"
#include "replay/replay.h"

namespace harborline::evaluate {
namespace {

// Measuring costs more than judging, so only one report in this many is measured.
constexpr std::uint64_t kMeasureEvery = 31;
// The thread's own clock is too slow to time one judgement. One that takes longer than this was preempted.
constexpr double kPreemptedS = 100e-6;

double thread_cpu_s() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return static_cast<double>(time.tv_sec) + 1e-9 * static_cast<double>(time.tv_nsec);
}

struct Meter {
  std::uint64_t reports = 0;
  double samples = 0;
  double judging_s = 0;
  double dossier_bytes = 0;
  std::size_t largest_dossier_bytes = 0;
};

class Metered final : public trust::Examiner {
 public:
  Metered(std::unique_ptr<trust::Examiner> inner, Meter& meter) : inner_(std::move(inner)), meter_(meter) {}

  void examine(const trust::Examination& examination, trust::Dossier& dossier,
               std::vector<trust::Conviction>& convictions) override {
    if (++meter_.reports % kMeasureEvery != 0) return inner_->examine(examination, dossier, convictions);
    const auto began = std::chrono::steady_clock::now();
    inner_->examine(examination, dossier, convictions);
    const std::chrono::duration<double> took = std::chrono::steady_clock::now() - began;
    meter_.judging_s += std::min(took.count(), kPreemptedS);
    const std::size_t bytes = encode(dossier).size();
    meter_.samples += 1;
    meter_.dossier_bytes += static_cast<double>(bytes);
    meter_.largest_dossier_bytes = std::max(meter_.largest_dossier_bytes, bytes);
  }

 private:
  std::unique_ptr<trust::Examiner> inner_;
  Meter& meter_;
};

class Entrant {
 public:
  Entrant(const City& city, const trust::SensorModel& model, const variants::Contender& contender)
      : model_(contender.adjust(model)),
        replay_(city, model_,
                [this, contender] { return std::make_unique<Metered>(contender.examiner(), meter_); }),
        checker_(city) {}

  void play(const TruthFrame& truth, std::vector<RecordedReport> reports) {
    checker_.add(truth);
    for (const RecordedReport& report : reports) checker_.add(report);
    reports_ += reports.size();
    const double began_s = thread_cpu_s();
    for (RecordedReport& report : reports) replay_.feed(std::move(report));
    cpu_s_ += thread_cpu_s() - began_s;
    pass_on_records();
  }

  Outcome finish(std::uint64_t seed) {
    replay_.finish();
    pass_on_records();
    check::Summary summary = checker_.finish();
    for (auto& [vehicle, name] : summary.names) name = fmt::format("{} of seed {}", name, seed);
    const RunFigures figures{1e6 * cpu_s_ / static_cast<double>(reports_),
                             1e6 * meter_.judging_s / meter_.samples, meter_.dossier_bytes / meter_.samples,
                             summary.accuracy.fused.root_mean_square(),
                             summary.accuracy.single.root_mean_square()};
    Outcome outcome{check::score_of(summary),     summary.accuracy, summary.load, summary.breaches, reports_,
                    meter_.largest_dossier_bytes, {figures}};
    check::add_lost_flags(summary, outcome.breaches);
    return outcome;
  }

 private:
  void pass_on_records() {
    for (Record& record : replay_.take_records()) checker_.add(std::move(record));
  }

  trust::SensorModel model_;
  Meter meter_;
  replay::Replay replay_;
  check::Checker checker_;
  std::uint64_t reports_ = 0;
  double cpu_s_ = 0;
};

}  // namespace

void Outcome::merge(const Outcome& other) {
  score.merge(other.score);
  accuracy.merge(other.accuracy);
  load.merge(other.load);
  breaches.merge(other.breaches);
  reports += other.reports;
  largest_dossier_bytes = std::max(largest_dossier_bytes, other.largest_dossier_bytes);
  runs.insert(runs.end(), other.runs.begin(), other.runs.end());
}

std::vector<Outcome> run_trial(const Order& order, const trust::SensorModel& model,
                               std::span<const variants::Contender> contenders) {
  const std::unique_ptr<Recording> recording = make_recording(order);
  std::list<Entrant> entrants;
  for (const variants::Contender& contender : contenders)
    entrants.emplace_back(recording->city(), model, contender);
  TruthFrame truth;
  for (std::vector<RecordedReport> reports; recording->advance(truth, reports);)
    for (Entrant& entrant : entrants) entrant.play(truth, reports);
  std::vector<Outcome> outcomes;
  for (Entrant& entrant : entrants) outcomes.push_back(entrant.finish(order.seed));
  return outcomes;
}

}  // namespace harborline::evaluate
