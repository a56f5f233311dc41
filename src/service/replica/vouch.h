#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/ids.h"
#include "base/time.h"

namespace harborline::replica {

// The value of a Table::kVouch key, whose id is the epoch that the vouch began.
struct VouchRecord {
  WallTime time;
  std::string by;
  std::string reason;
  NodeId disk{};  // The node whose copy the region went on from.
  Epoch epoch{};  // With the sequence, the version of that copy.
  std::uint64_t sequence = 0;
  std::vector<NodeId> given_up;  // The members that were out of reach or had no copy.
  bool is_forced = false;        // It does not wait for the panel.
};

Bytes stored(const VouchRecord& record);
std::optional<VouchRecord> read_vouch(ByteView value);

}  // namespace harborline::replica
