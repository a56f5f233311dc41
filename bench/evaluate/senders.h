#pragma once

#include <absl/container/flat_hash_map.h>

#include "evaluate/recording.h"
#include "sim/random.h"
#include "sim/thinner.h"

namespace harborline::evaluate {

// Gives any generator's vehicles the name of their make, and makes some of them thin their lists or send
// less often.
class Senders {
 public:
  explicit Senders(const Order& order);

  void apply(const Plane& plane, TruthFrame& truth, std::vector<RecordedReport>& reports);

 private:
  struct Sender {
    std::optional<sim::Thinner> thinner;
    int sends_one_in = 1;
    int reports = 0;
    float loss_share = 0;
  };

  Order order_;
  std::string make_;
  sim::Random losses_{order_.seed};
  absl::flat_hash_map<std::string, Sender> senders_;
};

}  // namespace harborline::evaluate
