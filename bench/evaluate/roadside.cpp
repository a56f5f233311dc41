#include "evaluate/roadside.h"

#include <fmt/format.h>

#include "evaluate/conditions.h"

namespace harborline::evaluate {

Roadside::Roadside(const Order& order, const City& city)
    : city_(city),
      scenario_{.seed = order.make_seed,
                .sensors = {.make = "roadside", .families = 1},
                .roadside = {.count = order.roadside}},
      rigs_(scenario_, order.seed),
      workspace_(city) {
  if (const auto spell = spell_of(order.conditions, order.seed, order.duration_s))
    scenario_.weather = {*spell};
}

void Roadside::apply(TruthFrame& truth, std::vector<RecordedReport>& reports) {
  if (!truth.objects) return;
  std::vector<sim::Body> bodies;
  for (const TrueObject& object : *truth.objects) {
    bodies.push_back({object.position, object.velocity, direction_of(object.heading_deg), object.heading_deg,
                      object.size, object.id, object.kind});
  }
  snapshot_.assign(bodies);
  if (step_ == 0) {
    for (const sim::Body& post : sim::roadside_posts(scenario_.roadside, snapshot_, scenario_.seed)) {
      truth.joined.push_back({fmt::format("roadside{}", sensors_.size())});
      sensors_
          .emplace_back(truth.joined.back(), post.id, rigs_.of_roadside(post.id), sim::RadioSpec{}, nullptr,
                        scenario_.seed)
          .mount_on(post);
    }
  }
  const sim::Sky sky(scenario_.weather, static_cast<float>(step_) * sim::kStepS);
  const sim::Moment moment{snapshot_, step_++, truth.time, scenario_.seed, sky};
  for (sim::Reporter& sensor : sensors_) {
    sensor.step(moment, city_.plane(), witnesses_, {.true_objects = false}, workspace_);
    std::ranges::move(sensor.reports(), std::back_inserter(in_flight_));
  }
  const auto arrived = std::stable_partition(
      in_flight_.begin(), in_flight_.end(),
      [&](const RecordedReport& report) { return report.arrives >= truth.time + kTruthStep; });
  std::move(arrived, in_flight_.end(), std::back_inserter(reports));
  in_flight_.erase(arrived, in_flight_.end());
  std::ranges::stable_sort(reports, {}, &RecordedReport::arrives);
}

}  // namespace harborline::evaluate
