#include "node/gathering.h"

#include "region/rhythm.h"

namespace harborline::node {
namespace {

// A write with no changes is a promise, or a step of a recovery.
bool is_routine(const replica::DiskWrite& write) {
  return write.changes && std::ranges::none_of(*write.changes, [](const Change& change) {
           return change.key.table == Table::kFlag || change.key.table == Table::kClearance;
         });
}

}  // namespace

void Gathering::add(const replica::DiskWrite& write, Instant now) {
  is_urgent_ = (began_ && is_urgent_) || !is_routine(write);
  began_ = began_.value_or(now);
  last_writes_[write.region] = now;
}

// One that is late by over a beat is not waited for.
Instant Gathering::ends() const {
  Instant end = Instant::min();
  if (!began_ || is_urgent_) return end;
  const Instant latest = *began_ + kLongestWait;
  for (const auto& [region, wrote] : last_writes_) {
    const Instant expected = wrote + region::kRound;
    if (expected <= latest) end = std::max(end, expected + region::kFrameGap * 6 / 5);
  }
  return std::min(end, latest);
}

}  // namespace harborline::node
