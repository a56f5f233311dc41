#include "evaluate/senders.h"

#include <fmt/format.h>

#include "sim/random.h"

namespace harborline::evaluate {

Senders::Senders(const Order& order) : order_(order), make_(fmt::format("make-{}", order.make_seed)) {}

void Senders::apply(const Plane& plane, TruthFrame& truth, std::vector<RecordedReport>& reports) {
  for (TrueVehicle& vehicle : truth.joined) {
    sim::Random random(order_.seed, sim::Stream::kRadio, vehicle_id(vehicle.name));
    Sender& sender = senders_[vehicle.name];
    if (random.chance(order_.thinned_share) && !vehicle.thinned) sender.thinner.emplace();
    if (random.chance(order_.slow_share)) sender.sends_one_in = std::array{2, 3, 5, 10}[random.below(4)];
    vehicle.thinned |= sender.thinner.has_value();
    if (vehicle.thinned && order_.conditions == "lossy") sender.loss_share = random.uniform(0.04F, 0.25F);
  }
  std::vector<RecordedReport> sent;
  sent.reserve(reports.size());
  for (RecordedReport& recorded : reports) {
    Sender& sender = senders_[recorded.vehicle];
    if (sender.reports++ % sender.sends_one_in != 0) continue;
    if (recorded.make.empty()) recorded.make = make_;
    if (sender.thinner) {
      recorded.thinned = true;
      sender.thinner->thin(plane.to_plane(recorded.report.position), recorded.report);
    }
    if (!losses_.chance(sender.loss_share)) sent.push_back(std::move(recorded));
  }
  reports = std::move(sent);
}

}  // namespace harborline::evaluate
