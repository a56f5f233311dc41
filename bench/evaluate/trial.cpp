#include "evaluate/trial.h"

#include <fmt/format.h>

#include <ctime>

#include "check/checker.h"
#include "check/trust_check.h"
#include "evaluate/facets.h"
#include "replay/replay.h"

namespace harborline::evaluate {
namespace {

double thread_cpu_s() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return static_cast<double>(time.tv_sec) + 1e-9 * static_cast<double>(time.tv_nsec);
}

class Trial {
 public:
  Trial(const Order& order, const City& city, const judge::SensorModel& model,
        const variants::Contender& contender)
      : order_(order), city_(city), model_(contender.adjust(model)), replay_(city, model_), checker_(city) {}

  void play(TruthFrame truth, std::vector<RecordedReport>& reports) {
    if (!start_) start_ = truth.time;
    const auto second = static_cast<float>(seconds(truth.time - *start_));
    facets_.add(truth);
    if (!checks_scenes()) truth.objects.reset();
    checker_.add(std::move(truth));
    for (RecordedReport& report : reports) {
      order_.weather.apply(city_.plane(), second, report);
      facets_.add(report);
      if (checks_scenes()) checker_.add(report);
    }
    outcome_.reports += reports.size();
    const double began_s = thread_cpu_s();
    for (RecordedReport& report : reports) replay_.feed(std::move(report));
    outcome_.cpu_s += thread_cpu_s() - began_s;
    pass_on_records();
  }

  Outcome finish() {
    replay_.finish();
    pass_on_records();
    check::Summary summary = checker_.finish();
    tell_lies_apart(summary);
    outcome_.score = check::score_of(summary);
    outcome_.accuracy = summary.accuracy;
    outcome_.load = summary.load;
    outcome_.breaches = summary.breaches;
    outcome_.runs = 1;
    check::add_lost_flags(summary, outcome_.breaches);
    for (const check::FalseFlag& flag : outcome_.score.false_flags)
      outcome_.accusations.push_back(accusation(flag));
    return outcome_;
  }

 private:
  void pass_on_records() {
    for (Record& record : replay_.take_records()) {
      if (const auto* flag = std::get_if<FlagRecord>(&record)) first_flags_.try_emplace(flag->vehicle, *flag);
      if (auto* scene = std::get_if<SceneRecord>(&record); scene != nullptr && !checks_scenes())
        scene->scene.objects = {};
      checker_.add(std::move(record));
    }
  }

  // Scores each lie alone, under its liar's name.
  void tell_lies_apart(const check::Summary& whole) {
    check::Summary summary = whole;
    std::map<std::string, std::string> scripts;
    for (auto& [liar, lie] : summary.lies)
      scripts[summary.name_of(liar)] = std::exchange(lie.script, summary.name_of(liar));
    for (const auto& [name, catches] : check::score_of(summary).by_script) {
      const VehicleId liar = vehicle_id(name);
      const std::array facets{"make " + facets_.make_of(liar), "sent " + facets_.cadence_of(liar),
                              "view " + facets_.view_of(liar)};
      for (const std::string& facet : facets) {
        if (!facet.ends_with(' ')) outcome_.apart[fmt::format("{}, {}", scripts[name], facet)].merge(catches);
      }
      if (catches.times_s.empty() || catches.times_s.front() <= check::kCatchWithinS) continue;
      outcome_.late.insert(fmt::format(
          "{} after {:.1f} s ({}) --run {} --vehicle {} --at {:.1f}", scripts[name], catches.times_s.front(),
          fmt::join(facets, ", "), order_.seed, name, second_of(check::find_in(summary.lies, liar)->start)));
    }
  }

  double second_of(WallTime time) const { return seconds(time - start_.value_or(WallTime{})); }
  bool checks_scenes() const { return order_.true_objects && order_.checks_scenes; }

  Accusation accusation(const check::FalseFlag& blame) {
    Accusation result{order_.seed, blame.vehicle, facets_.make_of(vehicle_id(blame.vehicle)),
                      second_of(blame.time), blame.cause};
    result.cadence = facets_.cadence_of(vehicle_id(blame.vehicle));
    const auto flag = first_flags_.find(vehicle_id(blame.vehicle));
    if (flag == first_flags_.end() || flag->second.time > blame.time + 1s) {
      result.cause = "down-weighted";
      return result;
    }
    result.cause = fmt::format("{} {}", name_of(flag->second.kind), name_of(flag->second.object));
    result.place = city_.plane().to_lat_lon(flag->second.position);
    return result;
  }

  const Order& order_;
  const City& city_;
  judge::SensorModel model_;
  replay::Replay replay_;
  check::Checker checker_;
  std::optional<WallTime> start_;
  Facets facets_;
  absl::flat_hash_map<VehicleId, FlagRecord> first_flags_;
  Outcome outcome_;
};

}  // namespace

void Outcome::merge(const Outcome& other) {
  score.merge(other.score);
  accuracy.merge(other.accuracy);
  load.merge(other.load);
  breaches.merge(other.breaches);
  accusations.insert(accusations.end(), other.accusations.begin(), other.accusations.end());
  for (const auto& [facet, catches] : other.apart) apart[facet].merge(catches);
  late.insert(other.late.begin(), other.late.end());
  runs += other.runs;
  reports += other.reports;
  cpu_s += other.cpu_s;
}

Outcome run_trial(const Order& order, const Cache& cache, const judge::SensorModel& model,
                  const variants::Contender& contender) {
  const std::unique_ptr<Recording> recording = cache.open(order);
  Trial trial(order, recording->city(), model, contender);
  TruthFrame truth;
  for (std::vector<RecordedReport> reports; recording->advance(truth, reports);)
    trial.play(std::move(truth), reports);
  return trial.finish();
}

}  // namespace harborline::evaluate
