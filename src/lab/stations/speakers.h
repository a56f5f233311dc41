#pragma once

#include <atomic>
#include <deque>

#include "geonet/signer.h"
#include "sim/thinner.h"
#include "stations/kit.h"

namespace harborline::stations {

// Turns a world's reports into what its vehicles put on the air. Both calls throw Error for a vehicle that
// the kit lacks.
class Speakers {
 public:
  explicit Speakers(const Kit& kit);

  // Thins the lists of those that send CPMs, and says so in the truth. Call it for every step, in order.
  void thin(sim::Step& step, const Plane& plane);
  // Under the pseudonym that it has so far into the run. Any thread may call it.
  std::vector<Bytes> messages_of(const RecordedReport& recorded, Duration elapsed) const;

 private:
  struct Speaker {
    Equipment equipment;
    std::vector<geonet::Signer> signers;
    sim::Thinner thinner;
    mutable std::atomic<std::int64_t> attached = -1;
  };

  std::size_t index_of(const std::string& vehicle) const;

  Wrapping wrapping_;
  Duration pseudonym_life_;
  std::deque<Speaker> speakers_;
  absl::flat_hash_map<std::string, std::size_t> by_name_;
};

}  // namespace harborline::stations
