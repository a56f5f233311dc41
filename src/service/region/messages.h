// What a driver needs to know of the messages between regions. Their bytes are an Envelope of region.proto.
#pragma once

#include "base/bytes.h"
#include "judge/seen.h"
#include "model/records.h"

namespace harborline::region {

enum class MessageKind : std::uint8_t {
  kViews,    // Worthless when late.
  kCustody,  // Repeated until it is answered, and cheapest when it keeps its order.
  kStray,    // The vehicle's next report makes another.
  kInquiry,
};

// An operator's question about a dossier, or order for its flags. It may start out at any region.
Bytes inquiry(VehicleId vehicle, ByteView return_address, const std::optional<FlagEvent>& order,
              const judge::Seen& seen = {});
// Has the dossier take its row, even if it is parked or has been lost.
Bytes news_of_row(VehicleId vehicle);
// An inquiry for the dossier of a vehicle that is erased. One that has been judged from that time on is
// spared.
Bytes order_to_strip(VehicleId vehicle, ByteView return_address, WallTime before = WallTime::max());

}  // namespace harborline::region
