#include "fleet/scorer.h"

#include <fmt/format.h>

namespace harborline::fleet {

void Scorer::begin(WallTime start, Duration warm_up) {
  const std::lock_guard lock(mutex_);
  start_ = start;
  warm_from_ = warm_up > Duration{} ? start + warm_up : WallTime::min();
  if (warm_up > Duration{}) checker_.end_warm_up_at(warm_from_);
}

void Scorer::on_feed(Record record) {
  const std::lock_guard lock(mutex_);
  if (news_.is_new(record, start_)) checker_.add(std::move(record));
}

void Scorer::add(TruthFrame frame) {
  const std::lock_guard lock(truth_mutex_);
  truth_.push_back(std::move(frame));
}

void Scorer::add(std::span<const DeliveryRecord> deliveries) {
  std::unique_lock truth_lock(truth_mutex_);
  std::vector<TruthFrame> truth = std::exchange(truth_, {});
  truth_lock.unlock();

  const std::lock_guard lock(mutex_);
  for (TruthFrame& frame : truth) checker_.add(std::move(frame));
  for (const DeliveryRecord& delivery : deliveries) {
    if (delivery.time < warm_from_) continue;
    fresh_.add(delivery.is_fresh());
    checker_.add(Record(delivery));
  }
}

std::string Scorer::progress() const {
  const std::lock_guard lock(mutex_);
  if (fresh_.total == 0) return fmt::format("{} flags", news_.flags());
  return fmt::format("{} of {} reports answered fresh, {} flags", fresh_.hits, fresh_.total, news_.flags());
}

check::Summary Scorer::finish() {
  const std::lock_guard lock(mutex_);
  return checker_.finish();
}

}  // namespace harborline::fleet
