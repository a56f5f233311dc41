#include "evaluate/study.h"

#include <deque>
#include <mutex>

#include "evaluate/fitting.h"
#include "evaluate/parallel.h"

namespace harborline::evaluate {
namespace {

// By the key of the order that each was fitted on.
std::map<std::string, judge::SensorModel> models_for(std::span<const Cell> cells, const Method& method) {
  std::map<std::string, judge::SensorModel> models;
  std::vector<Order> orders;
  for (const Cell& cell : cells) {
    for (const std::vector<Run>* runs : {&cell.drives, &cell.lies}) {
      for (const Run& run : *runs)
        if (run.fitted_on && models.try_emplace(run.fitted_on->key()).second)
          orders.push_back(*run.fitted_on);
    }
  }
  std::vector<judge::SensorModel> fitted = fitted_models(orders, method.cache, method.cores, method.refit);
  for (std::size_t index = 0; index < orders.size(); ++index)
    models[orders[index].key()] = std::move(fitted[index]);
  return models;
}

struct Tally {
  Result result;
  std::size_t runs_left = 0;
};

struct Job {
  const Run* run;
  Tally* tally;
  Outcome* total;
};

}  // namespace

void run_cells(std::span<const Cell> cells, const Method& method,
               const std::function<void(const Result&)>& finished) {
  const std::map<std::string, judge::SensorModel> models = models_for(cells, method);
  std::deque<Tally> tallies;
  std::vector<Job> jobs;
  for (const Cell& cell : cells) {
    for (const variants::Contender& contender : method.contenders) {
      Tally& tally = tallies.emplace_back(Tally{{&cell, contender}, cell.drives.size() + cell.lies.size()});
      for (const Run& run : cell.drives) jobs.push_back({&run, &tally, &tally.result.drives});
      for (const Run& run : cell.lies) jobs.push_back({&run, &tally, &tally.result.lies});
    }
  }
  std::mutex adding;
  in_parallel(jobs.size(), method.cores, [&](std::size_t index) {
    const auto [run, tally, total] = jobs[index];
    const judge::SensorModel& model =
        run->fitted_on ? models.at(run->fitted_on->key()) : method.default_model;
    const Outcome outcome = run_trial(run->order, method.cache, model, tally->result.contender);
    const std::scoped_lock lock(adding);
    total->merge(outcome);
    std::ranges::stable_sort(total->accusations, {}, &Accusation::seed);
    if (--tally->runs_left == 0) finished(tally->result);
  });
}

}  // namespace harborline::evaluate
