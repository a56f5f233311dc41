// Disks that all go back together look sound, so operators keep receipts for what they have seen committed.
#pragma once

#include "base/bytes.h"

namespace harborline::replica {

enum class ReceiptNews : std::uint8_t {
  kNone,      // The same, or a deposed leader's.
  kReplaces,  // It has come further, or an operator knows of what it lacks.
  kShowsLoss  // Its leader must be shown the one that was kept.
};

ReceiptNews news_in(ByteView receipt, ByteView kept);
// Whether its region lacked commits, and waited for an operator to accept that.
bool owns_to_loss(ByteView receipt);
// One to which any later vouch is a loss, since a flag may have come after it was given.
Bytes as_if_flagged(ByteView receipt);

}  // namespace harborline::replica
