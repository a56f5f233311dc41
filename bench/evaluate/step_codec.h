// A recording's steps in about ten bytes an object: each is rounded as the files round it, and written as its
// change since the sender's last report.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/codec.h"
#include "model/report.h"
#include "model/truth.h"

namespace harborline::evaluate {

// One codec writes a recording's steps in order, or reads them in that order.
class StepCodec {
 public:
  using Row = std::array<std::int32_t, 13>;  // An object's fields as whole numbers, with its id last.

  Bytes encode(const TruthFrame& truth, const std::vector<RecordedReport>& reports);
  // False if the bytes are no step.
  bool decode(ByteView bytes, TruthFrame& truth, std::vector<RecordedReport>& reports);

 private:
  absl::flat_hash_map<std::string, std::vector<Row>> last_reported_;  // By vehicle.
  std::vector<Row> last_true_;
};

}  // namespace harborline::evaluate
