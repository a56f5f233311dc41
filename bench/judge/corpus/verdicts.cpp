#include "corpus/verdicts.h"

#include <nlohmann/json.hpp>

#include "check/score.h"

namespace harborline::corpus {

void Verdicts::add(TruthFrame truth, const std::vector<Lie>& slips) {
  if (!start_) start_ = truth.time;
  std::map<Slip, int> going_on;
  for (const Lie& slip : slips) {
    const Slip key{slip.liar, slip.kind, slip.object};
    const int steps = going_on[key] = going_on_[key] + (slip.witnessed ? 1 : 0);
    int& longest = longest_[{slip.liar, slip.kind}];
    longest = std::max(longest, steps);
  }
  going_on_ = std::move(going_on);
  truth.objects.reset();
  checker_.add(std::move(truth));
}

void Verdicts::add(std::vector<Record> records) {
  for (Record& record : records) {
    if (auto* scene = std::get_if<SceneRecord>(&record)) scene->scene.objects = {};
    checker_.add(std::move(record));
  }
}

nlohmann::json Verdicts::finish() {
  const check::Summary summary = checker_.finish();
  nlohmann::json blamed = nlohmann::json::object();
  for (const auto& [id, vehicle] : summary.vehicles) {
    const std::optional<WallTime> time =
        vehicle.first_down_weighted ? vehicle.first_down_weighted : vehicle.first_flagged;
    if (time) blamed[summary.name_of(id)] = seconds(*time - start_.value());
  }
  nlohmann::json longest_s{{"hidden", nlohmann::json::object()}, {"phantom", nlohmann::json::object()}};
  for (const auto& [key, steps] : longest_)
    longest_s[std::string(name_of(key.second))][summary.name_of(key.first)] = seconds(steps * kTruthStep);
  const check::Score score = check::score_of(summary);
  return {{"blamed_s", blamed},
          {"longest_slip_s", longest_s},
          {"plain_lies", score.plain_lies_caught.total},
          {"plain_lies_caught", score.plain_lies_caught.hits}};
}

}  // namespace harborline::corpus
