// A few seconds of one region's reports or scenes, packed. Each is kept as its change from the one before, as
// it is on the radio, so it has the precision that vehicles sent and were sent.
#pragma once

#include <functional>

#include "base/bytes.h"
#include "model/records.h"
#include "model/report.h"
#include "records/vehicle_names.h"

namespace harborline::incidents {

Bytes pack_reports(std::span<const RecordedReport> reports);
Bytes pack_scenes(std::span<const SceneRecord> scenes, const std::function<std::string(VehicleId)>& name_of);

// These add to `out`, by sender or by segment. They throw Error if the block is damaged.
void unpack_reports(ByteView block, std::vector<RecordedReport>& out);
void unpack_scenes(ByteView block, records::VehicleNames& names, std::vector<SceneRecord>& out);

}  // namespace harborline::incidents
